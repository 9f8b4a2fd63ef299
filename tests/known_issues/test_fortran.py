"""Open bugs of the Fortran bindings and of the flush at an abort."""

import pytest

from support.fortran_programs import FortranProject
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_source(declarations, statements):
    return f"{declarations}\ncall MPI_Init(ierror)\n{statements}\ncall MPI_Finalize(ierror)\nend\n"


def check_right_or_refused(result, expected):
    assert result.stdout == expected or "fatal error" in result.stderr


@pytest.fixture
def project(runner, tmp_path):
    return FortranProject(runner, tmp_path)


@expect_failure("the blocking calls of the default module pass no descriptors")
def test_default_datatype_for_a_promoted_real_is_noticed_without_the_wrapper(project):
    """fortran/known_k14_promoted_real_wrong_sum"""
    statements = """
call MPI_Allreduce([1.5, 2.5], sums, 2, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(2f4.1)', sums
"""
    project.build_without_wrapper(create_source("use mpi\nreal :: sums(2) = 0", statements), "-fdefault-real-8")
    check_right_or_refused(project.run_program(), " 1.5 2.5\n")


@expect_failure("gfortran copies a component section without a call that the library could intercept")
def test_component_in_a_nonblocking_call_of_the_plain_include_file_is_noticed(project):
    """The rest of fortran/known_k13_plain_mpif_section_wrong_data"""
    declarations = "include 'mpif.h'\ntype cell\ninteger :: level = 0, depth = 0\nend type\ntype(cell) :: cells(2)"
    statements = """
call MPI_Irecv(cells%depth, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(2i2)', cells%depth
"""
    project.build_program(create_source(declarations, statements), "-plain-mpif")
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("gfortran accepts no such type for TYPE(*)")
def test_include_file_accepts_a_type_with_a_bound_procedure(project):
    """fortran/mpif_rejects_type_with_bound_procedure"""
    declarations = """
module particles
type particle
contains
  procedure, nopass :: move_particle
end type
contains
subroutine move_particle
end subroutine
end module
use particles
include 'mpif.h'
type(particle) :: items(2)
"""
    statement = "call MPI_Isend(items, 0, MPI_BYTE, 0, 0, MPI_COMM_SELF, irequest, ierror)"
    project.build_program(create_source(declarations, statement))


@expect_failure("an internal error of gfortran 12")
def test_imaginary_parts_of_a_section_compile(runner, project):
    """fortran/imaginary_part_section_crashes_compiler"""
    if not run_checked(runner, get_tool_path("mpifort"), "-dumpversion").startswith("12"):
        pytest.skip("needs gfortran 12")
    statement = "call MPI_Bcast(modes(2:3)%im, 2, MPI_REAL8, 0, MPI_COMM_SELF)"
    project.build_program(create_source("use mpi_f08\ncomplex(8) :: modes(4)", statement))


@expect_failure("an integer handle has no serial number")
def test_freed_request_handle_does_not_name_the_next_request(project):
    """The rest of fortran/known_k20_freed_fortran_handle_is_reused"""
    statements = """
call MPI_Send_init(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
ifreed = irequest
call MPI_Request_free(irequest, ierror)
call MPI_Send_init(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
print '(l1)', irequest == ifreed
"""
    assert project.collect_output(create_source("use mpi", statements)) == "F\n"


@expect_failure("a flush is abandoned after 2 s")
def test_abort_waits_for_a_slow_stream(runner, tmp_path):
    """fortran/known_k54_abort_loses_output_or_restarts"""
    (tmp_path / "slow.c").write_text("""
#define _GNU_SOURCE
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static ssize_t write_slowly(void* cookie, const char* bytes, size_t byte_count) {
  sleep(8);
  return write(1, bytes, byte_count);
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  fputs("text", fopencookie(NULL, "w", (cookie_io_functions_t){.write = write_slowly}));
  return MPI_Abort(MPI_COMM_WORLD, 3);
}
""")
    run_checked(runner, get_tool_path("mpicc"), "slow.c", "-o", "slow", cwd=tmp_path)
    assert runner.run_mpiexec("-n", 1, tmp_path / "slow").stdout == "text"
