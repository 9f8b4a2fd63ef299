"""No member accepts data from a different collective call, and the mismatch is an error by MPI_Finalize."""

import json

import pytest

from support.paths import get_program_path

RANK_COUNT = 11
LONG_COUNT = 100_000

# After this many calls, blocking collectives use the shared-memory stage inside a node.
WARM_UP_COUNT = 10

pytestmark = pytest.mark.parametrize("node_count", [1, 3])


def run_program(runner, node_count, *arguments):
    """Returns the outcomes in rank order."""
    program = get_program_path("collective_mismatch")
    result = runner.run_mpiexec("-n", RANK_COUNT, "--virtual-nodes", node_count, program, *arguments)
    outcomes = sorted((json.loads(line) for line in result.stdout.splitlines()), key=lambda outcome: outcome["rank"])
    assert len(outcomes) == RANK_COUNT, result.stderr
    return outcomes


def run_mismatch(runner, node_count, difference, count, barrier_count=0):
    """Also checks what holds for every mismatch."""
    outcomes = run_program(runner, node_count, difference, count, barrier_count)
    assert [outcome["foreign_count"] for outcome in outcomes] == [0] * RANK_COUNT
    assert all(outcome["finalize_mismatch"] for outcome in outcomes), outcomes
    return outcomes


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT - 2, WARM_UP_COUNT], ids=["messages", "setup", "shared"])
@pytest.mark.parametrize("count", [1, LONG_COUNT])
@pytest.mark.parametrize("difference", ["count", "op", "datatype"])
def test_allreduce_fails_on_every_rank(runner, node_count, difference, count, barrier_count):
    outcomes = run_mismatch(runner, node_count, difference, count, barrier_count)
    assert all(outcome["call_mismatch"] for outcome in outcomes), outcomes
    assert f"MPI_Allreduce(byte_count={4 * count}, op=MPI_MAX, datatype=MPI_INT) of rank 0" in outcomes[0]["text"]


def test_calls_of_different_kinds_fail_on_every_rank(runner, node_count):
    assert all(outcome["call_mismatch"] for outcome in run_mismatch(runner, node_count, "kind", 1))


def test_nonblocking_call_does_not_match_a_blocking_one(runner, node_count):
    outcomes = run_mismatch(runner, node_count, "blocking", 1)
    assert all(outcome["call_mismatch"] for outcome in outcomes), outcomes
    assert "nonblocking MPI_Allreduce(" in outcomes[-1]["text"]


def test_duplication_rejects_a_broadcast_of_the_size_of_a_context(runner, node_count):
    outcome = run_mismatch(runner, node_count, "construction", 2)[-1]
    assert outcome["call_mismatch"] and "communicator construction" in outcome["text"], outcome


@pytest.mark.parametrize(("count", "barrier_count"), [(1, 0), (LONG_COUNT, 0), (LONG_COUNT, WARM_UP_COUNT)])
def test_broadcast_of_another_size_fails_on_every_receiver(runner, node_count, count, barrier_count):
    outcomes = run_mismatch(runner, node_count, "broadcast_count", count, barrier_count)
    assert all(outcome["call_mismatch"] for outcome in outcomes[:-1]), outcomes


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT])
@pytest.mark.parametrize("count", [2, LONG_COUNT])
@pytest.mark.parametrize(("difference", "receiver"), [("gatherv", 0), ("scatterv", RANK_COUNT - 1), ("alltoallv", 0)])
def test_block_of_another_size_fails_on_its_receiver(runner, node_count, difference, receiver, count, barrier_count):
    assert run_mismatch(runner, node_count, difference, count, barrier_count)[receiver]["call_mismatch"]


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT])
@pytest.mark.parametrize("difference", ["extra_call", "unexpected_block", "unexpected_neighbor_block"])
def test_mismatch_that_no_receive_meets_fails_finalize(runner, node_count, difference, barrier_count):
    outcomes = run_mismatch(runner, node_count, difference, 1, barrier_count)
    assert not any(outcome["call_mismatch"] for outcome in outcomes)


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT])
def test_two_concurrent_roots_fail_in_the_call_on_one_node_and_otherwise_in_finalize(runner, node_count, barrier_count):
    failures = [outcome["call_mismatch"] for outcome in run_mismatch(runner, node_count, "root", 1, barrier_count)]
    expected = [not failures[-1]] * (RANK_COUNT - 1) + failures[-1:] if node_count == 1 else [False] * RANK_COUNT
    assert failures == expected


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT])
@pytest.mark.parametrize("form", ["blocking", "nonblocking", "persistent"])
def test_only_the_first_root_of_a_node_succeeds_and_it_waits_for_no_member(runner, node_count, form, barrier_count):
    program = (get_program_path("unchecked_mismatch"), form, barrier_count, 100)
    result = runner.run_mpiexec("-n", 3, "--virtual-nodes", node_count, *program)
    assert "result 2" in result.stdout and result.stdout.count("result") == node_count, result
    assert result.stdout.count("has already started it as the root") == 3 - node_count, result
    assert result.stdout.count("MPI_Finalize: collective mismatch") == 3, result


@pytest.mark.parametrize("count", [2, LONG_COUNT])
def test_calls_match_again_after_a_mismatch_in_the_shared_stage(runner, node_count, count):
    if node_count > 1:
        pytest.skip("a broadcast across nodes uses messages")
    outcomes = run_mismatch(runner, node_count, "recovery", count, WARM_UP_COUNT)
    assert all(outcome["call_mismatch"] for outcome in outcomes[:-1]), outcomes


@pytest.mark.parametrize("difference", ["missing_call", "kind"])
def test_rank_that_never_reaches_the_shared_stage_is_a_deadlock(runner, node_count, difference):
    outcomes = run_program(runner, node_count, difference, 1, WARM_UP_COUNT)
    assert all("deadlock: rank" in outcome["text"] or outcome["call_mismatch"] for outcome in outcomes), outcomes
    assert f"rank {RANK_COUNT - 1}" in outcomes[-1]["text"]
    assert not any(outcome["foreign_count"] for outcome in outcomes)


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT - 2, WARM_UP_COUNT], ids=["messages", "setup", "shared"])
@pytest.mark.parametrize("difference", ["empty", "polled_empty", "empty_root"])
def test_call_without_data_fails_the_ranks_that_wait_for_it(runner, node_count, difference, barrier_count):
    # With these counts both calls use the slots, or neither does.
    outcomes = run_mismatch(runner, node_count, difference, 1000 if node_count == 1 else 1, barrier_count)
    assert all(outcome["call_mismatch"] for outcome in outcomes[:-1]), outcomes


@pytest.mark.parametrize("barrier_count", [0, WARM_UP_COUNT])
def test_root_whose_receivers_expect_no_data_fails_finalize(runner, node_count, barrier_count):
    run_mismatch(runner, node_count, "empty_receivers", 1, barrier_count)


def test_short_allreduce_against_an_empty_one_is_an_error(runner, node_count):
    """With more ranks than cores, only the call with data uses the slots."""
    outcomes = run_program(runner, node_count, "empty", 1, WARM_UP_COUNT)
    assert all("deadlock: rank" in outcome["text"] or outcome["call_mismatch"] for outcome in outcomes[:-1]), outcomes
