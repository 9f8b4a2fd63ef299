"""Open bugs of the Fortran bindings and of the flush at an abort."""

import shutil

import pytest

from support.fortran_programs import FortranProject
from support.paths import BUILD_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

CELL_TYPE = "type cell\ninteger :: level = 0, depth = 0\nend type"
SEND_STATEMENT = "call MPI_Isend({}, 4, MPI_BYTE, 0, 0, MPI_COMM_SELF, irequest, ierror)"


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_source(declarations, statements, procedures=""):
    body = f"call MPI_Init(ierror)\n{statements}\ncall MPI_Finalize(ierror)"
    return f"{declarations}\n{body}\ncontains\n{procedures}\nend\n"


def check_right_or_refused(result, expected):
    assert result.stdout == expected or "fatal error" in result.stderr


def get_compiler_version(runner):
    return int(run_checked(runner, get_tool_path("mpifort"), "-dumpversion").split(".")[0])


def format_receive(buffer):
    """Returns statements that receive 7 and 8 into `buffer` with a nonblocking call, and print it."""
    return f"""
call MPI_Irecv({buffer}, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
print '(2i2)', {buffer}
"""


def create_component_pointer_source(module):
    """Returns a program that sums a pointer dummy argument whose target is 7 and 8, and prints the sums."""
    statements = "cells%depth = [7, 8]\ndepths => cells%depth\ncall sum_values(depths)"
    declarations = f"use {module}\n{CELL_TYPE}\ntype(cell), target :: cells(2)\ninteger, pointer :: depths(:)"
    procedure = """subroutine sum_values(values)
integer, pointer :: values(:)
integer :: sums(2)
call MPI_Allreduce(values, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)
print '(2i2)', sums
end subroutine"""
    return create_source(declarations, statements, procedure)


def build_with_minimal_options(project, source, *options):
    """Builds as a Makefile would that names only Libra's directories and libraries."""
    (project.directory / "program.f90").write_text(source)
    compiler, *words = run_checked(project.runner, get_tool_path("mpifort"), "-show").split()
    paths = [word for word in words if word.startswith(("-I", "-L", "-l", "-Wl,-rpath", "-fsanitize"))]
    arguments = "-fallow-argument-mismatch", *options, "program.f90", "-o", "program", *paths
    run_checked(project.runner, compiler, *arguments, cwd=project.directory)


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
    declarations = f"include 'mpif.h'\n{CELL_TYPE}\ntype(cell) :: cells(2)"
    project.build_program(
        create_source(declarations + "\ninteger :: request", format_receive("cells%depth")), "-plain-mpif"
    )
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
    if get_compiler_version(runner) != 12:
        pytest.skip("needs gfortran 12")
    statement = "call MPI_Bcast(modes(2:3)%im, 2, MPI_REAL8, 0, MPI_COMM_SELF)"
    project.build_program(create_source("use mpi_f08\ncomplex(8) :: modes(4)", statement))


@expect_failure("without mpifort, nothing intercepts the unpacking of the copy")
def test_section_in_a_nonblocking_call_of_the_plain_include_file_is_noticed_without_the_wrapper(project):
    """The rest of fortran/known_k13_plain_mpif_section_wrong_data"""
    source = create_source("include 'mpif.h'\ninteger :: grid(2, 2) = 0, request", format_receive("grid(1, :)"))
    build_with_minimal_options(project, source, f"-I{BUILD_DIRECTORY}/include/libra/plain")
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("mpi_f08 has no variant for promoted reals, and exempts assumed-size arrays")
def test_default_datatype_for_a_promoted_assumed_size_array_is_noticed_with_mpi_f08(project):
    """The rest of fortran/known_k14_promoted_real_wrong_sum"""
    procedure = """subroutine sum_values(values, sums)
real :: values(*), sums(*)
call MPI_Allreduce(values, sums, 2, MPI_REAL, MPI_SUM, MPI_COMM_SELF)
end subroutine"""
    statements = "call sum_values([1.5, 2.5], totals)\nprint '(2f4.1)', totals"
    project.build_program(
        create_source("use mpi_f08\nreal :: totals(2) = 0", statements, procedure), "-fdefault-real-8"
    )
    check_right_or_refused(project.run_program(), " 1.5 2.5\n")


