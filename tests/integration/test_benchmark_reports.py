"""The harness's statistics and its handling of failed jobs, with fixed measurements and mock launchers."""

import io
import json
from xml.etree import ElementTree

import pytest

from benchmarks.harness.errors import HarnessError
from benchmarks.harness.jobs import JobSettings, Launcher
from benchmarks.harness.libraries import LIBRARIES
from benchmarks.harness.plot import draw_plot
from benchmarks.harness.records import describe_row, format_export, merge_results
from benchmarks.harness.results import WRONG_DATA, Row, Run, compute_geometric_mean, sort_by_gap
from benchmarks.harness.schedule import is_slow_peer, run_suite
from benchmarks.harness.suites import SUITES, Case, Scale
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


def test_plot_has_a_bar_per_library_with_results():
    plot = ElementTree.fromstring(draw_plot("suite", [AHEAD, BEHIND, FAILED]))
    ahead, behind = ([float(bar.get("width")) for bar in panel.findall("{*}rect")] for panel in plot.findall("{*}g"))
    assert [width / ahead[0] for width in ahead] == pytest.approx([1, 8, 10], rel=0.01)
    assert [width / behind[0] for width in behind] == pytest.approx([1, 0.5], rel=0.01)
    assert WRONG_DATA in plot.itertext()


def test_export_preserves_medians_ranges_and_failures(tmp_path):
    rows = [AHEAD, BEHIND, FAILED, create_row("repeated", libra=[5, 1, 3, 4, 2], intel=[0.000012])]
    (tmp_path / "output").write_text(f"other output\n{format_export('suite', rows)}\nmore output\n")
    restored_rows = merge_results([tmp_path / "output"])["suite"]
    assert format_full_table("suite", restored_rows, LIBRARIES) == format_full_table("suite", rows, LIBRARIES)


@pytest.mark.parametrize("suite", ["halo", "workloads", "tcp", "operations", "resources"])
def test_export_of_all_libraries_has_at_most_2000_characters(suite):
    cases = SUITES[suite](Scale([], 0))
    metrics = {"mean_us": 1234, "p99_us": 1234} if suite != "operations" else {}
    rows = [Row(case, {name: [Run(metrics | {case.metric: 1234})] * 9 for name in LIBRARIES}) for case in cases]
    assert len(format_export(suite, rows)) <= 2000


def test_merged_files_accumulate_runs(tmp_path):
    (tmp_path / "first").write_text(json.dumps({"suites": {"suite": {"cases": [describe_row(AHEAD)]}}}))
    (tmp_path / "second").write_text(format_export("suite", [BEHIND, create_row("ahead", libra=[3], openmpi=[7])]))
    ahead, behind = merge_results([tmp_path / "first", tmp_path / "second"])["suite"]
    assert (ahead.list_values("libra"), ahead.find_best_peer()) == ([1, 2, 9, 3], "openmpi")
    assert behind.compute_ratio() == 0.5


@pytest.mark.parametrize(
    "text", ["", "{}", "suite halo libra\ncase@2 mean_us 1 2", "suite halo other\ncase@2 mean_us 1"]
)
def test_invalid_results_are_reported(tmp_path, text):
    (tmp_path / "results").write_text(text)
    with pytest.raises(HarnessError, match=str(tmp_path)):
        merge_results([tmp_path / "results"])


def test_only_peers_far_behind_the_best_one_are_slow(tmp_path):
    row = create_row("case", libra=[100], mpich=[2], intel=[4], openmpi=[5])
    launchers = [Launcher(library, tmp_path, tmp_path, tmp_path) for library in LIBRARIES.values()]
    assert [launcher.library.name for launcher in launchers if is_slow_peer(row, launcher)] == ["openmpi"]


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
    rows = [Row(Case(name, 2)) for name in ("correct1", "crash", "hang", "wrong", "correct2")]
    launcher = Launcher(LIBRARIES["libra"], tmp_path, tmp_path, tmp_path)
    run_suite(rows, [launcher], 2, JobSettings(duration_s=0, seed=1, timeout_s=3), io.StringIO())
    failures = [[run.failure for run in row.runs["libra"]] for row in rows]
    assert failures == [[None] * 2, ["exit-3"] * 2, ["timeout"], [WRONG_DATA] * 2, [None] * 2]
