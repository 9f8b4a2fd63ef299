"""Checks a directory of logs, whoever injected the faults."""

import os
import subprocess
import tempfile
from pathlib import Path

from audit.check_failures import check_failures
from audit.check_fencing import check_fencing
from audit.check_histories import check_histories
from audit.check_restarts import check_restarts
from audit.check_traffic import check_traffic
from audit.faults import FAULT_FILE_NAME, read_faults
from audit.records import HISTORY_PATTERN, LOG_PATTERN, OUTPUT_PATTERN, Attempt, LogDirectory, read_output
from audit.report import Evidence, Report
from support.paths import get_program_path, get_tool_path

WORKLOAD_PATH = get_program_path("audit_workload")
REFERENCE_TIMEOUT_S = 3600


def run_reference(attempts: list[Attempt], *options: object) -> Attempt:
    """Runs the workload of `attempts` up to their final step, on one node."""
    rank = attempts[0].ranks[0]
    finishes = attempts[-1].list_records("finish")
    last_step = max(rank.log.get_last_step() for attempt in attempts for rank in attempt.ranks)
    step_count = finishes[0].get_fields()[0] if finishes else last_step
    with tempfile.TemporaryDirectory() as directory:
        command = [get_tool_path("mpiexec"), "-n", rank.rank_count, WORKLOAD_PATH, "--log-directory", directory]
        command += ["--seed", rank.seed, "--field-bytes", rank.field_byte_count, "--steps", step_count]
        command += ["--save-interval", 0, "--sleep-ms", 0, *options]
        if rank.rank_count > len(os.sched_getaffinity(0)):
            # Their cost is quadratic in the ranks of a node, and the state does not depend on them.
            command += ["--node-calls", 0]
        subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, check=True, timeout=REFERENCE_TIMEOUT_S)
        return LogDirectory(Path(directory)).read_attempts()[0]


def read_histories(directory: Path) -> dict[Path, list[str]]:
    paths = [path for path in directory.rglob(HISTORY_PATTERN) if ".libra-journal-" not in str(path)]
    return {path: path.read_text(errors="replace").splitlines() for path in paths}


def read_evidence(directory: Path, reference: Attempt | None = None) -> Evidence:
    attempts = LogDirectory(directory).read_attempts()
    if not attempts:
        raise ValueError(f"directory={directory} has no log named {LOG_PATTERN}")
    fault_path = directory / FAULT_FILE_NAME
    faults = read_faults(fault_path) if fault_path.exists() else []
    outputs = {path: read_output(path) for path in directory.rglob(OUTPUT_PATTERN)}
    stderr = "".join(path.read_text(errors="replace") for path in directory.rglob("stderr.txt"))
    return Evidence(attempts, faults, outputs, read_histories(directory), reference or run_reference(attempts), stderr)


def check_evidence(evidence: Evidence) -> Report:
    report = Report()
    report.counts["faults"] = len(evidence.faults)
    for check in (check_traffic, check_failures, check_restarts, check_fencing, check_histories):
        check(evidence, report)
    return report
