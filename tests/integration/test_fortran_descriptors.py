"""Each form of buffer gives the right bytes or MPI_ERR_BUFFER, whatever the stack held before."""

import pytest

from support.fortran_programs import BINDING_DECLARATIONS, FortranProject, read_program_source
from support.toolchain import requires_fortran

pytestmark = requires_fortran

COMPONENT_POINTERS = {f"{prefix}component_pointer{suffix}" for prefix in ("", "heap_") for suffix in ("", "_section")}


@pytest.fixture
def project(runner, tmp_path):
    return FortranProject(runner, tmp_path)


@pytest.mark.parametrize("optimization", ["-O0", "-O2"])
@pytest.mark.parametrize("is_nonblocking", [0, 1])
@pytest.mark.parametrize("binding", range(3))
def test_buffer_is_transferred_or_refused(project, binding, is_nonblocking, optimization):
    options = [optimization, "-fno-inline", "-w", f"-DBINDING={binding}", f"-DCALL_MODE={is_nonblocking}"]
    # Only under this option do the blocking calls of mpif.h and the module mpi pass descriptors.
    options += ["-fdefault-real-8"] * (not is_nonblocking)
    output = project.collect_output(read_program_source("buffer_forms.F90"), *options)
    forms = {"right": set(), "refused": set(), "wrong": set()}
    for line in output.splitlines():
        name, outcome = line.split()
        forms[outcome].add(name)
    assert forms["wrong"] == set()
    # gfortran 14 may pass an undefined span for it.
    forms["refused"].discard("section_of_reshape_result")
    assert forms["refused"] == COMPONENT_POINTERS | ({"receive_into_component"} if is_nonblocking else set())
    assert {"pack_result", "section_of_reshape_result", "null_address_by_value"} <= forms["right"]


@pytest.mark.parametrize("declarations", BINDING_DECLARATIONS)
def test_expression_of_the_receive_variable_is_a_separate_buffer(project, declarations):
    source = f"""
{declarations}
number = 2
call MPI_Init(ierror)
call MPI_Allreduce((number), number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
call MPI_Allreduce(number + 0, number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(i0)', number
call MPI_Finalize(ierror)
end
"""
    assert project.collect_output(source, "-fdefault-real-8", rank_count=2) == "8\n" * 2


@pytest.mark.parametrize("options", [[], ["-fdefault-real-8"]])
@pytest.mark.parametrize(
    "declarations",
    [
        "use mpi",
        "include 'mpif.h'",
        "include 'mpif.h'\nexternal MPI_Isend",
        "implicit none\ninclude 'mpif.h'\ninteger ierror, irequest, number",
    ],
)
def test_nonblocking_procedure_as_an_actual_argument_works(project, declarations, options):
    source = """
{declarations}
call MPI_Init(ierror)
call send_value(MPI_Isend, MPI_INTEGER, MPI_COMM_SELF, irequest)
call MPI_Recv(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(i0)', number
call MPI_Finalize(ierror)
end
subroutine send_value(start_send, itype, icomm, irequest)
external start_send
integer, save :: number = 7
call start_send(number, 1, itype, 0, 0, icomm, irequest, ierror)
end
"""
    assert project.collect_output(source.format(declarations=declarations), *options) == "7\n"


@pytest.mark.parametrize("standard", ["f95", "f2003", "f2008", "f2018"])
def test_module_compiles_under_promotion_and_each_standard(project, standard):
    project.build_program("use mpi\nend\n", "-fdefault-real-8", f"-std={standard}", "-pedantic", "-Werror")


def test_include_file_and_module_in_one_file_give_no_warning(project):
    source = "subroutine first\nuse mpi\nend\nsubroutine second\ninclude 'mpif.h'\nend\ninclude 'mpif.h'\nend\n"
    project.build_program(source, "-Werror")


def test_preprocessed_include_file_is_independent_of_macros(project):
    names = *"ABCDEFGHIJKLMNYZ", *"abcdkmn", "COMPLEX", "TYPE", "NAME", "TARGET", "BIND", "INTERFACE", "INTENT", "IN"
    names += "DIM", "ABS", "KIND"
    project.build_program('#include "mpif.h"\nend\n', *(f"-D{name}=100" for name in names))


