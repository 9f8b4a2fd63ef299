"""MPI-IO in whole jobs: file system errors, MPI_Finalize, failures, deadlocks and checkpoint saves."""

import re
from array import array

import pytest

from support.paths import get_program_path

PLACEMENT = ("-n", 4, "--virtual-nodes", 2)
QUOTA_CLASS = 44
NO_SPACE_CLASS = 41
FAILURE_CLASS = 58


def run_scenario(runner, scenario, path, *options):
    command = (get_program_path("file_scenarios"), scenario, path)
    return runner.run_mpiexec(*PLACEMENT, *options, *command, cwd=runner.output_directory)


def list_classes(result, name):
    return [int(text) for text in re.findall(rf"rank \d {name} class=(\d+)", result.stdout)]


def has_sequence(path, count):
    return path.read_bytes() == array("i", range(count)).tobytes()


@pytest.mark.parametrize(
    ("file_system", "requests"),
    [
        ("ext4", "direct_count=0 sync_count=1"),
        ("nfs", "direct_count=1 sync_count=2"),
        ("lustre", "direct_count=0 sync_count=2"),
    ],
)
def test_data_is_intact_without_locks_and_with_short_writes(runner, tmp_path, file_system, requests):
    result = runner.run_mpiexec(*PLACEMENT, get_program_path("file_system_faults"), tmp_path / "f", file_system, "none")
    assert result.stdout == 4 * f"write=0 sync=0 close=0 {requests}\n", result.stderr
    assert has_sequence(tmp_path / "f", 400_000)


@pytest.mark.parametrize(
    ("fault", "failed_calls"),
    [("pwrite", ["write"]), ("fsync", ["sync", "close"]), ("writeback", ["close"]), ("close", ["close"])],
)
def test_error_of_one_rank_reaches_all(runner, tmp_path, fault, failed_calls):
    result = runner.run_mpiexec(*PLACEMENT, get_program_path("file_system_faults"), tmp_path / "f", "ext4", fault)
    expected = " ".join(f"{name}={QUOTA_CLASS * (name in failed_calls)}" for name in ("write", "sync", "close"))
    assert result.stdout.count(expected) == 4, result.stdout + result.stderr


@pytest.mark.parametrize("scenario", ["finalize_callback", "unclosed_file"])
def test_finalize_completes_the_file(runner, tmp_path, scenario):
    result = run_scenario(runner, scenario, tmp_path / "f")
    assert (result.exit_status, result.stderr) == (0, "")
    assert list_classes(result, r"\w+") == [0] * (12 if scenario == "finalize_callback" else 4)
    assert has_sequence(tmp_path / "f", 800_000)


def test_finalize_returns_an_unreported_write_error(runner):
    assert list_classes(run_scenario(runner, "unclosed_file", "/dev/full"), "finalize") == [NO_SPACE_CLASS] * 4


def test_deadlock_report_names_the_call_and_the_file(runner, tmp_path):
    result = run_scenario(runner, "deadlock", tmp_path / "f")
    assert result.exit_status != 0
    assert "deadlock" in result.stderr and "MPI_Recv" in result.stderr
    assert re.search(rf"MPI_File_write_all.*file '{tmp_path}/f'", result.stderr), result.stderr


@pytest.mark.parametrize("scenario", ["failure_in_collective", "failure_in_shared"])
def test_blocked_call_gets_the_failure(runner, tmp_path, scenario):
    result = run_scenario(runner, scenario, tmp_path / "f")
    assert len(re.findall(rf"blocked class={FAILURE_CLASS} .*rank 0 failed", result.stdout)) == 3, result.stdout
    assert list_classes(result, "independent") == [0] * 3
    assert list_classes(result, "close") == [FAILURE_CLASS] * 3


def test_save_completes_pending_writes(runner, tmp_path):
    result = run_scenario(runner, "pending_save", tmp_path / "f", "--checkpoint-dir", tmp_path / "checkpoints")
    assert result.exit_status == 0, result.stderr
    assert result.stdout.count("closed after step 1") == 4
    assert has_sequence(tmp_path / "f", 800_000)


def test_save_fails_after_an_unreported_write_error(runner, tmp_path):
    result = run_scenario(runner, "pending_save", "/dev/full", "--checkpoint-dir", tmp_path)
    assert len(re.findall(r"save class=[1-9].*cannot write .* '/dev/full'", result.stdout)) == 4, result.stdout
