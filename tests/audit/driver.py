"""Runs one seeded job through a sequence of fault scenarios, and checks its record."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from audit import network_scenarios as network
from audit import process_scenarios as process
from audit import storage_scenarios as storage
from audit.checker import check_evidence, read_evidence
from audit.cluster import Cluster
from audit.disks import DAMAGE_KINDS
from audit.faults import FAULT_FILE_NAME, write_faults
from audit.injector import Duration, Injector
from audit.report import Report
from support.job import AGENT_PROCESS_NAME, JobRunner

# Time for a host that was restarted to become a spare. No output shows when it has.
SPARE_JOIN_S = 3

DEFINITE_DURATIONS = (Duration.SHORT, Duration.LONG)


def vary_duration(
    name: str, scenario: Callable[..., None], durations: Iterable[Duration] = Duration
) -> dict[str, Callable[[Injector], None]]:
    return {f"{name}_{duration.value}": partial(scenario, duration=duration) for duration in durations}


SCENARIOS: dict[str, Callable[[Injector], None]] = {
    "kill_rank": partial(process.crash_rank, signal_number=signal.SIGKILL),
    "exit_rank": partial(process.crash_rank, signal_number=signal.SIGUSR2),
    "kill_rank_twice": process.crash_rank_twice,
    "kill_agent": partial(process.crash_host, process_name=AGENT_PROCESS_NAME),
    "kill_mpiexec": partial(process.crash_host, process_name="mpiexec"),
    "kill_host": partial(process.crash_host, process_name=None),
    "suspend_job": process.suspend_job,
    "compute": process.compute_without_calls,
    "deadlock": process.deadlock_ranks,
    **vary_duration("pause_rank", process.pause_rank),
    **vary_duration("pause_agent", partial(process.pause_host, process_name=AGENT_PROCESS_NAME)),
    **vary_duration("pause_host", partial(process.pause_host, process_name=None)),
    **vary_duration("cut_host", network.cut_host),
    **vary_duration("cut_pair", network.cut_pair),
    # No promise says which ranks to name if one of these cuts ends while it is being detected.
    **vary_duration("cut_minority", network.cut_minority, DEFINITE_DURATIONS),
    **vary_duration("cut_half", network.cut_half, DEFINITE_DURATIONS),
    **vary_duration("cut_one_way", network.cut_one_way, DEFINITE_DURATIONS),
    **vary_duration("cut_all", network.cut_all, DEFINITE_DURATIONS),
    "cut_host_repeatedly": network.cut_host_repeatedly,
    "reset_connections": network.reset_connections,
    "lose_packets": network.lose_packets,
    **{f"lose_host_{damage}_disk": partial(storage.lose_host, damage=damage) for damage in ("intact", *DAMAGE_KINDS)},
    "lose_several_hosts": storage.lose_several_hosts,
    "lose_host_in_recovery": storage.lose_host_in_recovery,
    "corrupt_live_disk": storage.corrupt_live_disk,
    "lose_spare": storage.lose_spare,
    "lose_all_hosts": storage.lose_all_hosts,
    "lose_disks_in_turn": storage.lose_disks_in_turn,
    "fill_disk": partial(storage.fill_disk, next_event="none"),
    "fill_disk_then_crash": partial(storage.fill_disk, next_event="crash"),
    "fill_disk_then_lose_power": partial(storage.fill_disk, next_event="power_loss"),
    "lose_checkpoint": storage.lose_checkpoint,
}


@dataclass(frozen=True)
class JobOptions:
    output_directory: Path
    # If it is empty, the seed selects `scenario_count` scenarios.
    scenarios: list[str]
    scenario_count: int = 1
    node_count: int | None = None
    keeps_logs: bool = False


def draw_scenarios(cluster: Cluster, seed: int, scenario_count: int) -> list[str]:
    """Consecutive seeds start with consecutive scenarios, so a short campaign covers them all."""
    generator = random.Random(f"scenarios {seed}")
    names = [name for name in SCENARIOS if name != "lose_checkpoint" and (name != "lose_spare" or cluster.spare_count)]
    scenarios = [names[seed % len(names)], *generator.choices(names, k=scenario_count - 1)]
    return [*scenarios, "lose_checkpoint"] if seed % 8 == 0 else scenarios


def run_scenarios(injector: Injector, names: list[str], report: Report) -> None:
    cluster = injector.cluster
    cluster.start_hosts(cluster.hosts)
    cluster.wait_for_save()
    for name in names:
        injector.scenario_name = name
        if name == "lose_spare" and not cluster.spare_count:
            continue
        SCENARIOS[name](injector)
        report.counts[f"scenario {name}"] += 1
        if not cluster.jobs:
            break
        time.sleep(SPARE_JOIN_S * cluster.spare_count)
        cluster.wait_for_save()
    else:
        cluster.finish_job()
    assert not (files := cluster.disks.list_shared_memory_files()), f"the job left {files} in /dev/shm"
    assert "suspected deadlock" not in cluster.read_stderr(), "the job printed a false deadlock warning"


def audit_job(options: JobOptions, seed: int) -> Report:
    """Keeps the logs of a job with violations."""
    directory = options.output_directory.resolve() / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "output").mkdir(parents=True)
    runner, report = JobRunner(directory / "output"), Report()
    try:
        cluster = Cluster(runner, directory, seed, options.node_count)
        injector = Injector(cluster, random.Random(f"faults {seed}"))
        try:
            run_scenarios(injector, options.scenarios or draw_scenarios(cluster, seed, options.scenario_count), report)
        except AssertionError as error:
            report.add_violation("job", f"{injector.scenario_name or 'start'}: {error}")
        write_faults(directory / FAULT_FILE_NAME, injector.faults)
        (directory / "stderr.txt").write_text(cluster.read_stderr())
    finally:
        runner.kill_jobs()
    if cluster.logs.ranks:
        report.merge_report(check_evidence(read_evidence(directory)))
    if not report.violations and not options.keeps_logs:
        shutil.rmtree(directory)
    return report
