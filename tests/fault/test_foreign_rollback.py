"""The files of ranks that a foreign launcher has started are rolled back too (docs/output-files.md)."""

import sys

import pytest

from support.paths import get_program_path, get_tool_path, is_sanitized_build
from support.pmi_tasks import start_tasks
from support.scripted_saves import ABORT, read_tree

PROGRAM = get_program_path("scripted_saves")
STEPS = ["0:echo early > log", "save", "*:echo later >> log", "0:set -C; echo new > new", "barrier", ABORT]
EXPECTED_FILES = {"log": "early\nlater\nlater\n", "new": "new\n"}


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "work").mkdir()
    return tmp_path / "work"


def run_tasks(runner, directory, *command, **environment):
    tasks = start_tasks(runner, "saves", 2, *command, environment=environment, cwd=directory)
    return [task.wait() for task in tasks]


def abort_and_resume(runner, directory, *command):
    assert run_tasks(runner, directory, *command)[0].exit_status == 3
    results = run_tasks(runner, directory, *command, CONTINUE="1")
    assert [result.exit_status for result in results] == [0, 0], results
    return "".join(result.stderr for result in results)


def test_a_resume_gives_the_files_of_an_undisturbed_run(runner, directory):
    stderr = abort_and_resume(runner, directory, PROGRAM, *STEPS)
    assert "rolled back" in stderr and "warning" not in stderr
    assert read_tree(directory) == EXPECTED_FILES


def test_the_program_keeps_its_name(runner, directory):
    results = run_tasks(runner, directory, PROGRAM, "0:cat /proc/$PPID/comm")
    assert results[0].stdout == "scripted_saves\n"


def test_a_file_that_is_open_before_mpi_init_is_named(runner, directory):
    stderr = abort_and_resume(runner, directory, "sh", "-c", 'exec "$@" 9>early$PMI_RANK', "sh", PROGRAM, *STEPS)
    assert f"rank 1: {directory}/early1 was opened for writing before MPI_Init" in stderr
    assert read_tree(directory) == {**EXPECTED_FILES, "early0": "", "early1": ""}


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
def test_a_program_that_loads_mpi_at_run_time_runs_once_and_gets_a_warning(runner, directory):
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    source = f"import ctypes; print('start', flush=True); mpi = ctypes.CDLL({str(library)!r})"
    results = run_tasks(runner, directory, sys.executable, "-c", source + "; mpi.MPI_Init(0, 0); mpi.MPI_Finalize()")
    assert (results[0].exit_status, results[0].stdout) == (0, "start\n"), results
    assert "loads MPI at run time" in results[0].stderr
