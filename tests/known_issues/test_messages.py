"""Open bugs of the message path."""

import os

import pytest

from support.fabric import needs_libfabric
from support.known_issues import mark_timing_dependent_bug, require_setup
from support.paths import get_program_path, is_sanitized_build
from support.toolchain import run_checked
from support.waiting import wait_until


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("later broadcasts overwrite the claim of the first root")
def test_a_second_root_fails_after_many_other_broadcasts(runner):
    """What remains of messages/known_k18_mismatched_collective_succeeds"""
    result = runner.run_mpiexec("-n", 2, get_program_path("unchecked_mismatch"), "blocking", 0, 1 << 17, timeout_s=300)
    assert result.stdout.count("result") <= 1


@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers report the crash")
@mark_timing_dependent_bug("the progress thread polls during the exit handlers that were registered after its own")
def test_exit_in_a_thread_without_mpi_calls_may_free_the_buffer_of_a_send(runner, tmp_path):
    """progress_thread_crashes_exiting_rank, for a handler that is registered after the send"""
    arguments = (get_program_path("progress_thread"), "exit_in_other_thread", tmp_path / "flag")
    assert runner.run_mpiexec("-n", 2, *arguments, timeout_s=120).exit_status == 5


@mark_open_bug("only the receiver can cancel a send from another node")
def test_wait_for_a_cancelled_send_to_another_node_is_local(runner, tmp_path):
    """messages/cancelled_send_wait_depends_on_receiver, for the sends that cannot be staged"""
    arguments = (get_program_path("message_progress"), "cancelled_synchronous_send", tmp_path / "tested")
    result = runner.run_mpiexec("-n", 2, "--virtual-nodes", 2, *arguments)
    assert int(result.stdout) == 1


@mark_open_bug("the broadcast of MPI_Comm_create_group has no sequence number and names only its current hop")
def test_a_busy_member_hides_no_deadlock_in_a_group_construction(runner):
    """What remains of missing_communicator_hides_deadlock_behind_busy_member"""
    job = runner.start_mpiexec("-n", 10, get_program_path("hidden_deadlocks"), "blocked_group_leader")
    wait_until(lambda: "deadlock: rank 0 -> rank 9 -> rank 0" in job.read_stderr(), "the deadlock error", 15)


@needs_libfabric
@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers report the crash")
@mark_timing_dependent_bug("the tcp provider of libfabric 1.17 does not check its own headers")
def test_a_corrupted_header_of_the_provider_costs_only_time(runner):
    options = ("-n", 2, "--virtual-nodes", 2, "--network", "direct", "--fabric", "tcp")
    result = runner.run_mpiexec(*options, get_program_path("direct_links"), "stream", "provider_corruption")
    if "wrong message" in result.stderr:
        pytest.fail(result.stderr)
    assert result.exit_status == 0


@needs_libfabric
@pytest.mark.skipif(is_sanitized_build(), reason="the sanitizer must be the first library")
@mark_open_bug("MPI_Init waits for the provider without checking for a failure")
def test_a_rank_that_opens_the_provider_gets_the_error_of_a_peer(runner, tmp_path):
    source_path, library_path = tmp_path / "library.c", tmp_path / "library.so"
    source_path.write_text("#include <unistd.h>\nint accept() { sleep(30); return -1; }\n")
    with require_setup():
        run_checked(runner, "cc", "-shared", "-fPIC", "-o", library_path, source_path)
    options = ("-n", 2, "--virtual-nodes", 2, "--network", "direct", "--fabric", "tcp", "--grace-period", 2)
    program = (get_program_path("slow_exit"), "abort_before_init", min(os.sched_getaffinity(0)))
    result = runner.run_mpiexec(*options, "-x", f"LD_PRELOAD={library_path}", *program, cwd=tmp_path)
    assert "error on 0" in result.stdout
