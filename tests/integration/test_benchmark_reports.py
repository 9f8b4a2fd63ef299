"""The harness's statistics and its handling of failed jobs, with fixed measurements and mock launchers."""

import io
from xml.etree import ElementTree

import pytest

from benchmarks.harness.jobs import JobSettings, Launcher
from benchmarks.harness.libraries import LIBRARIES
from benchmarks.harness.plot import draw_plot
from benchmarks.harness.results import WRONG_DATA, Row, Run, compute_geometric_mean, sort_by_gap
from benchmarks.harness.schedule import run_suite
from benchmarks.harness.suites import Case
from benchmarks.harness.tables import format_compact_table, format_full_table


def create_row(name, **values):
    """A string in a library's list of values is a failure."""
    runs = {
        library: [Run(failure=value) if isinstance(value, str) else Run({"mean_us": value}) for value in samples]
        for library, samples in values.items()
    }
    return Row(Case(name, 2), runs)


AHEAD = create_row("ahead", libra=[1, 2, 9], mpich=[16, 16, 3], intel=[20, 20, 20])
BEHIND = create_row("behind", libra=[4], mpich=[1, WRONG_DATA], intel=[2, "timeout"])
FAILED = create_row("failed", libra=[1, "exit-1"], mpich=[5])


def test_ratios_use_the_median_of_the_best_correct_peer():
    assert (AHEAD.find_best_peer(), AHEAD.compute_ratio()) == ("mpich", 8)
    assert (BEHIND.find_best_peer(), BEHIND.compute_ratio()) == ("intel", 0.5)
    assert FAILED.compute_ratio() is None
    assert compute_geometric_mean([AHEAD, BEHIND, FAILED]) == pytest.approx(2)
    assert sort_by_gap([AHEAD, BEHIND, FAILED]) == [FAILED, BEHIND, AHEAD]


def test_full_table_has_ranges_and_failures():
    table = format_full_table("suite", [AHEAD, BEHIND, FAILED], ["libra", "mpich", "intel"])
    for text in ("2 (1-9)", "8.00x", "2 (2-2) timeout", "geometric mean 2.00x, worst 0.50x, 1 of 2 behind"):
        assert text in table
    assert table.endswith("failed cases: intel 1, libra 1, mpich 1")


def test_compact_table_keeps_the_summary_of_all_rows():
    table = format_compact_table("suite", [AHEAD] * 500)
    assert len(table) <= 2000
    assert "more rows" in table
    assert table.endswith("0 of 500 behind")


def test_plot_has_two_bars_per_compared_case():
    plot = ElementTree.fromstring(draw_plot("suite", [AHEAD, BEHIND, FAILED]))
    _, *widths = (float(rectangle.get("width")) for rectangle in plot.findall("{*}rect"))
    assert [widths[1] / widths[0], widths[3] / widths[2]] == pytest.approx([8, 0.5], rel=0.01)


def test_failed_case_does_not_affect_the_others_in_its_job(tmp_path):
    launcher_path = tmp_path / "bin" / "mpiexec"
    launcher_path.parent.mkdir()
    launcher_path.write_text("""#!/bin/sh
        for name; do case $name in
          correct*) echo '{"case": "'$name'", "error_count": 0, "mean_us": 1}' ;;
          wrong) echo '{"case": "wrong", "error_count": 1, "mean_us": 1}' ;;
          crash) exit 3 ;;
          hang) exec sleep 600 ;;
        esac; done""")
    launcher_path.chmod(0o700)
    cases = [Case(name, 2) for name in ("correct1", "crash", "hang", "wrong", "correct2")]
    launcher = Launcher(LIBRARIES["libra"], tmp_path, tmp_path, tmp_path)
    rows = run_suite(cases, [launcher], 2, JobSettings(duration_s=0, seed=1, timeout_s=3), io.StringIO())
    failures = [[run.failure for run in row.runs["libra"]] for row in rows]
    assert failures == [[None] * 2, ["exit-3"] * 2, ["timeout"], [WRONG_DATA] * 2, [None] * 2]
