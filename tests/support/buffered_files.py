"""Runs a program that saves while a buffer holds data of its file `data`, and returns the saved file."""

import sys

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
FAILED_PYTHON_FLUSH_SOURCE = """
import ctypes, os, resource, sys
mpi = ctypes.CDLL(sys.argv[1])
mpi.MPI_Init(None, None)
comm_world, errors_return = ctypes.c_void_p(0x101), ctypes.c_void_p(0x143)
mpi.MPI_Comm_set_errhandler(comm_world, errors_return)
directory = ctypes.create_string_buffer(4096)
mpi.MPIX_Checkpoint_get_directory(directory, 4096)
os.chdir(directory.value)
with open("data", "w", buffering=4096) as file:
    assert mpi.MPIX_Checkpoint_save(ctypes.c_int64(0)) == 0
    file.write("x" * int(sys.argv[2]))
    original_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (8, original_limits[1]))
    assert mpi.MPIX_Checkpoint_save(ctypes.c_int64(1)) != 0
    resource.setrlimit(resource.RLIMIT_FSIZE, original_limits)
    print("repeated", mpi.MPIX_Checkpoint_save(ctypes.c_int64(1)) == 0, os.path.getsize("data"))
    assert mpi.MPIX_Checkpoint_restore(ctypes.byref(ctypes.c_int64()), ctypes.byref(ctypes.c_int())) == 0
    print("restored", mpi.MPIX_Checkpoint_save(ctypes.c_int64(2)) == 0, os.path.getsize("data"))
mpi.MPI_Finalize()
"""


def repeat_failed_python_save(runner, directory, text_size):
    """Returns whether the repeated save succeeds and one after a restore does, each with the file's size."""
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    command = [sys.executable, "-c", FAILED_PYTHON_FLUSH_SOURCE, library, text_size]
    return run_checked(runner, get_tool_path("mpiexec"), "--checkpoint-dir", directory / "saves", *command)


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
