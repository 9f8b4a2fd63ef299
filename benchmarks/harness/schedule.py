"""Runs the cases of a suite, alternating between the libraries."""

import sys
from collections import defaultdict
from collections.abc import Sequence
from typing import TextIO

from .jobs import JobSettings, Launcher, parse_runs
from .results import TIMEOUT, Row
from .suites import Case


def group_by_job(rows: Sequence[Row]) -> list[list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row.case.program, row.case.rank_count, row.case.transport, row.case.batch].append(row)
    return list(groups.values())


def run_job(rows: Sequence[Row], launcher: Launcher, settings: JobSettings, log: TextIO) -> None:
    """Repeats the job without its first failed case until every row has a run, so that a failure costs one case."""
    name = launcher.library.name
    pending = [row for row in rows if launcher.supports_case(row.case) and row.get_failure(name) != TIMEOUT]
    while pending:
        cases = [row.case for row in pending]
        output = launcher.run_cases(cases, settings)
        heading = f"{name}: {cases[0].name} (1 of {len(cases)}): {output.failure or 'ok'}, {output.elapsed_s:.1f} s"
        print(f"== {heading}\n{output.text}", file=log, flush=True)
        if sys.stderr.isatty():
            print(f"\x1b[K{heading}", end="\r", file=sys.stderr)
        for run in parse_runs(cases, output):
            pending.pop(0).runs.setdefault(name, []).append(run)
            if run.failure:
                break


def run_suite(
    cases: Sequence[Case], launchers: Sequence[Launcher], repeat_count: int, settings: JobSettings, log: TextIO
) -> list[Row]:
    rows = [Row(case) for case in cases]
    for repeat in range(repeat_count):
        # Rotating the order keeps a library from always running after the same other one.
        first = repeat % len(launchers)
        for group in group_by_job(rows):
            for launcher in [*launchers[first:], *launchers[:first]]:
                run_job(group, launcher, settings, log)
    if sys.stderr.isatty():
        print("\x1b[K", end="", file=sys.stderr, flush=True)
    return rows
