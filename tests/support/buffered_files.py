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
