"""The runs of one case under each library, and the statistics derived from them."""

import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from .libraries import LIBRA, LIBRARIES
from .suites import Case

TIMEOUT = "timeout"
WRONG_DATA = "wrong-data"


@dataclass(frozen=True)
class Run:
    metrics: dict[str, float] = field(default_factory=dict)
    failure: str | None = None


@dataclass
class Row:
    case: Case
    runs: dict[str, list[Run]] = field(default_factory=dict)

    def get_failure(self, library: str) -> str | None:
        return next((run.failure for run in self.runs.get(library, []) if run.failure), None)

    def list_values(self, library: str, metric: str | None = None) -> list[float]:
        """A failed run disqualifies Libra, and so do wrong data a peer; otherwise a peer's completed runs count."""
        runs = self.runs.get(library, [])
        if any(run.failure == WRONG_DATA or (run.failure and not LIBRARIES[library].is_peer) for run in runs):
            return []
        metric = metric or self.case.metric
        return [run.metrics[metric] for run in runs if metric in run.metrics]

    def compute_median(self, library: str, metric: str | None = None) -> float | None:
        values = self.list_values(library, metric)
        return statistics.median(values) if values else None

    def find_best_peer(self) -> str | None:
        peers = [library for library in self.runs if LIBRARIES[library].is_peer and self.list_values(library)]
        return min(peers, key=lambda peer: statistics.median(self.list_values(peer))) if peers else None

    def compute_ratio(self, reference: str | None = None) -> float | None:
        """Divides the median of `reference`, by default the best peer, by Libra's. Above 1, Libra is better."""
        reference = reference or self.find_best_peer()
        numerator, denominator = reference and self.compute_median(reference), self.compute_median(LIBRA)
        return numerator / denominator if numerator and denominator else None


def list_ratios(rows: Iterable[Row], reference: str | None = None) -> list[float]:
    return [ratio for row in rows if (ratio := row.compute_ratio(reference))]


def compute_geometric_mean(rows: Iterable[Row], reference: str | None = None) -> float | None:
    ratios = list_ratios(rows, reference)
    return statistics.geometric_mean(ratios) if ratios else None


def sort_by_gap(rows: Sequence[Row]) -> list[Row]:
    """Libra's failures come first, then ascending ratios, then the rows without a ratio."""
    return sorted(rows, key=lambda row: (not row.get_failure(LIBRA), row.compute_ratio() or float("inf")))
