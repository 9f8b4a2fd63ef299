"""Runs the cases of a suite, alternating between the libraries."""

import sys
from collections import defaultdict
from collections.abc import Sequence
from typing import TextIO

from .jobs import JobSettings, Launcher, parse_runs
from .results import TIMEOUT, Row

SLOW_PEER_FACTOR = 2


def group_by_job(rows: Sequence[Row]) -> list[list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row.case.program, row.case.rank_count, row.case.transport, row.case.batch].append(row)
    return list(groups.values())


def is_slow_peer(row: Row, launcher: Launcher) -> bool:
    """Whether this library is a peer whose results so far are too far behind to make it the best one."""
    best_peer, values = row.find_best_peer(), row.list_values(launcher.library.name)
    if not launcher.library.is_peer or best_peer is None or not values:
        return False
    return min(values) > SLOW_PEER_FACTOR * max(row.list_values(best_peer))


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
    rows: Sequence[Row],
    launchers: Sequence[Launcher],
    repeat_count: int,
    settings: JobSettings,
    log: TextIO,
    skips_slow_peers: bool = False,
) -> None:
    for repeat in range(repeat_count):
        # Rotating the order keeps a library from always running after the same other one.
        first = repeat % len(launchers)
        for group in group_by_job(rows):
            for launcher in [*launchers[first:], *launchers[:first]]:
                selected_rows = [row for row in group if not (skips_slow_peers and is_slow_peer(row, launcher))]
                run_job(selected_rows, launcher, settings, log)
    if sys.stderr.isatty():
        print("\x1b[K", end="", file=sys.stderr, flush=True)
