"""Open bugs of the Fortran bindings and of the flush at an abort."""

import platform
import sys

import pytest

from support.fortran_programs import (
    CELL_TYPE,
    IMPLICIT_INTERFACE_DECLARATIONS,
    FortranProject,
    build_with_minimal_options,
    build_with_mixed_modules,
    create_address_by_value_source,
    create_component_pointer_source,
    create_constant_section_source,
    create_reshape_source,
    create_source,
    format_receive,
)
from support.known_issues import mark_timing_dependent_bug
from support.paths import BUILD_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def check_right_or_refused(result, expected):
    assert result.stdout == expected or "fatal error" in result.stderr


def get_compiler_version(runner):
    return int(run_checked(runner, get_tool_path("mpifort"), "-dumpversion").split(".")[0])


@pytest.fixture
def project(runner, tmp_path):
    return FortranProject(runner, tmp_path)


@expect_failure("the blocking calls of the default module pass no descriptors")
def test_default_datatype_for_a_promoted_real_is_noticed_with_minimal_options(project):
    """fortran/known_k14_promoted_real_wrong_sum"""
    statements = """
call MPI_Allreduce([1.5, 2.5], sums, 2, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(2f4.1)', sums
"""
    build_with_minimal_options(project, create_source("use mpi\nreal :: sums(2) = 0", statements), "-fdefault-real-8")
    check_right_or_refused(project.run_program(), " 1.5 2.5\n")


@expect_failure("an internal error of gfortran 12")
def test_imaginary_parts_of_a_section_compile(runner, project):
    """fortran/imaginary_part_section_crashes_compiler"""
    if get_compiler_version(runner) != 12:
        pytest.skip("needs gfortran 12")
    statement = "call MPI_Bcast(modes(2:3)%im, 2, MPI_REAL8, 0, MPI_COMM_SELF)"
    project.build_program(create_source("use mpi_f08\ncomplex(8) :: modes(4)", statement))


@expect_failure("without an interface, gfortran 12 copies the section back into the constant")
def test_include_file_sends_a_strided_section_of_a_constant(runner, project):
    if get_compiler_version(runner) != 12:
        pytest.skip("needs gfortran 12")
    assert project.collect_output(create_constant_section_source("include 'mpif.h'"), "-O0") == " 7 8\n"


@expect_failure("without Libra's options, nothing intercepts the unpacking of the copy")
def test_section_in_a_nonblocking_call_of_the_plain_include_file_is_noticed_with_minimal_options(project):
    """The rest of fortran/known_k13_plain_mpif_section_wrong_data"""
    source = create_source("include 'mpif.h'\ninteger :: grid(2, 2) = 0, request", format_receive("grid(1, :)"))
    build_with_minimal_options(project, source, f"-I{BUILD_DIRECTORY}/include/libra/plain")
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("gfortran does not pack an associate name for a dummy argument without a descriptor")
@pytest.mark.parametrize(
    "call",
    [
        "call MPI_Allreduce(row, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)",
        """call MPI_Iallreduce(row, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, irequest, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)""",
    ],
    ids=["blocking", "nonblocking"],
)
def test_associate_name_with_gaps_is_noticed_without_an_interface(project, call):
    """associate_row_sends_wrong_elements"""
    statements = f"grid(1, :) = [7, 8]\nassociate(row => grid(1:1, :))\n{call}\nend associate\nprint '(2i2)', sums"
    declarations = f"{IMPLICIT_INTERFACE_DECLARATIONS}\ninteger :: grid(2, 2) = 0, sums(2)"
    project.build_program(create_source(declarations, statements))
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("gfortran packs a pointer dummy argument without its span")
def test_pointer_to_components_is_noticed_without_an_interface(project):
    project.build_program(create_component_pointer_source(IMPLICIT_INTERFACE_DECLARATIONS))
    check_right_or_refused(project.run_program(), " 7 8\n")


