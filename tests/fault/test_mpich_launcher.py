"""A rank under a model of MPICH's mpiexec, which gives each task a session and signals its process group."""

import os
import signal

import pytest

from support.paths import get_program_path
from support.pmi_tasks import start_tasks

MODEL = get_program_path("save_on_signal")


def start_task(runner, directory):
    return start_tasks(runner, directory, 1, MODEL)[0]


def test_a_job_that_saves_at_a_signal_has_not_finished(runner, tmp_path):
    job = start_task(runner, tmp_path)
    job.wait_for_output("ready")
    os.killpg(job.process.pid, signal.SIGTERM)
    result = job.wait()
    assert result.exit_status != 0 and "interrupted by signal 15" in result.stderr, result
    assert start_task(runner, tmp_path).wait().stdout == f"restored {result.stdout.split()[-1]}\n"


@pytest.mark.parametrize("repetition", range(4))
def test_the_end_of_the_signal_recorder_sends_no_sighup_to_a_stopped_rank(runner, tmp_path, repetition):
    """The bug needs one order of two exits, which about half of the runs have."""
    command = [get_program_path("checkpoint_client"), 1, "barrier", "abort@1", "barrier"]
    stopped_task, aborting_task = start_tasks(runner, tmp_path, 2, *command)
    assert stopped_task.wait().exit_status in (3, -signal.SIGKILL)  # The kill is for a rank that exits too slowly.
    assert "MPI_Abort" in stopped_task.read_stderr()
    aborting_task.wait()
