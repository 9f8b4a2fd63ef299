"""The documented limits of the message path (P7), and wait reports of ranks that are short of resources (P5)."""

import json
import subprocess

import pytest

from support.paths import get_program_path, get_tool_path, is_sanitized_build
from support.waiting import wait_until

KIB = 1024
MIB = 1024 * KIB
COUNT_LIMIT = 1 << 20
PAIR_CYCLE = "deadlock: rank 0 -> rank 1 -> rank 0"
ROUTES = {
    "self": ("-n", 1),
    "node": ("-n", 2),
    "agents": ("-n", 2, "--virtual-nodes", 2, "--network", "agent"),
    "direct": ("-n", 2, "--virtual-nodes", 2, "--network", "direct"),
}
MIXED_RING = ("-n", 5, "--virtual-nodes", 3)

each_route = pytest.mark.parametrize("placement", ROUTES.values(), ids=ROUTES)
exhausts_resources = pytest.mark.skipif(is_sanitized_build(), reason="sanitizers need descriptors and address space")


def run_scenario(runner, placement, *arguments):
    return runner.run_mpiexec(*placement, get_program_path("message_limits"), *arguments, timeout_s=300)


def check_completed(result):
    assert (result.exit_status, result.stderr) == (0, "")
    assert "completed=" in result.stdout


def check_deadlock(result, expected_text):
    assert result.exit_status != 0
    assert expected_text in result.stderr


@each_route
@pytest.mark.parametrize(
    ("message_count", "byte_counts"),
    [(30_000, [8]), (64 * KIB, [KIB]), (32 * KIB, [0, 1, 17, 174, 8000, 0, 8, 8184]), (1024, [64 * KIB])],
)
def test_many_sends_then_receives_complete(runner, placement, message_count, byte_counts):
    check_completed(run_scenario(runner, placement, "ring", message_count, *byte_counts))


@pytest.mark.parametrize("scenario", ["ring", "polled_ring", "threaded_ring"])
def test_program_without_mpiexec_buffers_many_sends_to_itself(runner, scenario):
    check_completed(runner.run_command(get_program_path("message_limits"), scenario, 64 * KIB, KIB))


@pytest.mark.parametrize("scenario", ["two_rings", "nonblocking_ring"])
@pytest.mark.usefixtures("each_network")
def test_deferred_messages_stay_in_order(runner, scenario):
    check_completed(run_scenario(runner, MIXED_RING, scenario, 40_000, 8, 1000, 0))


@each_route
def test_receives_in_reverse_order_overtake_deferred_messages(runner, placement):
    check_completed(run_scenario(runner, placement, "reversed_ring", 40_000, 8))


def test_receivers_stay_within_their_memory_at_both_limits(runner, tmp_path):
    report_path = tmp_path / "report.json"
    result = run_scenario(runner, ("-n", 2, "--report-json", report_path), "ring", COUNT_LIMIT, 64)
    assert result.exit_status == 0, result.stderr
    assert json.loads(report_path.read_text())["peak_unexpected"]["bytes"] <= 8 * MIB


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("ring", 70 * KIB, KIB), "rank 0 cannot add 1024 bytes to 67108864 bytes within the send buffer limit"),
        (("ring", COUNT_LIMIT + 30_000, 8), "rank 0 is at the send buffer limit (1048576 messages per rank)"),
    ],
)
def test_deadlock_names_the_limit_that_was_reached(runner, arguments, expected_text):
    check_deadlock(run_scenario(runner, ROUTES["node"], *arguments), expected_text)


def test_finalize_reports_deferred_messages(runner):
    result = run_scenario(runner, ROUTES["agents"], "unreceived", 40_000, 8)
    assert result.exit_status == 0, result.stderr
    assert "39980 more unreceived messages with destination 1" in result.stderr


@pytest.mark.parametrize("scenario", ["polled_ring", "threaded_ring", "late_thread"])
def test_many_sends_complete_where_no_verdict_is_possible(runner, scenario):
    result = run_scenario(runner, ROUTES["node"], scenario, 40_000, 8)
    assert result.exit_status == 0, result.stderr


@each_route
def test_synchronous_sends_reach_their_limit(runner, placement):
    result = run_scenario(runner, placement, "open_sends", 5, 2 * MIB)
    check_completed(result)
    assert f"send_count={COUNT_LIMIT}\n" in result.stdout
    assert f"rank 0 has {COUNT_LIMIT} incomplete sends, which is the limit for one rank" in result.stdout


def test_received_sends_do_not_count_towards_the_limit(runner):
    check_completed(run_scenario(runner, ROUTES["self"], "freed_sends", COUNT_LIMIT + 1000))


@exhausts_resources
def test_rank_without_descriptors_survives_its_wait_reports(runner):
    arguments = (get_program_path("message_limits"), "long_wait_without_descriptors", 200)
    job = runner.start_mpiexec("-n", 2, *arguments, stdin=subprocess.PIPE)
    job.wait_for_output("reading input")

    def has_waiting_rank():
        return "0 bytes, on communicator #" in runner.run_command(get_tool_path("libra"), "status").stdout

    wait_until(has_waiting_rank, "the status of rank 1", 30)
    job.process.communicate(b"\n")
    check_completed(job.wait())


@exhausts_resources
@pytest.mark.parametrize(
    "scenario", ["deadlock_without_descriptors", "thread_level_deadlock_without_descriptors", "deadlock_without_memory"]
)
def test_ranks_without_resources_get_their_verdict(runner, scenario):
    check_deadlock(run_scenario(runner, ROUTES["agents"], scenario, 200), PAIR_CYCLE)


@exhausts_resources
@pytest.mark.large
def test_ranks_without_descriptors_receive_a_query_with_many_candidates(runner):
    result = run_scenario(runner, ("-n", 1100, "--virtual-nodes", 10), "deadlock_without_descriptors", 1)
    check_deadlock(result, "... (1100 ranks)")


def test_wait_for_any_of_many_operations_gets_its_verdict(runner):
    check_deadlock(run_scenario(runner, ROUTES["agents"], "deadlock", 10_000), PAIR_CYCLE)