@expect_failure("gfortran does not pack an associate name for a dummy argument without a descriptor")
def test_strided_associate_name_in_a_blocking_call_is_noticed(project):
    """associate_row_sends_wrong_elements"""
    statements = """
grid(1, :) = [7, 8]
associate(row => grid(1, :))
  call MPI_Allreduce(row, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)
end associate
print '(2i2)', sums
"""
    project.build_program(create_source("use mpi\ninteger :: grid(2, 2) = 0, sums(2)", statements))
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("gfortran packs a pointer dummy argument without its span")
def test_pointer_to_components_in_a_blocking_call_is_noticed(project):
    project.build_program(create_component_pointer_source("mpi"))
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("its descriptor equals that of a section of such a pointer, whose base is wrong")
def test_pointer_to_components_works_with_mpi_f08(project):
    assert project.collect_output(create_component_pointer_source("mpi_f08")) == " 7 8\n"


@expect_failure("gfortran passes a temporary copy, or a descriptor with the same lower bounds")
@pytest.mark.parametrize(
    "statements",
    [
        format_receive("cells%depth"),
        "model%depths => cells%depth" + format_receive("model%halo"),
        "allocate(halo(0:1))\ncall receive_values(halo)",
    ],
    ids=["component", "contiguous_sibling", "assumed_rank"],
)
def test_nonblocking_receive_into_a_variable_works(project, statements):
    """contiguous_array_refused_as_temporary"""
    declarations = f"""use mpi_f08
{CELL_TYPE}
type model_state
  integer, pointer :: depths(:)
  integer :: halo(2)
end type
type(cell), target :: cells(2)
type(model_state) :: model
type(MPI_Request) :: request
integer, allocatable :: halo(:)"""
    procedure = f"""subroutine receive_values(values)
integer, allocatable :: values(..)
{format_receive("values").replace("', values", "', halo")}
end subroutine"""
    assert project.collect_output(create_source(declarations, statements, procedure)) == " 7 8\n"


@expect_failure("the span of the array is undefined, and may equal that of a pointer to components")
def test_section_of_a_reshape_result_works_whatever_the_stack_held(runner, project):
    if get_compiler_version(runner) != 14:
        pytest.skip("needs gfortran 14; LIBRA_FC selects it")
    procedures = f"""subroutine fill_stack()
integer(8), volatile :: words(2000)
words = 8
end subroutine
subroutine receive_column(values)
integer :: values(:), request
integer, allocatable :: grid(:, :)
grid = reshape(values, [2, size(values) / 2])
{format_receive("grid(:, 2)")}
end subroutine"""
    source = create_source("include 'mpif.h'", "call fill_stack()\ncall receive_column([1, 2, 3, 4])", procedures)
    assert project.collect_output(source, "-O0") == " 7 8\n"


@expect_failure("the call is the same as one with a promoted REAL")
def test_element_of_a_wider_workspace_is_accepted_in_a_nonblocking_call(project):
    statements = """
call MPI_Isend(work(2), 2, MPI_REAL, 0, 0, MPI_COMM_SELF, irequest, ierror)
call MPI_Recv(work(1), 2, MPI_REAL, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(f3.1)', work(1)
"""
    assert project.collect_output(create_source("include 'mpif.h'\nreal(8) :: work(2) = [1, 2]", statements)) == "2.0\n"


@expect_failure("gfortran rejects it with the interface that passes a descriptor")
@pytest.mark.parametrize(
    ("declarations", "statement"),
    [
        ("use mpi\ntype(*) :: buffer(*)", SEND_STATEMENT.format("buffer")),
        ("use first\nuse second", SEND_STATEMENT.format("buffer")),
        ("use first\nexternal buffer", SEND_STATEMENT.format("buffer")),
        ("use first", "call buffer(MPI_Isend)"),
    ],
    ids=["assumed_type", "two_modules", "procedure", "actual_argument"],
)
def test_nonblocking_procedure_compiles_as_with_an_implicit_interface(project, declarations, statement):
    modules = "".join(f"module {name}\ninclude 'mpif.h'\nend\n" for name in ("first", "second"))
    project.build_program(f"{modules}subroutine send_values(buffer)\n{declarations}\n{statement}\nend\nend\n")


