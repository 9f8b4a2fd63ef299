"""Open bugs of what an agent learns from ranks that end."""

from support.known_issues import mark_timing_dependent_bug
from support.supervised import SUPERVISED


@mark_timing_dependent_bug("a later exit looks like the reaction to the first one")
def test_simultaneous_exits_without_finalize_are_all_named(runner):
    stderr = runner.run_mpiexec("-n", 2, "sh", "-c", f"exec {SUPERVISED} exit $LIBRA_RANK").stderr
    assert "ranks 0-1 failed" in stderr or ("rank 0 failed" in stderr and "rank 1 failed" in stderr)
