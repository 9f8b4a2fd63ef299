"""Runs a program that saves while a buffer holds data of its file `data`, and returns the saved file."""

import pytest

from support.paths import get_tool_path
from support.toolchain import run_checked

IDLE_THREAD = "std::thread([] { for (;;) pause(); }).detach();"
SOURCE = """
#include <mpix.h>
#include <unistd.h>
#include <cassert>
#include <fstream>
#include <iostream>
#include <thread>
#include <vector>
{includes}
int main() {{
  char directory[4096];
  int level;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &level);
  MPIX_Checkpoint_get_directory(directory, sizeof directory);
  assert(chdir(directory) == 0);
  {statements}
  return MPI_Finalize();
}}
"""
# Two saves fail as on a full disk, since no file may exceed 8 bytes and then 10.
FILE_SIZE_LIMIT_SOURCE = """
#include <assert.h>
#include <mpix.h>
#include <signal.h>
#include <sys/resource.h>
extern "C" void fail_saves_() {
  rlimit original_limit;
  getrlimit(RLIMIT_FSIZE, &original_limit);
  signal(SIGXFSZ, SIG_IGN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (rlimit limit{8, original_limit.rlim_max}; limit.rlim_cur <= 10; limit.rlim_cur += 2) {
    setrlimit(RLIMIT_FSIZE, &limit);
    assert(MPIX_Checkpoint_save(2) != MPI_SUCCESS);
  }
  setrlimit(RLIMIT_FSIZE, &original_limit);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
}
"""


def save_data_file(runner, directory, *command):
    """Returns the bytes of `data` in the last checkpoint, and the job's stderr."""
    result = runner.run_mpiexec("--checkpoint-dir", directory / "saves", *command)
    assert result.exit_status == 0, result
    run_checked(runner, get_tool_path("libra"), "checkpoints", directory / "saves", "--extract", directory / "copy")
    return (directory / "copy/rank-0/files/data").read_bytes(), result.stderr


def query_package_options(runner, package):
    result = runner.run_command("pkg-config", "--cflags", "--libs", package)
    if result.exit_status != 0:
        pytest.skip(f"{package} is not installed")
    return result.stdout.split()


def build_cpp_program(runner, directory, statements, *options, includes=""):
    (directory / "model.cpp").write_text(SOURCE.format(includes=includes, statements=statements))
    run_checked(runner, get_tool_path("mpicxx"), "-O2", "model.cpp", *options, "-o", "model", cwd=directory)


def save_from_cpp(runner, directory, statements, *options, includes=""):
    build_cpp_program(runner, directory, statements, *options, includes=includes)
    return save_data_file(runner, directory, directory / "model")
