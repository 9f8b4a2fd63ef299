"""Draws a suite as an SVG with one panel per case and one bar per library."""

import math
from collections.abc import Iterator, Sequence
from html import escape

from .libraries import LIBRA, LIBRARIES
from .results import Row, compute_geometric_mean
from .tables import format_number, format_ratio

COLUMN_COUNT = 3
MARGIN = 16
HEADER_HEIGHT = 62
PANEL_WIDTH = 280
PANEL_HEADER_HEIGHT = 22
LABEL_WIDTH = 98
MAXIMUM_BAR_WIDTH = 128
BAR_HEIGHT = 12
BAR_SPACING = 16
# A slower peer's bar is truncated, so that it does not compress the others.
MAXIMUM_SCALE_FACTOR = 2.5
TEXT_COLOR = "#1f2328"
LIBRA_COLOR = "#1f6feb"
BEST_PEER_COLOR = "#8c959f"
PEER_COLOR = "#d0d7de"


def draw_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{escape(text)}</text>'


def draw_bar(row: Row, library: str, y: float, limit: float) -> Iterator[str]:
    baseline_y = y + BAR_HEIGHT - 2
    yield draw_text(LABEL_WIDTH - 6, baseline_y, LIBRARIES[library].title, 'text-anchor="end"')
    values, median = row.list_values(library), row.compute_median(library)
    if median is None:
        yield draw_text(LABEL_WIDTH, baseline_y, row.get_failure(library) or "")
        return
    start, width, end = (MAXIMUM_BAR_WIDTH * min(value / limit, 1) for value in (min(values), median, max(values)))
    color = {LIBRA: LIBRA_COLOR, row.find_best_peer(): BEST_PEER_COLOR}.get(library, PEER_COLOR)
    yield f'<rect x="{LABEL_WIDTH}" y="{y}" width="{width:.1f}" height="{BAR_HEIGHT}" fill="{color}"/>'
    if median > limit:
        yield f'<path d="M{LABEL_WIDTH + width - 14} {y - 1}l-4 {BAR_HEIGHT + 2}" stroke="white" stroke-width="4"/>'
    else:
        path = f"M{LABEL_WIDTH + start:.1f} {y + 3}v6m0-3H{LABEL_WIDTH + end:.1f}m0-3v6"
        yield f'<path d="{path}" fill="none" stroke="{TEXT_COLOR}"/>'
    yield draw_text(LABEL_WIDTH + end + 5, baseline_y, format_number(median))


def draw_panel(row: Row) -> Iterator[str]:
    title = f"{row.case.name.replace('@', ', ')} ranks ({row.case.unit.replace('us', 'µs')})"
    yield draw_text(0, 12, title, 'font-weight="bold"')
    ratio_attributes = f'font-weight="bold" fill="{LIBRA_COLOR}"'
    yield draw_text(0, PANEL_HEADER_HEIGHT + 10, format_ratio(row.compute_ratio()), ratio_attributes)
    compared_medians = [row.compute_median(library) or 0 for library in (LIBRA, row.find_best_peer() or LIBRA)]
    largest_value = max(value for library in row.runs for value in row.list_values(library))
    limit = min(largest_value, MAXIMUM_SCALE_FACTOR * max(compared_medians))
    for index, library in enumerate(library for library in LIBRARIES if library in row.runs):
        yield from draw_bar(row, library, PANEL_HEADER_HEIGHT + index * BAR_SPACING, limit)


def draw_plot(suite: str, all_rows: Sequence[Row]) -> str:
    """The background is opaque, so that the plot is readable on light and dark pages."""
    rows = [row for row in all_rows if row.compute_ratio()]
    panel_height = PANEL_HEADER_HEIGHT + BAR_SPACING * max(len(row.runs) for row in rows) + MARGIN
    width = 2 * MARGIN + COLUMN_COUNT * PANEL_WIDTH
    height = HEADER_HEIGHT + panel_height * math.ceil(len(rows) / COLUMN_COUNT)
    size = f'width="{width}" height="{height}"'
    title = f"{suite}: best peer / Libra, geometric mean {format_ratio(compute_geometric_mean(rows))}"
    legend = "Shorter is better. Bars are medians and lines are ranges. Each panel has its own scale and ratio."
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} viewBox="0 0 {width} {height}" font-size="12"',
        f' font-family="Helvetica, Arial, sans-serif" fill="{TEXT_COLOR}">',
        f'<rect {size} rx="6" fill="white"/>',
        draw_text(MARGIN, 26, title, 'font-size="16" font-weight="bold"'),
        draw_text(MARGIN, 45, legend),
    ]
    for index, row in enumerate(rows):
        x, y = MARGIN + index % COLUMN_COUNT * PANEL_WIDTH, HEADER_HEIGHT + index // COLUMN_COUNT * panel_height
        elements += [f'<g transform="translate({x} {y})">', *draw_panel(row), "</g>"]
    return "\n".join([*elements, "</svg>\n"])
