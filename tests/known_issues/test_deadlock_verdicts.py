"""Open bugs of deadlock detection."""

import contextlib

import pytest

from support.known_issues import mark_timing_dependent_bug
from support.paths import get_program_path


@pytest.mark.large  # It needs an idle machine, since the length of the work decides.
@mark_timing_dependent_bug("short work between two tests counts as polling")
def test_short_work_between_tests_gets_no_warning(runner):
    job = runner.start_mpiexec("-n", 1, get_program_path("uncertain_waits"), "short_work_between_tests")
    with contextlib.suppress(AssertionError):  # The correct result is that the timeout expires.
        job.wait_for_output("suspected deadlock", timeout_s=120)
    assert "suspected deadlock" not in job.read_stderr()
