"""Sends that advance without their sender, beside what else a program may do with its process."""

import pytest

from support.paths import get_program_path, is_sanitized_build

leaks_memory = pytest.mark.skipif(is_sanitized_build(), reason="longjmp leaks the text of the error")


def run_scenario(runner, tmp_path, scenario):
    return runner.run_mpiexec("-n", 2, get_program_path("progress_thread"), scenario, tmp_path / "flag", timeout_s=120)


@pytest.mark.parametrize(
    "scenario",
    ["completed_waits", "fork", "protected_pages", "fault_in_thread", pytest.param("longjmp", marks=leaks_memory)],
)
def test_messages_arrive(runner, tmp_path, scenario):
    result = run_scenario(runner, tmp_path, scenario)
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize("scenario", ["exit", "exit_with_late_handler"])
def test_exit_with_a_pending_send_keeps_its_status(runner, tmp_path, scenario):
    result = run_scenario(runner, tmp_path, scenario)
    assert result.exit_status == 5
    assert "exited with status 5" in result.stderr
