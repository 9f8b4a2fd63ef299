"""The NetCDF file of coastal_model --output."""

import struct

import pytest

from support.coastal_model import MODEL_PATH, parse_checksum
from support.paths import get_program_path

RUN = ("--grid", "67x37x11", "--fields", 2, "--steps", 60, "--output-interval", 7)
HEADER_SIZE = 4096
CELL_COUNT = 67 * 37 * 11 * 2
RECORD_SIZE = 16 + 8 * CELL_COUNT


def write_reference(runner, tmp_path):
    parse_checksum(runner.run_command(MODEL_PATH, *RUN, "--output", tmp_path / "reference.nc"))
    return (tmp_path / "reference.nc").read_bytes()


def test_file_has_a_record_for_each_interval(runner, tmp_path):
    contents = write_reference(runner, tmp_path)
    assert struct.unpack_from(">4sq", contents) == (b"CDF\x05", 9)
    assert len(contents) == HEADER_SIZE + 9 * RECORD_SIZE
    records = [struct.unpack_from(f">dq{CELL_COUNT}d", contents, HEADER_SIZE + i * RECORD_SIZE) for i in range(9)]
    assert [record[1] for record in records] == list(range(0, 60, 7))
    assert [record[0] for record in records] == sorted({record[0] for record in records})
    assert all(min(record[2:]) >= 1 and max(record[2:]) <= 10 for record in records)


@pytest.mark.parametrize(("rank_count", "node_count", "dims"), [(12, 3, "3x2x2"), (7, 1, "1x7x1")])
def test_file_is_independent_of_the_decomposition(runner, tmp_path, rank_count, node_count, dims):
    path = tmp_path / "history.nc"
    path.write_bytes(b"x" * 20 * RECORD_SIZE)
    placement = ("-n", rank_count, "--virtual-nodes", node_count)
    parse_checksum(runner.run_mpiexec(*placement, MODEL_PATH, *RUN, "--dims", dims, "--output", path))
    assert path.read_bytes() == write_reference(runner, tmp_path)


@pytest.mark.parametrize("crash", ["5 step 8", "0 step 36", "7 before_save 40"])
def test_file_is_the_same_after_a_crash(runner, tmp_path, crash):
    path = tmp_path / "history.nc"
    options = ("-n", 12, "--virtual-nodes", 3, "--checkpoint-dir", tmp_path / "checkpoints")
    command = (get_program_path("crashing_coastal_model"), *RUN, "--checkpoint-interval", 20, "--output", path)
    result = runner.run_mpiexec(*options, *command, environment={"CRASH": crash}, cwd=tmp_path)
    parse_checksum(result)
    assert "killed by signal 9" in result.stderr
    assert path.read_bytes() == write_reference(runner, tmp_path)


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (("--output", "/dev/null/history.nc"), "cannot write --output '/dev/null/history.nc'"),
        (("--output-interval", 5), "--output-interval requires --output"),
        (("--output", "history.nc", "--output-interval", 0), "--output-interval '0' is not an integer"),
    ],
)
def test_unusable_output_is_refused(runner, tmp_path, options, expected_text):
    result = runner.run_mpiexec("-n", 2, MODEL_PATH, *options, cwd=tmp_path)
    assert result.exit_status == 2 and expected_text in result.stderr, result.stderr