@expect_failure("its descriptor equals that of a section of such a pointer, whose base is wrong")
def test_pointer_to_components_works_with_mpi_f08(project):
    assert project.collect_output(create_component_pointer_source("use mpi_f08")) == " 7 8\n"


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


@expect_failure("the name copies the undefined span of the array, and may also stand for components")
def test_associate_name_of_a_reshape_result_works(runner, project):
    """associate-of-reshape-result-is-refused"""
    if get_compiler_version(runner) != 14:
        pytest.skip("needs gfortran 14; LIBRA_FC selects it")
    statements = """associate(column => grid(:, 2))
call MPI_Bcast(column, 2, MPI_INTEGER, 0, MPI_COMM_SELF, ierror)
print '(2i2)', column
end associate"""
    source = create_reshape_source("use mpi").replace(format_receive("grid(:, 2)"), statements)
    assert project.collect_output(source, "-O0") == " 3 4\n"


@expect_failure("the generic interfaces of the two modules are ambiguous")
def test_nonblocking_call_compiles_with_two_compiled_modules_that_export_the_include_file(project):
    modules = "".join(f"module {name}\ninclude 'mpif.h'\nend\n" for name in ("first", "second"))
    project.compile_source(modules, "-c", file_name="modules.f90")
    project.build_program("use first\nuse second\ncall MPI_Isend(1, 1, itype, 0, 0, icomm, irequest, ierror)\nend\n")


@expect_failure("the call has no descriptor, and the value of its datatype is known only at run time")
def test_variable_datatype_compiles_after_an_unpromoted_module_that_exports_mpi(project):
    statements = "if (kind(value) == 8) itype = MPI_REAL8\ncall MPI_Bcast(value, 1, itype, 0, MPI_COMM_SELF, ierror)"
    result = build_with_mixed_modules(
        project, "library model", "integer :: itype = MPI_REAL", statements, "-fdefault-real-8"
    )
    assert result.exit_status == 0


@expect_failure("--wrap does not apply to the library's own call of mpi_bcast_")
def test_call_with_a_descriptor_reaches_a_linker_wrapper(project):
    wrapper = "subroutine wrap() bind(C, name='__wrap_mpi_bcast_')\nprint '(a)', 'intercepted'\nend\n"
    project.compile_source(wrapper, "-c", file_name="wrapper.f90")
    statements = "values => numbers\ncall MPI_Bcast(values, 2, MPI_INTEGER, 0, MPI_COMM_SELF, ierror)"
    source = create_source("use mpi\ninteger, target :: numbers(2) = 0\ninteger, pointer :: values(:)", statements)
    assert project.collect_output(source, "wrapper.o", "-Wl,--wrap=mpi_bcast_") == "intercepted\n"


@expect_failure("Meson's pkgconfig.generate drops the repeated -I that carries -B through its filter")
def test_options_for_meson_have_no_repeated_word(runner, tmp_path):
    script = "import subprocess, sys\nsubprocess.run([sys.argv[1], '--showme:compile'])\n"
    (tmp_path / "meson.py").write_text(script)
    words = run_checked(runner, sys.executable, "meson.py", get_tool_path("mpifort"), cwd=tmp_path).split()
    assert len(words) == len(set(words))


@expect_failure("an external procedure has no .mod file that could say that it retains its argument")
def test_variable_that_an_external_procedure_receives_into_is_current(project):
    receive = "call MPI_Irecv(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)"
    helper = f"subroutine start_receive(number, irequest)\nuse mpi\n{receive}\nend\n"
    project.compile_source(helper, "-c", file_name="helper.f90")
    statements = """
call start_receive(number, irequest)
number_before = number
call MPI_Send(87654321, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(l1)', number /= number_before
"""
    project.build_program(create_source("use mpi", statements), "-O2", "helper.o")
    check_right_or_refused(project.run_program(), "T\n")


