"""The model of the rehearsal, and the comparison of its files."""

import re

import pytest

from benchmarks.forecast.digests import compare_digests, list_digests
from rehearsal.hosts import MODEL_PATH

OPTIONS = ["--state-kb", 50, "--group-size", 4, "--history", "both", "--history-interval", 2, "--records-per-file", 2]

pytestmark = pytest.mark.skipif(not MODEL_PATH.exists(), reason="needs gfortran")


def run_model(runner, directory, node_count, *options):
    directory.mkdir(exist_ok=True)
    result = runner.run_mpiexec("-n", 12, "--virtual-nodes", node_count, MODEL_PATH, *OPTIONS, *options, cwd=directory)
    assert result.exit_status == 0, result.stderr
    return re.findall(r"checksum (\w+)", result.stdout)[0], set(list_digests(directory))


def test_results_depend_on_the_work_but_not_on_the_nodes(runner, tmp_path):
    checksum, digests = run_model(runner, tmp_path / "first", 1, "--steps", 6)
    assert len(digests) == 3 * 2 + 3
    assert run_model(runner, tmp_path / "second", 5, "--steps", 6) == (checksum, digests)
    other_checksum, other_digests = run_model(runner, tmp_path / "third", 1, "--steps", 6, "--sweeps", 2)
    assert other_checksum != checksum
    assert len(compare_digests(digests, other_digests)) == 2 * len(digests)


def test_the_box_of_a_single_group_equals_the_global_file(runner, tmp_path):
    options = ["--steps", 2, "--group-size", 12, "--history"]
    _, [box] = run_model(runner, tmp_path / "first", 3, *options, "boxes")
    _, [whole] = run_model(runner, tmp_path / "second", 3, *options, "collective")
    assert box == whole._replace(name="history-box-00000-00000.dat")


def test_stop_file_ends_the_run_after_a_record(runner, tmp_path):
    (tmp_path / "stop").touch()
    stopped = run_model(runner, tmp_path / "first", 1, "--stop-file", tmp_path / "stop")
    assert stopped == run_model(runner, tmp_path / "second", 1, "--steps", 2)


def test_comparison_accepts_a_shorter_copy_only_beside_the_complete_one(tmp_path):
    path = tmp_path / "history-0.dat"
    path.write_text("complete")
    expected = set(list_digests(tmp_path))
    path.write_text("short")
    shorter = set(list_digests(tmp_path))
    assert compare_digests(expected, expected | shorter) == []
    assert compare_digests(expected, shorter) == ["no host has the expected contents of history-0.dat"]
    path.rename(tmp_path / "history-1.dat")
    assert compare_digests(expected, expected | set(list_digests(tmp_path))) == ["history-1.dat is not expected"]


@pytest.mark.parametrize(
    ("options", "error"),
    [
        (["--steps", "x"], '--steps needs a positive integer, not "x"'),
        (["--group-size", 2], "must divide the rank count"),
    ],
)
def test_invalid_option_is_refused(runner, tmp_path, options, error):
    result = runner.run_mpiexec("-n", 3, MODEL_PATH, *options, cwd=tmp_path)
    assert (result.exit_status, result.stderr.count(error)) == (2, 1)
