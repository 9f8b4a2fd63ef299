"""Jobs that end, and what the start options and the archive then do."""

import time
from functools import partial

from audit.check_restarts import collect_steps
from audit.cluster import PROGRESS_TIMEOUT_S
from audit.disks import DISK_FAULTS
from audit.injector import Injector
from audit.layouts import STORAGE_TIMEOUT_S
from audit.process_scenarios import kill_rank_now, start_next_attempt
from audit.records import AttemptKey
from audit.storage_scenarios import cut_all_power, fill_disk_until_saves_fail
from support.waiting import wait_until

MAX_RESTART_COUNT = 3
NAMES_START_OPTIONS = r"--resume .*--discard-checkpoints"


def expect_refusal(injector: Injector, options: list[object], pattern: str) -> None:
    cluster, key = injector.cluster, injector.cluster.read_attempt().key
    cluster.start_run(options)
    cluster.wait_for_refusal(pattern)
    assert cluster.read_attempt().key == key, f"ranks ran with {options}, expected a refusal"


def wipe_disks(injector: Injector) -> None:
    with injector.record_injection(injector.create_fault("harmless", injector.cluster.hosts)):
        for host in injector.cluster.hosts:
            injector.cluster.disks.damage_disk(host, "empty", injector.generator)


def roll_back(injector: Injector, options: list[object], step: int | None = None) -> None:
    fault = injector.create_fault("rollback")
    fault.resume_step = step
    injector.record_fault(fault)
    injector.cluster.resume_job(options=["--resume", *options])


def resume_finished_job(injector: Injector) -> None:
    injector.cluster.finish_job()
    expect_refusal(injector, ["--resume-or-start"], NAMES_START_OPTIONS)
    injector.cluster.resume_job(options=["--resume"])


def resume_other_command(injector: Injector) -> None:
    cluster = injector.cluster
    cut_all_power(injector, injector.choose_hosts()[0])
    options = cluster.workload_options
    cluster.workload_options = [*options, "--node-calls", 1]
    expect_refusal(injector, ["--resume-or-start"], NAMES_START_OPTIONS)
    cluster.workload_options = options
    cluster.resume_job()


def exhaust_restarts(injector: Injector) -> None:
    """A full disk prevents progress, so the job must give up at one rank's crash after MAX_RESTART_COUNT restarts."""
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    with fill_disk_until_saves_fail(injector, host):
        rank_index = injector.generator.randrange(cluster.rank_count)
        for restart_index in range(MAX_RESTART_COUNT + 1):
            rank = cluster.read_attempt().ranks[rank_index]
            cluster.disks.fill_disk(host)
            kill_rank_now(injector, rank)
            if restart_index < MAX_RESTART_COUNT:
                cluster.wait_for_restart(rank.key, "restore")
        results = cluster.wait_for_refusal("--max-restarts")
    cluster.run_resume_commands(results)


def crash_ranks_without_progress(injector: Injector) -> None:
    """Random ranks crash while the program does not save. Each host may be blamed twice, and then the job gives up."""
    cluster = injector.cluster

    def has_given_up() -> bool:
        return any(job.process.poll() is not None for job in cluster.jobs.values())

    def has_restored_or_ended(key: AttemptKey) -> bool:
        attempt = cluster.read_attempt()
        return has_given_up() or (attempt.key > key and attempt.count_ranks_with("restore") == cluster.rank_count)

    (cluster.directory / "no-save").touch()
    # The first crash may follow the confirmation of a last save.
    for _ in range(1 + 2 * len(cluster.hosts) + MAX_RESTART_COUNT + 1):
        rank = injector.choose_rank()
        kill_rank_now(injector, rank)
        wait_until(partial(has_restored_or_ended, rank.key), f"the restart after {rank.key}", PROGRESS_TIMEOUT_S)
        if has_given_up():
            break
    results = cluster.wait_for_refusal("--max-restarts")
    (cluster.directory / "no-save").unlink()
    cluster.run_resume_commands(results)


def resume_from_previous_checkpoint(injector: Injector) -> None:
    cluster = injector.cluster
    cluster.finish_job()
    step = sorted(collect_steps([cluster.read_attempt()], "save_confirmed"))[-2]
    expect_refusal(injector, ["--resume", "--resume-from", step + 1], f"{step + 1}")
    roll_back(injector, ["--resume-from", step], step)


def resume_from_sealed_archive(injector: Injector) -> None:
    injector.cluster.finish_job()
    wipe_disks(injector)
    injector.cluster.resume_job(options=["--resume"])


def resume_from_unsealed_archive(injector: Injector) -> None:
    """An earlier end of the job has sealed the archive, which must not make it look current."""
    cluster = injector.cluster
    resume_finished_job(injector)
    cluster.wait_for_save()
    if injector.choose_detail("first-attempt", "restarted") == "restarted":
        start_next_attempt(injector)
    cut_all_power(injector, injector.choose_hosts()[0])
    wipe_disks(injector)
    for option in ("--resume", "--resume-or-start"):
        expect_refusal(injector, [option], "--allow-older-checkpoint")
    roll_back(injector, ["--allow-older-checkpoint"])


def fail_archive_temporarily(injector: Injector) -> None:
    """Saves and a restart go on meanwhile, and the last copy is complete all the same."""
    cluster, disk_fault = injector.cluster, injector.choose_detail(*DISK_FAULTS)
    injector.record_fault(injector.create_fault("harmless", cluster.hosts))
    with cluster.disks.hold_fault(cluster.hosts, disk_fault):
        time.sleep(STORAGE_TIMEOUT_S + 2)
        cluster.wait_for_save()
        start_next_attempt(injector)
    resume_from_sealed_archive(injector)


def fail_last_archive_copy(injector: Injector) -> None:
    """One host cannot write its part. The job must say so, and the stale archive must not count as current."""
    cluster, hosts = injector.cluster, injector.choose_hosts()
    disk_fault = injector.choose_detail(*DISK_FAULTS)
    resume_finished_job(injector)
    cluster.wait_for_save()
    injector.record_fault(injector.create_fault("harmless", hosts))
    with cluster.disks.hold_fault(hosts, disk_fault):
        cluster.wait_for_save()
        results = cluster.stop_job()
    assert any(result.exit_status and "archive" in result.stderr for result in results), f"no error in {results}"
    wipe_disks(injector)
    expect_refusal(injector, ["--resume"], "--allow-older-checkpoint")
    roll_back(injector, ["--allow-older-checkpoint"])