@pytest.mark.parametrize(
    "statement",
    [
        "call MPI_Bcast(values, 2, MPI_REAL, 0, MPI_COMM_WORLD, ierror)",
        "call MPI_Pack_external('external32', values(:2), 2, MPI_REAL, text, 8_8, position, ierror)",
        "call MPI_Isend(values, 2, MPI_REAL, 0, 0, MPI_COMM_WORLD, irequest, ierror)",
    ],
    ids=["assumed_size", "external", "nonblocking"],
)
@pytest.mark.parametrize("declarations", BINDING_DECLARATIONS[:2])
def test_default_datatype_for_a_promoted_array_is_an_error_in_every_call(project, declarations, statement):
    source = f"""
call pass_values([1.0, 2.0])
end
subroutine pass_values(values)
{declarations}
real :: values(*)
character(len=8) :: text
integer(8) :: position = 0
call MPI_Init(ierror)
call MPI_Pack_external('external32', [1, 2], 2, MPI_INTEGER, text, 8_8, position, ierror)
position = 0
{statement}
call MPI_Finalize(ierror)
end
"""
    project.build_program(source, "-fdefault-real-8")
    assert "has real numbers of 8 bytes, but those of MPI_REAL have 4" in project.run_program().stderr


@pytest.mark.parametrize("size", [4, 16])
def test_include_file_does_not_compile_if_its_timer_would_have_another_kind(project, size):
    source = "include 'mpif.h'\nend\n"
    assert project.compile_source(source, "-c", "-freal-4-real-8").exit_status == 0
    assert project.compile_source(source, "-c", f"-freal-8-real-{size}").exit_status == 1


def test_include_file_allows_an_external_statement(project):
    source = """
include 'mpif.h'
external MPI_Irecv
integer :: grid(2, 2) = 0
call MPI_Init(ierror)
call MPI_Irecv(grid(1, :), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(4i2)', grid
call MPI_Finalize(ierror)
end
"""
    assert project.collect_output(source) == " 7 0 8 0\n"


@pytest.mark.parametrize("options", [[], ["-std=f95"]], ids=["default", "plain"])
def test_include_file_allows_variables_with_the_names_of_intrinsics(project, options):
    source = "subroutine fill(dim, abs)\nimplicit none\ninclude 'mpif.h'\ninteger dim, abs, kind\nend\nend\n"
    project.build_program(source, *options)


def test_block_of_a_null_neighbor_may_lie_outside_a_section(project):
    source = """
use mpi_f08
integer :: field(2, 2), halo(2, 2, 3) = 0, offsets(2), last
type(MPI_Comm) :: grid
call MPI_Init()
call MPI_Cart_create(MPI_COMM_WORLD, 1, [2], [.false.], .false., grid)
call MPI_Comm_rank(grid, irank)
field = 7
offsets = merge([-1, 1], [1, 2], irank == 0)
call MPI_Neighbor_alltoallv(field(1, :), [1, 1], offsets, MPI_INTEGER, &
                            halo(1, :, 1), [1, 1], offsets, MPI_INTEGER, grid)
call MPI_Neighbor_alltoallw(field(1, :), [1, 1], 4_8 * offsets, [MPI_INTEGER, MPI_INTEGER], &
                            halo(1, :, 2), [1, 1], 4_8 * offsets, [MPI_INTEGER, MPI_INTEGER], grid)
print '(4i2)', halo(1, :, :2)
halo = 0
last = 2 - irank
call MPI_Neighbor_allgather(field, 2, MPI_INTEGER, halo(1, :, :last), 2, MPI_INTEGER, grid)
if (any(halo(1, :, last) /= 7) .or. sum(halo) /= 14) error stop 'wrong halo'
call MPI_Finalize()
end
"""
    assert project.collect_output(source, rank_count=2) == " 0 7 0 7\n" * 2
