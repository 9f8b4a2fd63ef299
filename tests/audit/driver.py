"""Runs one seeded job through a sequence of fault scenarios, and checks its record."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from audit import network_scenarios as network
from audit import process_scenarios as process
from audit import storage_scenarios as storage
from audit.checker import check_evidence, read_evidence
from audit.cluster import Cluster
from audit.disks import DAMAGE_KINDS
from audit.faults import FAULT_FILE_NAME, write_faults
from audit.injector import Injector
from audit.report import Report
from support.job import AGENT_PROCESS_NAME, JobRunner

# Time for a host that was restarted to become a spare. No output shows when it has.
SPARE_JOIN_S = 3

TIMED_SCENARIOS: dict[str, Callable[..., None]] = {
    "pause_rank": process.pause_rank,
    "pause_agent": partial(process.pause_host, process_name=AGENT_PROCESS_NAME),
    "pause_host": partial(process.pause_host, process_name=None),
    "cut_minority": network.cut_minority,
    "cut_half": network.cut_half,
    "cut_one_way": network.cut_one_way,
    "cut_pair": network.cut_pair,
    "cut_all": network.cut_all,
}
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
    **{f"{name}_short": partial(scenario, is_long=False) for name, scenario in TIMED_SCENARIOS.items()},
    **{f"{name}_long": partial(scenario, is_long=True) for name, scenario in TIMED_SCENARIOS.items()},
    "reset_connections": network.reset_connections,
    "lose_packets": network.lose_packets,
    **{f"lose_host_{damage}_disk": partial(storage.lose_host, damage=damage) for damage in ("intact", *DAMAGE_KINDS)},
    "lose_several_hosts": storage.lose_several_hosts,
    "lose_spare": storage.lose_spare,
    "lose_all_hosts": storage.lose_all_hosts,
    "lose_disks_in_turn": storage.lose_disks_in_turn,
    "fill_disk": storage.fill_disk,
    "lose_checkpoint": storage.lose_checkpoint,
}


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


def audit_job(output_directory: Path, seed: int, scenario_count: int, names: list[str], keeps_logs: bool) -> Report:
    """Runs the scenarios `names`, or else `scenario_count` random ones. Keeps the logs of a job with violations."""
    directory = output_directory.resolve() / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "output").mkdir(parents=True)
    runner, report = JobRunner(directory / "output"), Report()
    try:
        cluster = Cluster(runner, directory, seed)
        injector = Injector(cluster, random.Random(f"faults {seed}"))
        try:
            run_scenarios(injector, names or draw_scenarios(cluster, seed, scenario_count), report)
        except AssertionError as error:
            report.add_violation("job", f"{injector.scenario_name or 'start'}: {error}")
        write_faults(directory / FAULT_FILE_NAME, injector.faults)
        (directory / "stderr.txt").write_text(cluster.read_stderr())
    finally:
        runner.kill_jobs()
    if cluster.logs.ranks:
        report.merge_report(check_evidence(read_evidence(directory)))
    if not report.violations and not keeps_logs:
        shutil.rmtree(directory)
    return report
