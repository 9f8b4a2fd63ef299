"""P5: a wait that the program can still end gets no deadlock error.

A correct program continues only after a report has shown that the detector examined its wait.
"""

import pytest

from support.openmp_cycle import start_openmp_cycle
from support.paths import get_program_path


def release_after_warning(job, release_path):
    job.wait_for_output("warning: suspected deadlock")
    release_path.touch()
    result = job.wait()
    assert result.exit_status == 0, result


@pytest.mark.parametrize(("scenario", "rank_count"), [("signal_handler", 1), ("wide_wait", 17)])
def test_a_generalized_request_gets_only_a_warning(runner, tmp_path, scenario, rank_count):
    job = runner.start_mpiexec("-n", rank_count, get_program_path("uncertain_waits"), scenario, tmp_path / "release")
    release_after_warning(job, tmp_path / "release")


@pytest.mark.parametrize("sender", ["worker", "worker_beside_target", "pthread"])
def test_a_thread_that_can_send_prevents_a_verdict(runner, tmp_path, sender):
    release_after_warning(start_openmp_cycle(runner, tmp_path / "release", sender), tmp_path / "release")


@pytest.mark.parametrize("waker", ["signal_handler", "child_process", "user_operation"])
def test_a_blocked_thread_that_can_be_woken_prevents_a_verdict(runner, tmp_path, waker):
    job = runner.start_mpiexec("-n", 2, get_program_path("blocked_thread"), waker, tmp_path / "release")
    release_after_warning(job, tmp_path / "release")


def test_a_blocked_thread_with_a_timeout_prevents_a_verdict(runner, tmp_path):
    job = runner.start_mpiexec("-n", 1, get_program_path("blocked_thread"), "timeout", tmp_path / "release")
    job.wait_for_output("warning: suspected deadlock")


def test_a_short_send_that_can_get_buffer_space_prevents_a_verdict_for_a_wait_for_any(runner, tmp_path):
    program = (get_program_path("uncertain_waits"), "short_send_after_long_send", tmp_path / "release")
    release_after_warning(runner.start_mpiexec("-n", 3, *program), tmp_path / "release")


def test_a_send_buffer_that_several_blocked_ranks_fill_gets_an_error(runner):
    result = runner.run_mpiexec("-n", 4, get_program_path("uncertain_waits"), "shared_send_buffer")
    assert result.exit_status == 1 and "send buffer limit" in result.stderr and "suspected" not in result.stderr, result


def test_a_generalized_request_hides_no_cycle_of_receives(runner):
    result = runner.run_mpiexec("-n", 2, get_program_path("uncertain_waits"), "cycle_beside_generalized")
    assert result.exit_status == 1 and "mpiexec: deadlock: rank 0 -> rank 1 -> rank 0" in result.stderr, result


def test_only_a_member_that_has_not_started_blocks_a_collective(runner, tmp_path):
    program = (get_program_path("uncertain_waits"), "started_and_missing_member", tmp_path / "release")
    job = runner.start_mpiexec("-n", 8, "--virtual-nodes", 4, *program)
    job.wait_for_output("deadlock: rank 5 -> rank 7 -> rank 5")
    (tmp_path / "release").touch()
    job.wait_for_output("sum 6", count=4)


def test_a_mismatch_in_the_shared_memory_stage_is_named(runner):
    result = runner.run_mpiexec("-n", 2, get_program_path("uncertain_waits"), "mismatch_in_stage")
    expected_text = "collective mismatch: MPI_Barrier() of rank 0 differs from nonblocking MPI_Alltoallv() of rank 1"
    assert result.exit_status == 1 and expected_text in result.stderr, result


def test_a_cycle_through_a_receive_beyond_the_listed_ones_gets_an_error(runner):
    result = runner.run_mpiexec("-n", 20, get_program_path("uncertain_waits"), "cycle_through_last_receive")
    assert result.exit_status == 1 and "mpiexec: deadlock: rank 0 -> rank 19 -> rank 0" in result.stderr, result
    assert "operations with 3 ranks beyond the first 16" in result.stderr, result
