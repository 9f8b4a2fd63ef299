"""The rollback for ranks that a foreign launcher has started."""

import pytest

from support.paths import get_program_path
from support.pmi_tasks import start_tasks
from support.scripted_saves import ABORT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the journal starts in MPI_Init, so it misses a wrapper script"
)
def test_the_output_of_a_wrapper_under_srun_is_rolled_back(runner, tmp_path):
    command = ["sh", "-c", '"$@"; status=$?; echo end >> log; exit $status', "sh", get_program_path("scripted_saves")]
    for environment in ({}, {"CONTINUE": "1"}):
        start_tasks(runner, "saves", 1, *command, "save", ABORT, environment=environment, cwd=tmp_path)[0].wait()
    assert (tmp_path / "log").read_text() == "end\n"
