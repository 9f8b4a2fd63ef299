"""Formats the results of a suite as text."""

from collections.abc import Sequence

from .libraries import BASELINE, LIBRA
from .results import Row, compute_geometric_mean, list_ratios

COMPACT_CHARACTER_LIMIT = 1900


def format_number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:.0f}" if value >= 99.95 else f"{value:.3g}"


def format_ratio(ratio: float | None) -> str:
    return "-" if ratio is None else f"{ratio:.2f}x"


def format_cell(row: Row, library: str) -> str:
    """Gives the median and the range, and the failure of any run."""
    values, failure = row.list_values(library), row.get_failure(library)
    if not values:
        return failure or "-"
    text = f"{format_number(row.compute_median(library))} ({format_number(min(values))}-{format_number(max(values))})"
    return f"{text} {failure}" if failure else text


def format_p99(row: Row) -> str:
    if row.case.metric != "mean_us":
        return ""
    libraries = filter(None, (LIBRA, row.find_best_peer()))
    values = [row.compute_median(library, "p99_us") for library in libraries]
    return "/".join(map(format_number, values)) if any(values) else ""


def format_mean(rows: Sequence[Row], reference: str | None = None) -> str:
    ratios = list_ratios(rows, reference)
    return (
        f"geometric mean {format_ratio(compute_geometric_mean(rows, reference))}, "
        f"worst {format_ratio(min(ratios, default=None))}, "
        f"{sum(ratio < 1 for ratio in ratios)} of {len(ratios)} behind"
    )


def format_summary(suite: str, rows: Sequence[Row]) -> list[str]:
    lines = [f"{suite}: {format_mean(rows)}"] if list_ratios(rows) else []
    rank_counts = sorted({row.case.rank_count for row in rows})
    if lines and len(rank_counts) > 1:
        means = [compute_geometric_mean(row for row in rows if row.case.rank_count == count) for count in rank_counts]
        pairs = zip(rank_counts, map(format_ratio, means), strict=True)
        lines.append("by rank count: " + ", ".join(f"{count}: {mean}" for count, mean in pairs))
    if list_ratios(rows, BASELINE):
        lines.append(f"against {BASELINE}: {format_mean(rows, BASELINE)}")
    failures = [library for row in rows for library in row.runs if row.get_failure(library)]
    if failures:
        lines.append("failed cases: " + ", ".join(f"{name} {failures.count(name)}" for name in sorted(set(failures))))
    return lines


def format_full_table(suite: str, rows: Sequence[Row], libraries: Sequence[str]) -> str:
    libraries = [library for library in libraries if any(library in row.runs for row in rows)]
    table = [["case", "unit", *libraries, "best peer", "ratio", "p99 libra/best"]]
    for row in rows:
        cells = [format_cell(row, library) for library in libraries]
        comparison = [row.find_best_peer() or "-", format_ratio(row.compute_ratio()), format_p99(row)]
        table.append([row.case.name, row.case.unit, *cells, *comparison])
    columns = [column for column in zip(*table, strict=True) if any(column[1:])]
    padded_columns = [[cell.ljust(max(map(len, column))) for cell in column] for column in columns]
    lines = ["  ".join(cells).rstrip() for cells in zip(*padded_columns, strict=True)]
    return "\n".join([*lines, *format_summary(suite, rows)])


def format_compact_row(row: Row) -> str:
    parts = [f"{row.case.name} {format_cell(row, LIBRA)} {row.case.unit}"]
    if peer := row.find_best_peer():
        parts.append(f"{peer} {format_cell(row, peer)} {format_ratio(row.compute_ratio())}")
    if BASELINE in row.runs:
        parts.append(f"{BASELINE} {format_cell(row, BASELINE)} {format_ratio(row.compute_ratio(BASELINE))}")
    if p99 := format_p99(row):
        parts.append(f"p99 {p99}")
    return "|".join(parts)


def format_compact_table(suite: str, rows: Sequence[Row]) -> str:
    """Shows Libra and the best peer only, and omits the last rows if they exceed the character limit."""
    lines, summary = [format_compact_row(row) for row in rows], format_summary(suite, rows)
    while len("\n".join([*lines, *summary])) > COMPACT_CHARACTER_LIMIT:
        lines.pop()
    omission = [f"({len(rows) - len(lines)} more rows in results.json)"] if len(lines) < len(rows) else []
    return "\n".join([*lines, *omission, *summary])
