"""P5: deadlocks that a busy rank or a request without a peer must not hide."""

import sys

import pytest

from support.namespaces import find_namespace_error
from support.openmp_cycle import start_openmp_cycle
from support.paths import get_program_path, get_tool_path
from support.waiting import wait_until

PAIR_CYCLE = "deadlock: rank 0 -> rank 1 -> rank 0"
COLLECTIVES = ["allgatherv", "alltoallv", "gatherv", "scatterv", "reduce_scatter", "scan", "exscan"]
COLLECTIVES += ["inter_barrier", "inter_allreduce", "inter_allgather", "inter_bcast"]


def start_scenario(runner, scenario, rank_count=2, node_count=1, warmup_count=0):
    placement = ("-n", rank_count, "--virtual-nodes", node_count)
    return runner.start_mpiexec(*placement, get_program_path("hidden_deadlocks"), scenario, warmup_count)


def check_verdict(job, expected_text):
    result = job.wait()
    assert result.exit_status == 1 and expected_text in result.stderr and "suspected" not in result.stderr, result


@pytest.mark.parametrize("warmup_count", [0, 10], ids=["messages", "shared_memory"])
@pytest.mark.parametrize("scenario", ["busy_member", "busy_member_in_finalize"])
def test_a_busy_member_hides_no_deadlock_in_a_collective(runner, scenario, warmup_count):
    check_verdict(start_scenario(runner, scenario, 4, 2, warmup_count), "deadlock: rank 1 -> rank 3 -> rank 1")


@pytest.mark.parametrize("collective", COLLECTIVES)
def test_busy_members_hide_no_deadlock_in_other_collectives(runner, monkeypatch, collective):
    monkeypatch.setenv("COLLECTIVE", collective)
    check_verdict(start_scenario(runner, "busy_members", 4, 2), "deadlock: rank 1 -> rank 3 -> rank 1")


@pytest.mark.parametrize("collective", ["gatherv", "scan", "inter_allreduce", "inter_bcast"])
def test_late_members_are_no_deadlock(runner, monkeypatch, collective):
    monkeypatch.setenv("COLLECTIVE", collective)
    result = start_scenario(runner, "late_members", 4, 2).wait()
    assert result.exit_status == 0 and "deadlock" not in result.stderr, result


@pytest.mark.parametrize("execution_count", [0, 2])
def test_busy_members_hide_no_deadlock_in_a_persistent_collective(runner, monkeypatch, execution_count):
    monkeypatch.setenv("EXECUTION_COUNT", str(execution_count))
    check_verdict(start_scenario(runner, "persistent_busy_members", 4, 2), "deadlock: rank 1 -> rank 3 -> rank 1")


@pytest.mark.parametrize("frees_request", [False, True])
def test_persistent_collectives_in_different_orders_and_executions_are_no_deadlock(runner, monkeypatch, frees_request):
    if frees_request:
        monkeypatch.setenv("FREE_REQUEST", "1")
    result = start_scenario(runner, "persistent_late_members", 4, 2).wait()
    assert (result.exit_status, result.stdout, result.stderr) == (0, "", "")


def test_unequal_execution_counts_of_a_persistent_collective_fail_finalize(runner):
    result = start_scenario(runner, "unequal_executions", 3).wait()
    assert result.stdout.count("made calls of MPI_Bcast that differ") == 3, result


@pytest.mark.parametrize("reason", ["not_created", "freed", "no_union"])
def test_a_member_without_the_communicator_hides_no_deadlock(runner, monkeypatch, reason):
    monkeypatch.setenv("MISSING_REASON", reason)
    check_verdict(start_scenario(runner, "missing_communicator", 4, 2), "deadlock: rank 1 -> rank 3 -> rank 1")


@pytest.mark.parametrize("freed_count", [0, 1000])
def test_a_root_that_has_freed_the_communicator_is_no_deadlock(runner, monkeypatch, freed_count):
    monkeypatch.setenv("FREED_COUNT", str(freed_count))
    result = start_scenario(runner, "freed_by_root", 4, 2).wait()
    assert (result.exit_status, result.stdout, result.stderr) == (0, "", "")


def test_a_pending_barrier_hides_no_deadlock_in_the_shared_memory_stage(runner):
    check_verdict(start_scenario(runner, "pending_barrier", 3, warmup_count=10), PAIR_CYCLE)


def test_a_request_that_only_its_rank_can_complete_is_a_deadlock(runner):
    check_verdict(start_scenario(runner, "missing_partition"), "deadlock: rank 0 -> rank 0")


def test_a_generalized_request_that_nothing_completes_gets_an_error(runner):
    check_verdict(start_scenario(runner, "generalized"), "deadlock: rank 0 -> rank 0")


def test_a_cycle_beside_idle_openmp_workers_gets_an_error(runner, tmp_path):
    check_verdict(start_openmp_cycle(runner, tmp_path / "release", "none"), PAIR_CYCLE)


def test_a_thread_that_nothing_can_wake_hides_no_deadlock_without_mpiexec(runner, tmp_path):
    result = runner.run_command(get_program_path("blocked_thread"), "none", tmp_path / "release")
    assert result.exit_status != 0 and "deadlock: rank 0 -> rank 0" in result.stderr, result


def test_a_message_for_a_busy_rank_hides_no_full_send_buffer(runner):
    check_verdict(start_scenario(runner, "staged_for_busy_rank", 3), "send buffer limit")


@pytest.mark.parametrize("scenario", ["started_member", "generalized_with_thread"])
def test_a_correct_program_gets_no_report(runner, scenario):
    result = start_scenario(runner, scenario, 4, 2).wait()
    assert (result.exit_status, result.stdout, result.stderr) == (0, "", "")


@pytest.mark.parametrize(("scenario", "prefix"), [("null_wait", "suspected"), ("computing_tests", "possible")])
def test_a_cycle_of_test_loops_is_reported(runner, scenario, prefix):
    job = start_scenario(runner, scenario)
    wait_until(lambda: f"{prefix} {PAIR_CYCLE}" in job.read_stderr(), "the report of the cycle", 60)


@pytest.mark.parametrize("node_count", [1, 2])
def test_an_ignored_deadlock_fails_finalize_and_the_job(runner, node_count):
    result = start_scenario(runner, "ignored_error", 2, node_count).wait()
    assert (result.exit_status, result.stdout.count(PAIR_CYCLE)) == (1, 2), result


def test_the_error_of_many_requests_costs_few_exceptions(runner):
    result = runner.run_command(get_program_path("failed_waitall"))
    failed_count, exception_count = map(int, result.stdout.split())
    assert failed_count == 1000 and 0 < exception_count < 100


OTHER_VERSION_SERVER = """
import socket, subprocess, sys
with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as server:
    server.bind("\\0libra-status/0/0123456789abcdef/1")
    server.listen()
    client = subprocess.Popen([sys.argv[1], "status"])
    with server.accept()[0] as connection:
        connection.send(bytes([2, 0, 1, 0, 0, 0]) + b"x")  # a header of two bytes, and a text of one
    client.wait()
"""


def test_status_names_a_job_of_another_version(runner):
    if error := find_namespace_error():
        pytest.skip(error)
    result = runner.run_command("unshare", "-Urn", sys.executable, "-c", OTHER_VERSION_SERVER, get_tool_path("libra"))
    assert "job 0123456789abcdef: it runs another version of Libra" in result.stdout, result
