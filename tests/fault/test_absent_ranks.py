"""Checkpoint calls beside I/O servers that only poll."""

from support.paths import get_program_path

ABSENT_TEXT = "ranks 2-3 did not make the checkpoint call that rank 0 waits for"


def test_only_ranks_that_never_make_the_call_are_an_error(runner, tmp_path):
    """The jobs mostly wait, so they run at once."""
    durations_s = {"restore": 600, "computing": 600, "blocking": 600, "isave": 600, "late": 35, "idle": 25}
    jobs = {
        scenario: runner.start_mpiexec(
            *("-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / scenario),
            *(get_program_path("io_server"), scenario, duration_s),
        )
        for scenario, duration_s in durations_s.items()
    }
    for scenario in ("restore", "computing", "blocking", "isave"):
        result = jobs[scenario].wait()
        assert result.exit_status == 1 and "restarting" not in result.stderr, result
        errors = [line for line in result.stderr.splitlines() if line.startswith("mpiexec: deadlock")]
        assert errors and ABSENT_TEXT in errors[0] and "--checkpoint-mode image" in errors[0], result
    assert jobs["late"].wait().exit_status == 0
    result = jobs["idle"].wait()
    assert (result.exit_status, result.stderr) == (0, "")