@expect_failure("FindMPI keeps only the options -f, -D and -I")
def test_cmake_finds_the_vectorization_parameter(runner, tmp_path):
    """cmake_drops_vectorization_parameter"""
    if not shutil.which("cmake"):
        pytest.skip("cmake is not installed")
    text = "cmake_minimum_required(VERSION 3.22)\nproject(Example Fortran)\nfind_package(MPI REQUIRED)\n"
    (tmp_path / "CMakeLists.txt").write_text(text)
    options = "-G", "Ninja", f"-DMPI_Fortran_COMPILER={get_tool_path('mpifort')}"
    run_checked(runner, "cmake", "-S", tmp_path, "-B", tmp_path / "build", *options)
    assert "vect-max-version-for-alias-checks" in (tmp_path / "build" / "CMakeCache.txt").read_text()


@expect_failure("only mpifort, pkg-config and CMake pass --wrap=free and -fno-tree-pta")
def test_save_of_a_moved_array_is_noticed_with_minimal_options(project):
    declarations = "use mpi\nuse mpix\ninteger, allocatable :: field(:)\ninteger :: mixed(100) = 1"
    statements = """
allocate(field(100))
call MPIX_Checkpoint_register('field', field, 400)
field = cshift(mixed, 1)
call MPIX_Checkpoint_save(1_8)
"""
    build_with_minimal_options(project, create_source(declarations, statements))
    assert "has freed the memory of region" in project.run_program("--checkpoint-dir", "checkpoints").stderr


@expect_failure("a hidden and stripped copy of the common block cannot be located")
def test_in_place_works_in_a_stripped_private_copy_of_the_constants(project):
    """K32"""
    statements = """
number = 1
call MPI_Allreduce(MPI_IN_PLACE, number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(i0)', number
"""
    project.build_without_wrapper(create_source("use mpi", statements), "-O2", "-fwhole-program", "-no-pie", "-s")
    assert project.run_program().stdout == "1\n"


@expect_failure("a default INTEGER has 32 bits")
def test_removed_address_function_reports_a_truncated_address(project):
    """K23"""
    statements = """
call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, ierror)
call MPI_Address(number, iaddress, ierror)
print '(l1)', ierror /= MPI_SUCCESS .or. iaddress == loc(number)
"""
    assert project.collect_output(create_source("include 'mpif.h'", statements)) == "T\n"


@expect_failure("a buffer that %VAL passes is told from a descriptor by its contents")
def test_buffer_by_value_that_resembles_a_descriptor_is_transferred(project):
    # The words are a base, an offset, an element size of 8, and the rank 0 with the type INTEGER.
    statements = """
words = [loc(other), 0_8, 8_8, 2_8**40, 8_8]
call MPI_Isend(%val(loc(words)), 1, MPI_INTEGER8, 0, 0, MPI_COMM_SELF, irequest, ierror)
call MPI_Recv(received, 1, MPI_INTEGER8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(l1)', received == words(1)
"""
    project.build_program(create_source("use mpi\ninteger(8) :: words(5), received, other = 0", statements))
    check_right_or_refused(project.run_program(), "T\n")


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


@expect_failure("only MPI_Init checks the imports")
def test_library_with_a_removed_symbol_is_refused_when_it_is_loaded_after_initialization(runner, tmp_path):
    """The rest of old_fortran_binary_dies_at_first_nonblocking_call"""
    (tmp_path / "old.c").write_text("void mpi_isend_cfi_(void);\nvoid start_send(void) { mpi_isend_cfi_(); }\n")
    (tmp_path / "main.c").write_text("""
#include <dlfcn.h>
#include <mpi.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  ((void (*)(void))dlsym(dlopen("./old.so", RTLD_LAZY), "start_send"))();
  return MPI_Finalize();
}
""")
    mpicc = get_tool_path("mpicc")
    run_checked(runner, mpicc, "-shared", "-fPIC", "-Wl,-z,lazy", "old.c", "-o", "old.so", cwd=tmp_path)
    run_checked(runner, mpicc, "main.c", "-o", "main", cwd=tmp_path)
    assert "rebuild" in runner.run_mpiexec("-n", 1, "./main", cwd=tmp_path).stderr
