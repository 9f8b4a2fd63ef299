"""mpicc and mpicxx, used from a copy of the build tree."""

import os
import shutil

import pytest

from support.paths import BUILD_DIRECTORY

# Intercepts a call, as a profiling library does.
SOURCE = r"""
#include <mpix.h>
#include <stdio.h>
int MPI_Comm_size(MPI_Comm comm, int* size) { printf("intercepted "); return PMPI_Comm_size(comm, size); }
int main(void) {
  int size = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("size=%d\n", size);
  return MPI_Finalize();
}
"""

CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.22)
project(Example C)
find_package(MPI 5.0 REQUIRED)
add_executable(program program.c)
target_link_libraries(program MPI::MPI_C)
"""


@pytest.fixture
def prefix(tmp_path):
    """A relocated tree with a space in its path. The source program.c is next to it."""
    directory = tmp_path / "moved tree"
    for name in "include", "lib":
        shutil.copytree(BUILD_DIRECTORY / name, directory / name, symlinks=True)
    (directory / "bin").mkdir()
    for name in "mpicc", "mpicxx":
        shutil.copy(BUILD_DIRECTORY / "bin" / name, directory / "bin")
    (tmp_path / "program.c").write_text(SOURCE)
    return directory


def run_checked(runner, *command, **options):
    result = runner.run_command(*command, **options)
    assert result.exit_status == 0, result.stdout + result.stderr
    return result.stdout


def split_words(runner, line):
    return run_checked(runner, "sh", "-c", f"printf '%s\\n' {line}").splitlines()


@pytest.mark.parametrize(("wrapper", "standard"), [("mpicc", "c89"), ("mpicxx", "c++98")])
def test_compiles_and_links_in_separate_steps(runner, prefix, tmp_path, wrapper, standard):
    link = tmp_path / "linked_wrapper"
    link.symlink_to(prefix / "bin" / wrapper)
    run_checked(runner, link, f"-std={standard}", "-pedantic", "-Wall", "-Werror", "-c", "program.c", cwd=tmp_path)
    run_checked(runner, link, "program.o", "-o", "program", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "program") == "intercepted size=1\n"


def test_show_prints_the_command(runner, prefix):
    mpicc = prefix / "bin" / "mpicc"
    words = split_words(
        runner, run_checked(runner, mpicc, "-show", '-DNAME="a $b"', environment={"LIBRA_CC": "ccache gcc"})
    )
    assert words[:5] == ["ccache", "gcc", f"-I{prefix}/include", '-DNAME="a $b"', f"-L{prefix}/lib"]
    assert "-lmpi_abi" in words
    words = split_words(runner, run_checked(runner, mpicc, "-cc=clang", "-c", "file.c", "-show"))
    assert words == ["clang", f"-I{prefix}/include", "-c", "file.c"]


def test_queries_behave_like_the_compilers(runner, prefix):
    run_checked(runner, prefix / "bin" / "mpicc", "-v")
    assert runner.run_command(prefix / "bin" / "mpicc", "--unknown-query").exit_status != 0


def test_cmake_finds_the_library(runner, prefix, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    link_options = split_words(runner, run_checked(runner, prefix / "bin" / "mpicc", "-showme:link"))
    environment = {
        "PATH": f"{prefix / 'bin'}:{os.environ['PATH']}",
        "CFLAGS": " ".join(option for option in link_options if option.startswith("-fsanitize")),
    }
    run_checked(runner, "cmake", "-S", tmp_path, "-B", tmp_path / "build", "-G", "Ninja", environment=environment)
    run_checked(runner, "cmake", "--build", tmp_path / "build")
    assert run_checked(runner, tmp_path / "build" / "program") == "intercepted size=1\n"
