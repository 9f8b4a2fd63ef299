"""Jobs that end, and what the start options and the archive then do."""

from audit.check_restarts import collect_steps
from audit.injector import Injector
from audit.process_scenarios import kill_rank_now, start_next_attempt
from audit.storage_scenarios import cut_all_power, fill_disk_until_saves_fail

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
    with injector.record_injection(fault):
        pass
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
    """A full disk prevents progress, so the job must give up at the crash after MAX_RESTART_COUNT restarts."""
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    with fill_disk_until_saves_fail(injector, host):
        for restart_index in range(MAX_RESTART_COUNT + 1):
            rank = injector.choose_rank()
            cluster.disks.fill_disk(host)
            kill_rank_now(injector, rank)
            if restart_index < MAX_RESTART_COUNT:
                cluster.wait_for_restart(rank.key, "restore")
        results = cluster.wait_for_refusal("--max-restarts")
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
    cluster.finish_job()
    cluster.resume_job(options=["--resume"])
    cluster.wait_for_save()
    if injector.choose_detail("first-attempt", "restarted") == "restarted":
        start_next_attempt(injector)
    cut_all_power(injector, injector.choose_hosts()[0])
    wipe_disks(injector)
    for option in ("--resume", "--resume-or-start"):
        expect_refusal(injector, [option], "--allow-older-checkpoint")
    roll_back(injector, ["--allow-older-checkpoint"])
