"""Sends and deadlock reports that unrelated traffic, computation or a lack of resources must not stop (P5, P7)."""

import os

import pytest

from support.paths import get_program_path, get_tool_path, is_sanitized_build
from support.waiting import wait_until

PAIR_CYCLE = "deadlock: rank 0 -> rank 1 -> rank 0"
ONE_NODE = ("-n", 2)
TWO_NODES = ("-n", 2, "--virtual-nodes", 2)


def run_scenario(runner, placement, *arguments):
    return runner.run_mpiexec(*placement, get_program_path("message_progress"), *arguments, timeout_s=120)


def check_completed(result):
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.usefixtures("each_network")
def test_open_sends_to_another_node_leave_buffer_space_for_an_exchange(runner):
    check_completed(run_scenario(runner, TWO_NODES, "exchange_beside_open_sends"))


def test_wait_for_a_cancelled_synchronous_send_is_local(runner, tmp_path):
    result = run_scenario(runner, ONE_NODE, "cancelled_synchronous_send", tmp_path / "tested")
    check_completed(result)
    assert int(result.stdout) == 1


def test_a_loop_of_cancelled_receives_gets_an_arrived_message(runner, tmp_path):
    check_completed(run_scenario(runner, ONE_NODE, "cancelled_receives", tmp_path / "sent"))


def test_safe_phase_completes_after_an_exchange_beyond_the_credit(runner):
    check_completed(run_scenario(runner, ONE_NODE, "safe_phase_after_buffering"))


def test_sends_without_credit_complete_in_a_loop_of_collectives(runner):
    check_completed(run_scenario(runner, ONE_NODE, "sends_in_collective_loop"))


def test_earlier_reports_leave_credit_for_a_later_sender(runner):
    check_completed(run_scenario(runner, ("-n", 16), "overtaking_after_reports"))


@pytest.mark.parametrize("placement", [ONE_NODE, TWO_NODES], ids=["one_node", "two_nodes"])
@pytest.mark.parametrize("prefix", ["send", "threaded_send", "synchronous_send", "deferred_sends"])
def test_messages_arrive_while_their_sender_stays_outside_mpi(runner, tmp_path, placement, prefix):
    check_completed(run_scenario(runner, placement, f"{prefix}_before_leaving", tmp_path / "received"))


def test_paused_sender_with_many_posted_receives_does_not_block_another(runner):
    placement = ("-n", 3, "--virtual-nodes", 3, "--failure-timeout", 30)
    assert run_scenario(runner, placement, "receive_beside_paused_sender").exit_status == 7


def test_arrivals_do_not_hide_a_deadlock_on_an_oversubscribed_host(runner):
    launcher = ("taskset", "-c", min(os.sched_getaffinity(0)), get_tool_path("mpiexec"), "-n", 5)
    program = (get_program_path("message_progress"), "blocking_deadlock_with_heartbeats")
    result = runner.run_command(*launcher, *program, timeout_s=60)
    assert result.exit_status != 0
    assert PAIR_CYCLE in result.stderr


def test_arrivals_do_not_hide_a_deadlock_in_a_loop_of_tests(runner):
    job = runner.start_mpiexec("-n", 3, get_program_path("message_progress"), "polling_deadlock_with_heartbeats")
    wait_until(lambda: f"warning: suspected {PAIR_CYCLE}" in job.read_stderr(), "the warning", 90)


@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers need address space")
def test_failed_allocation_for_an_arrival_fails_the_rank(runner):
    result = run_scenario(runner, ONE_NODE, "arrivals_without_memory")
    assert "later calls failed" in result.stdout
    assert result.exit_status != 0
    assert "rank 0" in result.stderr


@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers change the resident set")
def test_data_of_many_posted_receives_does_not_accumulate_in_the_agent(runner):
    arguments = (*TWO_NODES, "--network", "agent", get_program_path("receiver_memory"), "posted_incast")
    result = runner.run_mpiexec(*arguments, timeout_s=120)
    check_completed(result)
    growth_kib = int(result.stdout)
    # Of 256 MiB, 6 are cleared at a time, and 2 more for each 250 ms in which the sender gets no core.
    assert growth_kib <= 64 * 1024


@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers change the resident set")
@pytest.mark.parametrize("send_count", [530_000, 860_000])  # The second is just after a rehash.
def test_open_sends_with_distinct_tags_stay_within_the_memory_bound(runner, send_count):
    arguments = (*ONE_NODE, get_program_path("receiver_memory"), f"distinct_tags_{send_count}")
    result = runner.run_mpiexec(*arguments, timeout_s=300)
    check_completed(result)
    assert 1024 * int(result.stdout) <= (16 << 20) + 128 * send_count


@pytest.mark.skipif(is_sanitized_build(), reason="sanitizers change the resident set")
@pytest.mark.parametrize(("rank_count", "scenario"), [(2, "threaded_overtaking"), (6, "completed_sends")])
def test_completed_sends_stay_within_the_memory_bound(runner, rank_count, scenario):
    result = runner.run_mpiexec("-n", rank_count, get_program_path("receiver_memory"), scenario, timeout_s=300)
    check_completed(result)
    assert 1024 * int(result.stdout) <= 16 << 20


def test_truncation_of_a_freed_receive_is_reported(runner):
    result = run_scenario(runner, ("-n", 1), "truncated_freed_receive")
    assert "a request that rank 0 freed has failed: message truncated" in result.stderr


def test_unreceived_partitioned_message_is_reported_with_its_tag(runner):
    assert "destination 0, tag 77, 4 bytes" in run_scenario(runner, ("-n", 1), "unreceived_partitions").stderr
