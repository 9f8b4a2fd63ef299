"""Builds a program that is linked to neither Libra nor libgfortran and loads both with dlopen, as Python does."""

from pathlib import Path

from support.job import JobRunner
from support.paths import get_tool_path
from support.toolchain import run_checked

# Each argument is a step: "init", "load:PATH", "call:PATH:FUNCTION", "close:PATH" or "chdir:PATH".
LOADER_SOURCE = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void* open_library(const char* path, int flags) {
  void* handle = dlopen(path, RTLD_NOW | RTLD_LOCAL | flags);
  if (handle == NULL) printf("cannot open %s\n", path), exit(2);
  return handle;
}
static int call_function(const char* path, const char* name) {
  void* handle = open_library(path, RTLD_NOLOAD);
  dlclose(handle);
  return ((int (*)(void))dlsym(handle, name))();
}
int main(int argc, char** argv) {
  int failure_count = 0;
  for (int index = 1; index < argc; ++index) {
    const char *step = strtok(argv[index], ":"), *path = strtok(NULL, ":");
    if (strcmp(step, "init") == 0) open_library("./initializer.so", 0), call_function("./initializer.so", "start_mpi");
    if (strcmp(step, "load") == 0) open_library(path, 0);
    if (strcmp(step, "call") == 0) failure_count += call_function(path, strtok(NULL, ":"));
    if (strcmp(step, "chdir") == 0) failure_count += chdir(path) != 0;
    if (strcmp(step, "close") == 0) {
      void* handle = open_library(path, RTLD_NOLOAD);
      dlclose(handle), dlclose(handle);
    }
  }
  return call_function("./initializer.so", "end_mpi") != 0 || failure_count > 0;
}
"""

INITIALIZER_SOURCE = """
#include <mpi.h>
int start_mpi(void) { return MPI_Init(0, 0); }
int end_mpi(void) { return MPI_Finalize(); }
"""


def build_library_loader(runner: JobRunner, directory: Path) -> Path:
    """The program must start in `directory`."""
    (directory / "loader.c").write_text(LOADER_SOURCE)
    (directory / "initializer.c").write_text(INITIALIZER_SOURCE)
    mpicc = get_tool_path("mpicc")
    options = [word for word in run_checked(runner, mpicc, "-showme:link").split() if word.startswith("-fsanitize")]
    run_checked(runner, "cc", "loader.c", "-o", "loader", *options, "-ldl", cwd=directory)
    run_checked(runner, mpicc, "-shared", "-fPIC", "initializer.c", "-o", "initializer.so", cwd=directory)
    return directory / "loader"
