"""Writes and reads results: results.json has every run, and the export text is short enough to copy from a terminal.

The text is a heading `suite NAME LIBRARY...` and one line `CASE METRIC CELL...` per case. A cell lists up to three runs
or else the minimum, the median and the maximum, then any failure, and after a slash the median of p99.
"""

import dataclasses
import json
import re
import statistics
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from .errors import HarnessError
from .libraries import LIBRARIES
from .results import Row, Run
from .suites import Case
from .tables import format_number

P99_METRIC = "p99_us"


def describe_row(row: Row) -> dict[str, object]:
    return {
        "name": row.case.name,
        "metric": row.case.metric,
        "medians": {library: row.compute_median(library) for library in row.runs},
        "best_peer": row.find_best_peer(),
        "ratio": row.compute_ratio(),
        "runs": {library: [dataclasses.asdict(run) for run in runs] for library, runs in row.runs.items()},
    }


def format_export_cell(row: Row, library: str) -> str:
    values = row.list_values(library)
    if len(values) > 3:
        values = [min(values), statistics.median(values), max(values)]
    text = ",".join(filter(None, [*map(format_number, values), row.get_failure(library)])) or "-"
    p99 = row.compute_median(library, P99_METRIC)
    return f"{text}/{format_number(p99)}" if p99 else text


def format_export(suite: str, rows: Sequence[Row]) -> str:
    libraries = [library for library in LIBRARIES if any(library in row.runs for row in rows)]
    lines = [["suite", suite, *libraries]]
    lines += ([row.case.name, row.case.metric, *(format_export_cell(row, name) for name in libraries)] for row in rows)
    return "\n".join(map(" ".join, lines))


def create_case(name: str, metric: str) -> Case:
    """The case has the same name and unit as the original, but cannot be run."""
    specification, _, rank_count = name.rpartition("@")
    return Case(specification, int(rank_count), metric)


def parse_export_cell(cell: str, metric: str) -> list[Run]:
    values, _, p99 = cell.partition("/")
    p99_metrics = {P99_METRIC: float(p99)} if p99 else {}
    return [
        Run(failure=value) if value[0].isalpha() else Run({metric: float(value)} | p99_metrics)
        for value in values.split(",")
    ]


def parse_export(text: str) -> Iterator[tuple[str, Row]]:
    """Ignores the lines that are neither a heading nor a case."""
    suite, libraries = "", []
    for line in text.splitlines():
        if re.match(r"\s*suite \S+ ", line):
            _, suite, *libraries = line.split()
        elif suite and re.match(r"\s*\S+@\d+ ", line):
            name, metric, *cells = line.split()
            pairs = zip(libraries, cells, strict=True)
            runs = {library: parse_export_cell(cell, metric) for library, cell in pairs if cell != "-"}
            yield suite, Row(create_case(name, metric), runs)


def parse_json(text: str) -> Iterator[tuple[str, Row]]:
    for suite, summary in json.loads(text)["suites"].items():
        for record in summary["cases"]:
            runs = {library: [Run(**run) for run in runs] for library, runs in record["runs"].items()}
            yield suite, Row(create_case(record["name"], record["metric"]), runs)


def read_rows(path: Path) -> list[tuple[str, Row]]:
    text = path.read_text()
    try:
        entries = list(parse_json(text) if text.startswith("{") else parse_export(text))
    except (ValueError, LookupError, TypeError) as error:
        raise HarnessError(f"{path} is malformed: {error!r}") from error
    if not entries:
        raise HarnessError(f"{path} is neither a results.json nor the output of --export")
    if unknown_names := {library for _, row in entries for library in row.runs} - LIBRARIES.keys():
        raise HarnessError(f"{path} names unknown libraries: {', '.join(sorted(unknown_names))}")
    return entries


def merge_results(paths: Iterable[Path]) -> dict[str, list[Row]]:
    """Returns the rows of each suite. Runs of the same case and library from several files accumulate."""
    suites: dict[str, dict[str, Row]] = {}
    for path in paths:
        for suite, row in read_rows(path):
            merged_row = suites.setdefault(suite, {}).setdefault(row.case.name, Row(row.case))
            for library, runs in row.runs.items():
                merged_row.runs.setdefault(library, []).extend(runs)
    return {suite: list(rows.values()) for suite, rows in suites.items()}
