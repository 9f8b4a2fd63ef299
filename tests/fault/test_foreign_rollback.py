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


def test_an_unused_file_that_is_open_before_mpi_init_does_not_prevent_a_resume(runner, directory):
    abort_and_resume(runner, directory, "sh", "-c", 'exec "$@" 9>early$PMI_RANK', "sh", PROGRAM, *STEPS)
    assert read_tree(directory) == {**EXPECTED_FILES, "early0": "", "early1": ""}


def test_a_file_that_is_open_before_mpi_init_is_rolled_back_and_refuses_one_resume(runner, directory):
    steps = ["0:echo early >&9", "save", "0:echo later >&9", "barrier", ABORT]
    script = 'exec 9<>early$PMI_RANK; cat <&9 >/dev/null; exec "$@"'
    command = ["sh", "-c", script, "sh", PROGRAM, *steps]
    assert run_tasks(runner, directory, *command)[0].exit_status == 3
    result = run_tasks(runner, directory, *command, CONTINUE="1")[0]
    assert result.exit_status != 0 and f"{directory}/early0 was opened for writing before MPI_Init" in result.stderr
    results = run_tasks(runner, directory, *command, CONTINUE="1")
    assert [result.exit_status for result in results] == [0, 0], results
    assert read_tree(directory) == {"early0": "early\nlater\n", "early1": ""}


def test_a_file_that_is_truncated_before_mpi_init_refuses_the_resume_by_name(runner, directory):
    steps = ["0:echo early >&9", "save", "0:echo later >&9", "barrier", ABORT]
    command = ["sh", "-c", 'exec "$@" 9>early$PMI_RANK', "sh", PROGRAM, *steps]
    assert run_tasks(runner, directory, *command)[0].exit_status == 3
    results = run_tasks(runner, directory, *command, CONTINUE="1")
    assert f"{directory}/early0 had 6 bytes then" in "".join(result.stderr for result in results)
    results = run_tasks(runner, directory, *command, CONTINUE="1", LIBRA_ROLLBACK_EXCLUDE="early*")
    assert [result.exit_status for result in results] == [0, 0], results


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
def test_a_program_that_loads_mpi_at_run_time_gets_a_warning_and_resumes_only_without_a_rollback(runner, directory):
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    source = f"""import ctypes, os
print("start", flush=True)
mpi = ctypes.CDLL({str(library)!r})
mpi.MPI_Init(0, 0)
state, step, is_found = ctypes.c_int(), ctypes.c_int64(), ctypes.c_int()
mpi.MPIX_Checkpoint_register(b"state", ctypes.byref(state), ctypes.c_size_t(4))
mpi.MPIX_Checkpoint_restore(ctypes.byref(step), ctypes.byref(is_found))
mpi.MPIX_Checkpoint_save(ctypes.c_int64(step.value + 1))
mpi.MPI_Finalize() if is_found else os._exit(3)
"""
    command = [sys.executable, "-c", source]
    result = run_tasks(runner, directory, *command)[0]
    assert result.stdout == "start\n" and "warning: the program loads MPI at run time" in result.stderr, result
    result = run_tasks(runner, directory, *command)[0]
    assert result.exit_status != 0 and f"cannot roll back the files in {directory}" in result.stderr, result
    results = run_tasks(runner, directory, *command, LIBRA_ROLLBACK_EXCLUDE="*")
    assert [result.exit_status for result in results] == [0, 0], results
