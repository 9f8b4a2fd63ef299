"""Open bugs of deadlock detection."""

import pytest

from support.paths import get_program_path
from support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a loop of tests may still send, so it has no verdict")
def test_a_cycle_of_test_loops_gets_an_error(runner):
    """known_k24_idle_openmp_threads_prevent_verdict (its mode `test`)"""
    job = runner.start_mpiexec("-n", 2, get_program_path("hidden_deadlocks"), "null_wait")
    wait_until(lambda: "deadlock" in job.read_stderr(), "the report of the cycle", 60)
    assert "suspected" not in job.read_stderr()
