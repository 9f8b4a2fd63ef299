"""No process of a job silently runs as a job of its own, and no child of a rank takes that rank's identity."""

import shutil
import tempfile
from pathlib import Path

import pytest

from support.daemons import run_slurm
from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path, is_sanitized_build
from support.supervised import SUPERVISED
from support.toolchain import run_checked

COMMANDS = get_program_path("checkpoint_commands")
OTHER_LIBRARY = """
int MPI_Init(void* a, void* b) { return 0; }
int MPI_Finalize(void) { return 0; }
int MPI_Comm_size(void* comm, int* size) { *size = 1; return 0; }
"""
PRINT_SIZE = """
#include <mpi.h>
#include <stdio.h>
int size;
int main(void) { MPI_Init(0, 0); MPI_Comm_size(MPI_COMM_WORLD, &size); printf("%d\\n", size); MPI_Finalize(); }
"""
needs_plain_build = pytest.mark.skipif(is_sanitized_build(), reason="the program is linked without the sanitizers")


@pytest.fixture(scope="module")
def slurm():
    with tempfile.TemporaryDirectory() as directory, run_slurm(Path(directory)) as environment:
        yield environment


def link_to_other_library(runner, directory, name):
    (directory / "other.c").write_text(OTHER_LIBRARY)
    (directory / "main.c").write_text(PRINT_SIZE)
    run_checked(runner, "cc", "-shared", "-fPIC", f"-Wl,-soname,{name}", "other.c", "-o", name, cwd=directory)
    options = [f"-I{BUILD_DIRECTORY}/include", f"-Wl,--enable-new-dtags,-rpath,{directory}"]
    run_checked(runner, "cc", "main.c", f"./{name}", *options, "-o", "main", cwd=directory)
    return directory / "main"


@needs_plain_build
def test_a_binary_with_the_first_soname_of_the_abi_runs_on_libra(runner, tmp_path):
    program = link_to_other_library(runner, tmp_path, "libmpi_abi.so.0")
    assert runner.run_mpiexec("-n", 2, program).stdout == "2\n2\n"


@pytest.mark.parametrize("name", ["libmpi.so", "libmpich.so", "libmpi_abi.so.2"])
def test_another_library_is_refused_whatever_its_version(runner, tmp_path, name):
    result = runner.run_mpiexec("-n", 2, link_to_other_library(runner, tmp_path, name))
    assert (result.exit_status, result.stdout) == (127, "")


def test_an_installation_path_with_a_colon_is_refused(runner, tmp_path):
    prefix = tmp_path / "libra:2"
    shutil.copytree(BUILD_DIRECTORY / "lib", prefix / "lib", symlinks=True)
    (prefix / "bin").mkdir()
    shutil.copy(get_tool_path("mpiexec"), prefix / "bin")
    program = link_to_other_library(runner, tmp_path, "libmpi_abi.so.1")
    result = runner.run_command(prefix / "bin" / "mpiexec", "-n", 2, program)
    assert result.exit_status != 0 and result.stdout == ""


def test_a_child_with_a_copy_of_the_initial_environment_is_a_job_of_one_rank(runner, tmp_path):
    child = f"shell=. ./environment-$LIBRA_RANK; {SUPERVISED} identity"
    script = f"export -p > environment-$LIBRA_RANK; exec {COMMANDS} '{child}'"
    result = runner.run_mpiexec("-n", 2, "sh", "-c", script, cwd=tmp_path)
    assert result.stdout.count("rank=0 size=1") == 2, result


def test_a_child_of_a_task_with_a_copy_of_the_initial_environment_is_a_job_of_one_rank(runner, slurm, tmp_path):
    child = f"shell=. ./environment-$LIBRA_RANK; unset LIBRA_RANK LIBRA_SEGMENT_FD; {SUPERVISED} identity"
    script = f"export -p > environment-$PMI_RANK; exec {COMMANDS} '{child}'"
    result = runner.run_command("srun", "--mpi=pmi2", "-n", 2, "sh", "-c", script, environment=slurm, cwd=tmp_path)
    assert result.stdout.count("rank=0 size=1") == 2, result


def test_a_step_that_a_rank_starts_is_a_job_of_its_own(runner, slurm):
    step = f"shell=srun --mpi=pmi2 -n 3 {SUPERVISED} identity"
    result = runner.run_mpiexec(COMMANDS, step, environment=slurm)
    assert result.stdout.count("size=3") == 3, result


def test_only_the_first_program_of_a_step_has_appnum_0(runner, slurm, tmp_path):
    print_variables = "shell=echo $LIBRA_RANK $LIBRA_APPNUM $LIBRA_NODE_INDEX $LIBRA_RESTART_COUNT"
    (tmp_path / "first").write_text(f"#!/bin/sh\nexec {COMMANDS} '{print_variables}' \"$@\"\n")
    (tmp_path / "programs").write_text("0-1 sh first\n2 sh first register\n")
    command = ["srun", "--mpi=pmi2", "-N", 1, "-n", 3, "--multi-prog", "programs"]
    lines = runner.run_command(*command, environment=slurm, cwd=tmp_path).stdout.splitlines()
    assert sorted(lines)[:3] == ["0 0 0 0", "1 0 0 0", "2 -1 0 0"]


def test_the_helper_of_a_task_holds_none_of_its_descriptors(runner, slurm, tmp_path):
    """The rank takes a lock before MPI_Init and closes its descriptor afterwards."""
    script = f"exec 30> lock-$PMI_RANK; flock 30; exec {COMMANDS} close=30 'shell=flock -n lock-$LIBRA_RANK echo free'"
    command = ["srun", "--mpi=pmi2", "-N", 1, "-n", 2, "bash", "-c", script]
    assert runner.run_command(*command, environment=slurm, cwd=tmp_path).stdout == "free\nfree\n"
