"""The error for a checkpoint call that some ranks never make."""

from support.known_issues import mark_timing_dependent_bug
from support.paths import get_program_path


@mark_timing_dependent_bug("the error lists only the ranks that the deadlock detector has seen waiting")
def test_every_rank_that_never_makes_the_call_is_named(runner, tmp_path):
    options = "-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "checkpoints"
    result = runner.run_mpiexec(*options, get_program_path("io_server"), "restore", 600)
    assert "ranks 2-3 did not make the checkpoint call that rank 0 waits for" in result.stderr
