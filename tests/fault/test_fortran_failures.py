"""Failures (P4) and deadlocks (P5) as a Fortran program sees them."""

import re

import pytest

from support.paths import get_program_path
from support.toolchain import requires_fortran

pytestmark = requires_fortran

BLOCKED_CALLS = [
    "intercomm_receive",
    "intercomm_allreduce",
    "intercomm_merge",
    "graph_create",
    "neighbor_alltoall",
    "persistent_allreduce",
    "partitioned_receive",
    "exact_sum",
]


def run_scenario(runner, node_count, *arguments):
    return runner.run_mpiexec("-n", 2, "--virtual-nodes", node_count, get_program_path("fortran_failures"), *arguments)


@pytest.mark.parametrize("node_count", [1, 2])
def test_deadlock_names_the_calls(runner, node_count):
    result = run_scenario(runner, node_count, "deadlock")
    assert result.stdout.count("is_deadlock=T text=deadlock: rank 0 -> rank 1 -> rank 0") == 2
    assert "rank 0 in MPI_Wait: receive from rank 1, tag 7, 12 bytes" in result.stderr
    assert "rank 1 in MPI_Recv: receive from rank 0, tag 8, 12 bytes" in result.stderr


def test_crash_names_the_rank(runner):
    result = run_scenario(runner, 2, "crash")
    assert result.exit_status != 0
    assert re.search(r"rank=0 is_deadlock=F text=rank 1 failed: killed by signal 9 .* failed_ranks=1\n", result.stdout)


@pytest.mark.parametrize(
    ("fault", "expected"),
    [("crash", "rank 1 failed: killed by signal 9"), ("deadlock", "deadlock: rank 0 -> rank 1 -> rank 0")],
)
def test_each_kind_of_blocked_call_gets_the_error(runner, fault, expected):
    program = get_program_path("blocked_calls")
    jobs = {name: runner.start_mpiexec("-n", 2, "--virtual-nodes", 2, program, fault, name) for name in BLOCKED_CALLS}
    texts = {name: job.wait().stdout[: len(expected)] for name, job in jobs.items()}
    assert texts == dict.fromkeys(BLOCKED_CALLS, expected)


@pytest.mark.parametrize("scenario", ["abort", "abort_in_print"])
def test_abort_flushes_open_units(runner, tmp_path, scenario):
    assert run_scenario(runner, 1, scenario, tmp_path / "log").exit_status == 3
    assert (tmp_path / "log").read_text() == "the reason for the abort\n"
