"""Open bugs of deadlock detection."""

import contextlib

import pytest

from support.blocked_connections import start_jobs_without_new_connections
from support.known_issues import require_setup
from support.namespaces import find_namespace_error
from support.paths import get_program_path


@pytest.mark.large  # It needs an idle machine, since the length of the work decides.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="short work between two tests counts as polling")
def test_short_work_between_tests_gets_no_warning(runner):
    """K52"""
    job = runner.start_mpiexec("-n", 1, get_program_path("uncertain_waits"), "short_work_between_tests")
    with contextlib.suppress(AssertionError):  # The correct result is that the timeout expires.
        job.wait_for_output("suspected deadlock", timeout_s=120)
    assert "suspected deadlock" not in job.read_stderr()


@pytest.mark.large  # The expected failure is a timeout.
@pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the deadlock detector needs connections of its own")
def test_a_deadlock_is_reported_while_new_connections_are_blocked(runner, tmp_path, key_file):
    with require_setup():
        jobs = start_jobs_without_new_connections(runner, tmp_path, key_file, "deadlock")
    assert jobs[0].wait(timeout_s=60).exit_status != 0
