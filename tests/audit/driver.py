"""Runs one seeded job through a sequence of fault scenarios, and checks its record."""

import random
import shutil
import signal
import time
from dataclasses import dataclass
from pathlib import Path

from audit.check_images import check_image_evidence, read_image_evidence
from audit.checker import check_evidence, read_evidence
from audit.cluster import Cluster, send_signal
from audit.faults import FAULT_FILE_NAME, write_faults
from audit.image_cluster import ImageCluster
from audit.image_records import NUMBERED_LOG_PATTERN
from audit.image_scenarios import ImageInjector
from audit.injector import Injector
from audit.process_scenarios import start_next_attempt
from audit.report import Report
from audit.scenarios import SCENARIOS, draw_scenarios, find_layout
from support.job import JobRunner

# Time for a host that was restarted to become a spare. No output shows when it has.
SPARE_JOIN_S = 3


@dataclass(frozen=True)
class JobOptions:
    output_directory: Path
    # If it is empty, the seed selects `scenario_count` scenarios.
    scenarios: list[str]
    scenario_count: int = 1
    node_count: int | None = None
    keeps_logs: bool = False
    # For a job beside other tests, whose writes delay the journal's syncs beyond the limits on a recovery. It is off
    # because those limits include the syncs. See journal/changed-tests-after-a72d9d7.md.
    has_history_in_memory: bool = False


def run_scenarios(injector: Injector, names: list[str], report: Report) -> None:
    cluster = injector.cluster
    cluster.start_hosts(cluster.hosts)
    cluster.wait_for_save()
    for name in names:
        injector.scenario_name = name
        if name == "lose_spare" and not cluster.spare_count:
            continue
        # A host that has returned after a restart on the survivors gets its ranks back at the next restart.
        if len(cluster.list_active_hosts()) < cluster.node_count <= len(cluster.jobs):
            time.sleep(SPARE_JOIN_S)
            start_next_attempt(injector)
        SCENARIOS[name](injector)
        report.counts[f"scenario {name}"] += 1
        if not cluster.jobs:
            break
        time.sleep(SPARE_JOIN_S if cluster.spare_count else 0)
        cluster.wait_for_save()
    else:
        cluster.finish_job()


def run_image_scenarios(injector: ImageInjector, names: list[str], report: Report) -> None:
    injector.cluster.start_hosts(injector.cluster.hosts)
    injector.settle_job()
    for name in names:
        injector.scenario_name = name
        SCENARIOS[name](injector)
        report.counts[f"scenario {name}"] += 1
        injector.settle_job()
        time.sleep(SPARE_JOIN_S if injector.cluster.spare_count else 0)
    injector.cluster.finish_job()


def check_remains(cluster: Cluster) -> None:
    assert not (files := cluster.disks.list_shared_memory_files()), f"the job left {files} in /dev/shm"
    assert "suspected deadlock" not in cluster.read_stderr(), "the job printed a false deadlock warning"


def audit_job(options: JobOptions, seed: int) -> Report:
    """Keeps the logs of a job with violations."""
    names = options.scenarios or draw_scenarios(seed, options.scenario_count)
    directory = options.output_directory.resolve() / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "output").mkdir(parents=True)
    runner, report = JobRunner(directory / "output"), Report()
    try:
        layout, generator = find_layout(names), random.Random(f"faults {seed}")
        cluster = (ImageCluster if layout.takes_images else Cluster)(
            runner, directory, seed, layout, options.node_count
        )
        if not options.has_history_in_memory:
            cluster.disks.mount_history_disk(directory / "history-disk")
        injector = (
            ImageInjector(cluster, generator, report=report)
            if isinstance(cluster, ImageCluster)
            else Injector(cluster, generator)
        )
        try:
            if isinstance(injector, ImageInjector):
                run_image_scenarios(injector, names, report)
            else:
                run_scenarios(injector, names, report)
            check_remains(cluster)
        # An exception that left this function would discard the reports of all later jobs.
        except (AssertionError, OSError) as error:
            report.add_violation("job", f"{injector.scenario_name or 'start'}: {error}")
            # Otherwise the last hosts to be killed would report the first.
            send_signal(cluster.list_pids(cluster.jobs), signal.SIGSTOP)
        write_faults(directory / FAULT_FILE_NAME, injector.faults)
        (directory / "stderr.txt").write_text(cluster.read_stderr())
        (directory / "stdout.txt").write_text(cluster.read_stdout())
        history_directory = cluster.disks.translate_path(cluster.disks.get_history_directory())
        shutil.copytree(history_directory, directory / "history", ignore=shutil.ignore_patterns(".libra-journal-*"))
    finally:
        runner.kill_jobs()
        shutil.rmtree(directory / "history-disk", ignore_errors=True)
    if any(directory.rglob(NUMBERED_LOG_PATTERN)):
        report.merge_report(check_image_evidence(read_image_evidence(directory)))
    elif cluster.logs.ranks:
        report.merge_report(check_evidence(read_evidence(directory)))
    if not report.violations and not options.keeps_logs:
        shutil.rmtree(directory)
    return report
