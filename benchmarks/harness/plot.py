"""Draws a suite as an SVG bar chart of Libra and the best peer."""

from collections.abc import Iterator, Sequence
from html import escape

from .libraries import LIBRA
from .results import Row, compute_geometric_mean
from .tables import format_number, format_ratio

WIDTH = 800
LABEL_WIDTH = 250
MAXIMUM_BAR_WIDTH = 380
BAR_HEIGHT = 13
ROW_HEIGHT = 36
HEADER_HEIGHT = 58
LIBRA_COLOR = "#0969da"
PEER_COLOR = "#afb8c1"


def draw_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{escape(text)}</text>'


def draw_bar(row: Row, library: str, y: float, scale: float) -> Iterator[str]:
    values, median = row.list_values(library), row.compute_median(library) or 0
    color = LIBRA_COLOR if library == LIBRA else PEER_COLOR
    yield f'<rect x="{LABEL_WIDTH}" y="{y}" width="{median * scale:.1f}" height="{BAR_HEIGHT}" fill="{color}"/>'
    start, end = (LABEL_WIDTH + value * scale for value in (min(values), max(values)))
    yield f'<path d="M{start:.1f} {y + BAR_HEIGHT / 2}H{end:.1f}" stroke="#24292f"/>'
    yield draw_text(end + 6, y + BAR_HEIGHT - 2, f"{library} {format_number(median)} {row.case.unit}")


def draw_row(row: Row, y: float) -> Iterator[str]:
    libraries = [LIBRA, row.find_best_peer() or LIBRA]
    scale = MAXIMUM_BAR_WIDTH / max(value for library in libraries for value in row.list_values(library))
    label = row.case.name.replace("@", ", ") + " ranks"
    yield draw_text(LABEL_WIDTH - 10, y + BAR_HEIGHT + 4, label, 'text-anchor="end"')
    for index, library in enumerate(libraries):
        yield from draw_bar(row, library, y + index * (BAR_HEIGHT + 1), scale)
    ratio = format_ratio(row.compute_ratio())
    yield draw_text(WIDTH - 10, y + BAR_HEIGHT + 4, ratio, 'text-anchor="end" font-weight="bold"')


def draw_plot(suite: str, all_rows: Sequence[Row]) -> str:
    rows = [row for row in all_rows if row.compute_ratio()]
    title = f"{suite}: Libra against the best peer, geometric mean {format_ratio(compute_geometric_mean(rows))}"
    size = f'width="{WIDTH}" height="{HEADER_HEIGHT + ROW_HEIGHT * len(rows)}"'
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12" fill="#24292f">',
        f'<rect {size} fill="white"/>',
        draw_text(10, 22, title, 'font-size="15" font-weight="bold"'),
        draw_text(10, 42, "Shorter is better. Bars are medians and lines are ranges; each case has its own scale."),
    ]
    for index, row in enumerate(rows):
        elements += draw_row(row, HEADER_HEIGHT + index * ROW_HEIGHT)
    return "\n".join([*elements, "</svg>\n"])
