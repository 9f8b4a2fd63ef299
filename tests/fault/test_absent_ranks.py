"""Checkpoint calls beside I/O servers that only poll."""

import re

from support.paths import get_program_path

# That the list can be incomplete is a known issue, which tests/known_issues/test_absent_rank_list.py checks.
ABSENT_PATTERN = re.compile("; (ranks 2-3|rank [23]) did not make the checkpoint call that rank 0 waits for")


def test_only_ranks_that_never_make_the_call_are_an_error(runner, tmp_path):
    """The jobs mostly wait, so they run at once."""
    durations_s = {"restore": 600, "blocking": 600, "isave": 600, "late": 35, "idle": 25}
    jobs = {
        scenario: runner.start_mpiexec(
            *("-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / scenario),
            *(get_program_path("io_server"), scenario, duration_s),
        )
        for scenario, duration_s in durations_s.items()
    }
    for scenario in ("restore", "blocking", "isave"):
        result = jobs[scenario].wait()
        assert result.exit_status == 1 and "restarting" not in result.stderr, result
        errors = [line for line in result.stderr.splitlines() if line.startswith("mpiexec: deadlock")]
        assert errors and ABSENT_PATTERN.search(errors[0]) and "--checkpoint-mode image" in errors[0], result
    assert jobs["late"].wait().exit_status == 0
    result = jobs["idle"].wait()
    assert (result.exit_status, result.stderr) == (0, "")