@expect_failure("only mpifort, pkg-config and CMake pass -fno-tree-pta")
def test_stale_variable_after_a_restore_is_noticed_with_minimal_options(project):
    helper = "subroutine register_number(number)\nuse mpix\ncall MPIX_Checkpoint_register('number', number, 4)\nend\n"
    project.compile_source(helper, "-c", file_name="helper.f90")
    interface = "interface\nsubroutine register_number(number)\nend\nend interface"
    statements = """
number = 1
call register_number(number)
call MPIX_Checkpoint_save(1_8)
number = 5
call MPIX_Checkpoint_restore(step, is_found)
print '(i0)', number + 10
"""
    source = create_source(f"use mpi\nuse mpix\n{interface}\ninteger(8) :: step\nlogical :: is_found", statements)
    build_with_minimal_options(project, source, "-O2", "helper.o")
    check_right_or_refused(project.run_program("--checkpoint-dir", "checkpoints"), "11\n")


@expect_failure("a hidden and stripped copy of the common block cannot be located")
def test_in_place_works_in_a_stripped_private_copy_of_the_constants(project):
    statements = """
number = 1
call MPI_Allreduce(MPI_IN_PLACE, number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(i0)', number
"""
    build_with_minimal_options(project, create_source("use mpi", statements), "-O2", "-fwhole-program", "-no-pie", "-s")
    assert project.run_program().stdout == "1\n"


@expect_failure("only the link options for Fortran add the note that locates a hidden and stripped copy")
def test_in_place_works_in_a_stripped_private_copy_that_mpicc_has_linked(project):
    source = """subroutine run_solver() bind(C)
use mpi
call MPI_Init(ierror)
number = 1
call MPI_Allreduce(MPI_IN_PLACE, number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
call MPI_Finalize(ierror)
end
"""
    project.compile_source(source, "-c", "-fPIC", file_name="solver.f90")
    (project.directory / "exports.map").write_text("{ global: run_solver; local: *; };\n")
    (project.directory / "main.c").write_text("void run_solver(void);\nint main(void) { run_solver(); }\n")
    library_arguments = "-shared", "-s", "-Wl,--version-script=exports.map", "solver.o", "-o", "libsolver.so"
    for arguments in library_arguments, ("main.c", "./libsolver.so", "-o", "program"):
        run_checked(project.runner, get_tool_path("mpicc"), *arguments, cwd=project.directory)
    result = project.run_program()
    assert result.exit_status == 0, result.stderr


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the range of 2 GiB is that of the x86-64 small code model")
@expect_failure("the linker puts the common block of the constants after the array, out of the range of a relocation")
def test_static_array_above_2_gib_links_in_the_small_code_model(project):
    statements = "call MPI_Allreduce(MPI_IN_PLACE, field, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierror)"
    project.build_program(create_source("use mpi\nreal(8), save :: field(300000000)", statements))


@expect_failure("a default INTEGER has 32 bits")
def test_removed_address_function_reports_a_truncated_address(project):
    statements = """
call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, ierror)
call MPI_Address(number, iaddress, ierror)
print '(l1)', ierror /= MPI_SUCCESS .or. iaddress == loc(number)
"""
    assert project.collect_output(create_source("include 'mpif.h'", statements)) == "T\n"


@expect_failure("a buffer that %VAL passes is told from a descriptor by its contents")
def test_buffer_by_value_that_resembles_a_descriptor_is_transferred_with_mpi_f08(project):
    project.build_program(create_address_by_value_source("use mpi_f08\ntype(MPI_Request) :: irequest"))
    check_right_or_refused(project.run_program(), "T\n")


@mark_timing_dependent_bug("a flush is abandoned after 2 s")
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


@expect_failure("the targets of --wrap in libmpi_fortran.a have default visibility")
def test_shared_library_exports_no_wrapper_symbol(runner, project, tmp_path):
    """shared-library-exports-wrap-symbols"""
    project.compile_source("subroutine solve\nend\n", "-shared", "-fPIC", "-o", "libsolver.so")
    assert "__wrap_" not in run_checked(runner, "nm", "-D", "--defined-only", "libsolver.so", cwd=tmp_path)
