"""The reference application: one checksum for every decomposition, its outputs, and its option checks."""

import re
import struct

import pytest

from support.coastal_model import MODEL_PATH, compute_reference_checksum, parse_checksum
from support.failing_output import ERROR_FAULTS, OUTPUT_FAULTS, assert_reported_fault
from support.paths import get_program_path, get_tool_path

# No extent is a multiple of 2, 3 or 4.
UNEVEN_RUN = ("--grid", "67x37x11", "--fields", 2, "--steps", 30)


@pytest.mark.parametrize(
    ("rank_count", "node_count", "dims"),
    [(12, 3, None), (12, 3, "2x2x3"), (64, 8, None), (64, 8, "4x4x4"), (7, 2, "7x1x1"), (11, 1, "1x1x11")],
)
def test_checksum_is_independent_of_the_decomposition(runner, rank_count, node_count, dims):
    dims_option = ("--dims", dims) if dims else ()
    result = runner.run_mpiexec("-n", rank_count, "--virtual-nodes", node_count, MODEL_PATH, *UNEVEN_RUN, *dims_option)
    assert parse_checksum(result) == compute_reference_checksum(runner, *UNEVEN_RUN)
    assert abs(float(re.search(r"relative_inventory_change=(\S+)", result.stderr)[1])) < 1e-13


def test_checksum_is_the_same_on_every_processor_and_compiler(runner):
    assert parse_checksum(runner.run_command(MODEL_PATH, *UNEVEN_RUN)) == "97c147f3579d4b56"


def test_progress_shows_a_varying_time_step(runner):
    result = runner.run_command(MODEL_PATH, *UNEVEN_RUN)
    time_steps = re.findall(r"step \d+/30 model_time_h=\S+ time_step_s=(\S+)", result.stderr)
    assert len(set(time_steps)) == 10


def run_corrupted_model(runner, corruption):
    command = ("-n", 8, "--virtual-nodes", 2, get_program_path("corrupted_coastal_model"), "--dims", "2x2x2")
    return parse_checksum(runner.run_mpiexec(*command, *UNEVEN_RUN, environment={"CORRUPTION": corruption}))


@pytest.mark.parametrize("tag", range(6))
def test_one_corrupted_halo_value_changes_the_checksum(runner, tag):
    # Even tags fill lower halos, all of which the last block receives.
    rank = 7 if tag % 2 == 0 else 0
    checksums = [run_corrupted_model(runner, f"{rank} {tag} {percent}") for percent in (0, 40, 100)]
    assert len({compute_reference_checksum(runner, *UNEVEN_RUN), *checksums}) == 4


def test_one_corrupted_reduction_changes_the_checksum(runner):
    expected = compute_reference_checksum(runner, *UNEVEN_RUN)
    assert run_corrupted_model(runner, "none") == expected
    assert run_corrupted_model(runner, "5 -1 0") != expected


def test_image_is_independent_of_the_decomposition(runner, tmp_path):
    parse_checksum(runner.run_command(MODEL_PATH, *UNEVEN_RUN, "--image", tmp_path / "one.png"))
    options = ("--dims", "3x2x2", "--image", tmp_path / "many.png")
    parse_checksum(runner.run_mpiexec("-n", 12, "--virtual-nodes", 3, MODEL_PATH, *UNEVEN_RUN, *options))
    image = (tmp_path / "one.png").read_bytes()
    assert image.startswith(b"\x89PNG") and struct.unpack(">II", image[16:24]) == (1024, 512)
    assert len(image) > 4000, "a blank image compresses to less"
    assert (tmp_path / "many.png").read_bytes() == image


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (("--grid", "8x8"), "--grid '8x8' is not XxYxZ"),
        (("--grid", "8x0x8"), "--grid '8x0x8' is not XxYxZ"),
        (("--grid", "8x8x8x8"), "--grid '8x8x8x8' is not XxYxZ"),
        (("--grid", "2x2x2"), "--grid 2x2x2 cannot be split into nonempty blocks for 3 ranks"),
        (("--grid", "1000000x1000000x1000000"), "more than 2^48 cells"),
        (("--grid", "1000000x1000000x1"), "use more ranks"),
        (("--dims", "2x2x1"), "--dims 2x2x1 has 4 blocks, but the job has 3 ranks"),
        (("--dims", "1x1x3", "--grid", "8x8x2"), "--dims 1x1x3 has more blocks than --grid 8x8x2"),
        (("--steps", "-1"), "--steps '-1' is not an integer from 0"),
        (("--fields", "0"), "--fields '0' is not an integer from 1"),
        (("--checkpoint-interval", "1.5"), "--checkpoint-interval '1.5' is not an integer"),
        (("--image", "/dev/null/map.png"), "cannot write --image '/dev/null/map.png'"),
        (("--image", "--timeline"), "--image needs a value"),
        (("--image=", "--timeline"), "--image has an empty value"),
        (("--image", ""), "--image has an empty value"),
        (("--dims", ""), "--dims has an empty value"),
        (("--checkpoint-interval", "--steps", 1), "--checkpoint-interval needs a value"),
        (("--depth",), "--depth"),
    ],
)
def test_bad_option_is_reported_once(runner, tmp_path, options, expected_text):
    result = runner.run_mpiexec("-n", 3, MODEL_PATH, *options, cwd=tmp_path)
    assert result.exit_status == 2 and result.stdout == ""
    assert result.stderr.count(expected_text) == 1, result.stderr


@pytest.mark.parametrize("fault", OUTPUT_FAULTS + ERROR_FAULTS)
def test_lost_output_is_an_error(runner, tmp_path, fault):
    assert_reported_fault(runner, tmp_path, fault, MODEL_PATH, *UNEVEN_RUN)


def test_forecast_with_lost_output_keeps_its_checkpoints(runner, tmp_path):
    options = ("-n", 2, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "checkpoints")
    model = (MODEL_PATH, *UNEVEN_RUN, "--checkpoint-interval", 10)
    assert_reported_fault(runner, tmp_path, ERROR_FAULTS[0], get_tool_path("mpiexec"), *options, *model)
    result = runner.run_mpiexec(*options, "--resume", *model)
    assert "restored the checkpoint of step 30" in result.stderr
    assert parse_checksum(result) == compute_reference_checksum(runner, *UNEVEN_RUN)


def test_image_on_a_full_disk_is_an_error_and_removes_nothing(runner, tmp_path):
    (tmp_path / "map.png").symlink_to("/dev/full")
    result = runner.run_mpiexec("-n", 2, MODEL_PATH, *UNEVEN_RUN, "--image", "map.png", cwd=tmp_path)
    assert (result.exit_status, result.stdout.count("checksum=")) == (1, 1)
    assert "cannot write --image 'map.png': No space left on device" in result.stderr
    assert (tmp_path / "map.png").is_symlink()
