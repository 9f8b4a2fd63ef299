"""The commands `run` and `check`."""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from audit.checker import WORKLOAD_PATH, check_evidence, read_evidence
from audit.driver import JobOptions, audit_job
from audit.records import parse_ranks
from audit.report import Report
from audit.scenarios import LAYOUTS, SCENARIOS
from support.namespaces import find_namespace_error
from support.paths import BUILD_DIRECTORY

# Each scenario starts one job.
DEFAULT_SEEDS = f"1-{len(LAYOUTS)}"


def parse_count(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description="Checks Libra's promises under faults.")
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="inject faults into jobs on this machine, and check their records")
    run.set_defaults(command=run_jobs)
    run.add_argument(
        "--seeds", type=parse_ranks, default=DEFAULT_SEEDS, metavar="LIST", help="a job each (%(default)s)"
    )
    run.add_argument("--scenario-count", type=parse_count, default=5, help="random scenarios per job (default 5)")
    run.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=[], metavar="NAME", help="%(choices)s")
    run.add_argument("--node-count", type=int, choices=range(3, 65), metavar="3..64", help="(default 3 to 6, by seed)")
    run.add_argument("--parallel", type=parse_count, default=len(os.sched_getaffinity(0)) // 2 + 1, help="jobs at once")
    run.add_argument("--output-directory", type=Path, default=BUILD_DIRECTORY / "audit")
    run.add_argument("--keep-logs", action="store_true", help="also of jobs without violations")
    check = commands.add_parser("check", help="check the logs and faults.jsonl in a directory")
    check.set_defaults(command=check_logs)
    check.add_argument("directory", type=Path)
    check.add_argument("--clock-tolerance", type=float, default=0, metavar="S", help="the error of the hosts' clocks")
    check.add_argument("--allow-truncated-logs", action="store_true", help="lost hosts may lack logs or their ends")
    return parser


def run_jobs(options: argparse.Namespace) -> Report:
    if namespace_error := find_namespace_error():
        raise ValueError(namespace_error)
    total = Report()
    job_options = JobOptions(
        options.output_directory, options.scenarios, options.scenario_count, options.node_count, options.keep_logs
    )
    with ProcessPoolExecutor(options.parallel) as pool:
        seeds = {pool.submit(audit_job, job_options, seed): seed for seed in options.seeds}
        for future in as_completed(seeds):
            report, seed = future.result(), seeds[future]
            verdict = f"failed, see {options.output_directory}/seed-{seed}" if report.violations else "passed"
            print(f"seed {seed}: {report.counts['faults']} faults, {verdict}\n{report.format_violations()}", end="")
            sys.stdout.flush()
            total.merge_report(report)
    return total


def check_logs(options: argparse.Namespace) -> Report:
    evidence = read_evidence(options.directory)
    evidence.clock_tolerance_s, evidence.allows_truncated_logs = options.clock_tolerance, options.allow_truncated_logs
    report = check_evidence(evidence)
    print(report.format_violations(), end="")
    return report


def run_command() -> int:
    options = create_parser().parse_args()
    try:
        if not WORKLOAD_PATH.exists():
            raise ValueError(f"{WORKLOAD_PATH} is missing; run make test-build")
        report: Report = options.command(options)
    except (ValueError, OSError, subprocess.SubprocessError) as error:
        print(f"audit: {error}", file=sys.stderr)
        return 2
    print(report.format_summary())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(run_command())
