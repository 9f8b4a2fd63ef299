"""mpicc, mpicxx and mpifort, used from a copy of the build tree."""

import os
import shutil

import pytest

from support.paths import BUILD_DIRECTORY
from support.toolchain import requires_fortran, run_checked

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

# Also passes buffers of two types to one procedure.
FORTRAN_SOURCE = """
subroutine MPI_Comm_size(comm, size, ierror)
  integer :: comm, size, ierror
  write(*, '(a)', advance='no') 'intercepted '
  call PMPI_Comm_size(comm, size, ierror)
end
program main
  implicit none
  include 'mpif.h'
  integer :: size, ierror
  real(4) :: depth = 0
  call MPI_Init(ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, size, ierror)
  call MPI_Bcast(size, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, ierror)
  call MPI_Bcast(depth, 1, MPI_REAL, 0, MPI_COMM_WORLD, ierror)
  print '(a, i0)', 'size=', size
  call MPI_Finalize(ierror)
end
"""

CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.22)
project(Example ${EXAMPLE_LANGUAGE})
find_package(MPI 5.0 REQUIRED)
if(MPI_Fortran_FOUND AND NOT (MPI_Fortran_HAVE_F90_MODULE AND MPI_Fortran_HAVE_F08_MODULE))
  message(FATAL_ERROR "a Fortran module is missing")
endif()
add_executable(program ${EXAMPLE_SOURCE})
target_link_libraries(program MPI::MPI_${EXAMPLE_LANGUAGE})
"""


@pytest.fixture
def prefix(tmp_path):
    """A relocated tree with a space in its path. The sources are next to it."""
    directory = tmp_path / "moved tree"
    for name in "include", "lib":
        shutil.copytree(BUILD_DIRECTORY / name, directory / name, symlinks=True)
    (directory / "bin").mkdir()
    for path in (BUILD_DIRECTORY / "bin").glob("mpi[cf]*"):
        shutil.copy(path, directory / "bin", follow_symlinks=False)
    (tmp_path / "program.c").write_text(SOURCE)
    (tmp_path / "program.f90").write_text(FORTRAN_SOURCE)
    return directory


def split_words(runner, line):
    return run_checked(runner, "sh", "-c", f"printf '%s\\n' {line}").splitlines()


@pytest.mark.parametrize(("wrapper", "standard"), [("mpicc", "c89"), ("mpicxx", "c++98")])
def test_compiles_and_links_in_separate_steps(runner, prefix, tmp_path, wrapper, standard):
    link = tmp_path / "linked_wrapper"
    link.symlink_to(prefix / "bin" / wrapper)
    run_checked(runner, link, f"-std={standard}", "-pedantic", "-Wall", "-Werror", "-c", "program.c", cwd=tmp_path)
    run_checked(runner, link, "program.o", "-o", "program", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "program") == "intercepted size=1\n"


@requires_fortran
@pytest.mark.parametrize("wrapper", ["mpifort", "mpif77", "mpif90"])
def test_fortran_compiles_and_links_in_separate_steps(runner, prefix, tmp_path, wrapper):
    run_checked(runner, prefix / "bin" / wrapper, "-std=f2003", "-c", "program.f90", cwd=tmp_path)
    run_checked(runner, prefix / "bin" / wrapper, "program.o", "-o", "program", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "program") == "intercepted size=1\n"


@requires_fortran
@pytest.mark.parametrize("declarations", ["use mpi", "use mpi_f08", "include 'mpif.h'"])
def test_clock_is_correct_with_promoted_reals(runner, prefix, tmp_path, declarations):
    (tmp_path / "clock.f90").write_text(f"{declarations}\nprint '(i0)', kind(MPI_Wtime())\nend\n")
    run_checked(runner, prefix / "bin" / "mpifort", "-fdefault-real-8", "clock.f90", "-o", "clock", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "clock") == "8\n"


@requires_fortran
@pytest.mark.parametrize("option", ["-fdefault-integer-8", "-finteger-4-integer-8"])
def test_promoted_integers_are_refused(runner, prefix, tmp_path, option):
    for argument in (option, f"-fc=gfortran {option}"):
        result = runner.run_command(prefix / "bin" / "mpif90", argument, "-c", "program.f90", cwd=tmp_path)
        assert result.exit_status == 1
        assert option in result.stderr and "integer(int64)" in result.stderr
        assert not (tmp_path / "program.o").exists()


@requires_fortran
@pytest.mark.parametrize("option", ["-fdefault-real-8", "-freal-4-real-8"])
def test_promoted_reals_give_one_warning_for_a_file_that_they_concern(runner, prefix, tmp_path, option):
    mpifort = prefix / "bin" / "mpifort"

    def compile_broadcast(datatype, *options):
        source = f"use mpi\ncall MPI_Bcast(depth, 1, {datatype}, 0, MPI_COMM_WORLD, ierror)\nend\n"
        (tmp_path / "broadcast.f90").write_text(source)
        result = runner.run_command(mpifort, option, *options, "broadcast.f90", cwd=tmp_path)
        assert (result.exit_status, result.stdout) == (0, "")
        return result.stderr

    warning = compile_broadcast("MPI_REAL")
    assert warning.count("\n") == 1 and option in warning and "MPI_REAL8" in warning
    assert compile_broadcast("MPI_REAL8") == ""
    assert compile_broadcast("MPI_DOUBLE_PRECISION") == (warning if option == "-fdefault-real-8" else "")
    assert compile_broadcast("MPI_DOUBLE_PRECISION", "-fdefault-double-8") == ""
    for query in ("-show", "-showme:compile", "-dumpversion"):
        result = runner.run_command(mpifort, option, query)
        assert (result.exit_status, result.stderr) == (0, "")


@requires_fortran
def test_cmake_accepts_promoted_reals(runner, prefix, tmp_path):
    probe = """
include(CheckFortranCompilerFlag)
check_fortran_compiler_flag(-fdefault-real-8 HAS_OPTION)
if(NOT HAS_OPTION)
  message(FATAL_ERROR "the warning was taken for a rejection")
endif()
"""
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT + probe)
    environment = {"FC": str(prefix / "bin" / "mpifort"), "FFLAGS": "-fdefault-real-8 -fdefault-double-8"}
    options = ("-G", "Ninja", "-DEXAMPLE_LANGUAGE=Fortran", "-DEXAMPLE_SOURCE=program.f90")
    run_checked(runner, "cmake", "-S", tmp_path, "-B", tmp_path / "build", *options, environment=environment)
    run_checked(runner, "cmake", "--build", tmp_path / "build")
    assert run_checked(runner, tmp_path / "build" / "program") == "intercepted size=1\n"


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


@pytest.mark.parametrize(
    ("language", "source"), [("C", "program.c"), pytest.param("Fortran", "program.f90", marks=requires_fortran)]
)
def test_cmake_finds_the_library(runner, prefix, tmp_path, language, source):
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    link_options = split_words(runner, run_checked(runner, prefix / "bin" / "mpicc", "-showme:link"))
    flags = " ".join(option for option in link_options if option.startswith("-fsanitize"))
    environment = {"PATH": f"{prefix / 'bin'}:{os.environ['PATH']}", "CFLAGS": flags, "FFLAGS": flags}
    options = ("-G", "Ninja", f"-DEXAMPLE_LANGUAGE={language}", f"-DEXAMPLE_SOURCE={source}")
    run_checked(runner, "cmake", "-S", tmp_path, "-B", tmp_path / "build", *options, environment=environment)
    run_checked(runner, "cmake", "--build", tmp_path / "build")
    assert run_checked(runner, tmp_path / "build" / "program") == "intercepted size=1\n"
