"""MPI_Abort and fatal errors write out the program's buffered output, and never restart the job."""

import pytest

from support.library_loader import build_library_loader
from support.paths import SOURCE_DIRECTORY, get_program_path, get_tool_path
from support.toolchain import requires_fortran, run_checked

FORTRAN_SOURCE = SOURCE_DIRECTORY / "tests" / "programs" / "abort_with_output.f90"
MAIN_SOURCE = """
use mpi_f08
interface
  integer function end_job() bind(C)
  end
end interface
call MPI_Init_thread(MPI_THREAD_FUNNELED, level)
level = end_job()
end
"""
ABORT_TEXT = "rank 0: MPI_Abort was called with errorcode 3"


def run_restartable_job(runner, directory, *command, scenario="abort"):
    options = "-n", 1, "--checkpoint-dir", directory / "checkpoints"
    return runner.run_mpiexec(*options, *command, cwd=directory, environment={"SCENARIO": scenario})


def build_program(runner, directory, *options):
    (directory / "main.f90").write_text(MAIN_SOURCE)
    mpifort = get_tool_path("mpifort")
    run_checked(runner, mpifort, "-fopenmp", *options, "main.f90", FORTRAN_SOURCE, "-o", "program", cwd=directory)
    return directory / "program"


def check_outcome(result, exit_status=3, text=ABORT_TEXT):
    assert (result.exit_status, result.stderr.count(text)) == (exit_status, 1), result.stderr
    assert "restart" not in result.stderr


def check_logs(directory):
    for name in "numbered.log", "large.log", "new.log":
        assert (directory / name).read_text().startswith("step 17\n"), name


@requires_fortran
@pytest.mark.parametrize("scenario", ["abort", "in_print", "in_file_write", "in_internal_write", "threads"])
def test_abort_flushes_units_after_internal_io(runner, tmp_path, scenario):
    check_outcome(run_restartable_job(runner, tmp_path, build_program(runner, tmp_path), scenario=scenario))
    check_logs(tmp_path)


@requires_fortran
def test_fatal_error_flushes_units(runner, tmp_path):
    result = run_restartable_job(runner, tmp_path, build_program(runner, tmp_path), scenario="fatal_error")
    check_outcome(result, 1, "MPI_Send: count = -1")
    check_logs(tmp_path)


@requires_fortran
def test_abort_flushes_units_of_a_static_runtime(runner, tmp_path):
    check_outcome(run_restartable_job(runner, tmp_path, build_program(runner, tmp_path, "-static-libgfortran")))
    check_logs(tmp_path)


@requires_fortran
@pytest.mark.parametrize("scenario", ["abort", "in_file_write"])
def test_abort_flushes_units_of_a_library_loaded_later(runner, tmp_path, scenario):
    loader = build_library_loader(runner, tmp_path)
    run_checked(runner, get_tool_path("mpifort"), "-shared", "-fPIC", FORTRAN_SOURCE, "-o", "model.so", cwd=tmp_path)
    steps = "init", "load:./model.so", "call:./model.so:end_job"
    check_outcome(run_restartable_job(runner, tmp_path, loader, *steps, scenario=scenario))
    check_logs(tmp_path)


@pytest.mark.parametrize("fault", ["crash", "abort", "exit", "hang", "broken_pipe", "locked_stdout"])
def test_abort_survives_a_fault_in_the_flush(runner, tmp_path, fault):
    result = run_restartable_job(runner, tmp_path, get_program_path("failing_flush"), fault)
    check_outcome(result)
    assert result.stdout == "the reason for the abort\n"


def test_abort_does_not_restart_if_the_rank_is_killed_during_the_flush(runner, tmp_path):
    result = run_restartable_job(runner, tmp_path, get_program_path("failing_flush"), "kill")
    check_outcome(result, text="rank 0: ended during its abort")


@requires_fortran
def test_abort_inside_a_write_flushes_the_other_units_of_a_static_runtime(runner, tmp_path):
    program = build_program(runner, tmp_path, "-static-libgfortran")
    check_outcome(run_restartable_job(runner, tmp_path, program, scenario="in_print"))
    for name in "numbered.log", "new.log":
        assert (tmp_path / name).read_text() == "step 17\n"


def test_abort_of_another_rank_waits_for_the_flush(runner, tmp_path):
    result = runner.run_mpiexec("-n", 2, get_program_path("abort_during_flush"), cwd=tmp_path)
    assert (result.exit_status, result.stdout) == (3, "the reason for the abort\n"), result.stderr


def test_abort_waits_for_a_flush_that_makes_progress(runner, tmp_path):
    result = run_restartable_job(runner, tmp_path, get_program_path("failing_flush"), "slow")
    check_outcome(result)
    assert result.stdout == 30 * "." + "the reason for the abort\n"
