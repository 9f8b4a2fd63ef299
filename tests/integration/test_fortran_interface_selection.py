"""Each source file gets the variant of the bindings under which it compiles and passes its buffers correctly."""

import sys

import pytest

from support.fortran_programs import (
    BINDING_DECLARATIONS,
    CELL_TYPE,
    IMPLICIT_INTERFACE_DECLARATIONS,
    FortranProject,
    build_with_mixed_modules,
    build_with_profiling_library,
    create_address_by_value_source,
    create_component_pointer_source,
    create_constant_section_source,
    create_reshape_source,
    create_source,
    format_receive,
)
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

INTEGER_BINDINGS = BINDING_DECLARATIONS[:2]
PROMOTION_ERROR = "has real numbers of 8 bytes, but those of MPI_REAL have 4"
UNPROVEN_NAME_ERROR = "is an ASSOCIATE name that may be noncontiguous"
REAL_SUM = "call MPI_Allreduce([1.5, 2.5], sums, 2, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, ierror)"
PARTICLE_MODULE = """
module particles
type particle
  integer :: position = 0
contains
  procedure, nopass :: move_particle
end type
contains
subroutine move_particle
end subroutine
end module
"""
PARTICLE_DECLARATIONS = f"{PARTICLE_MODULE}use particles\ninclude 'mpif.h'\ntype(particle) :: items(3)\ninteger request"
ASSOCIATE_STATEMENTS = """
grid = reshape([1, 2, 3, 4, 5, 6], [3, 2])
associate(row => {selector})
  call MPI_Allreduce(row, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)
end associate
print '(2i2)', sums
"""

at_each_optimization = pytest.mark.parametrize("optimization", ["-O0", "-O2"])


@pytest.fixture
def project(runner, tmp_path):
    return FortranProject(runner, tmp_path)


def create_associate_source(declarations, selector):
    return create_source(
        f"{declarations}\ninteger :: grid(3, 2), sums(2)", ASSOCIATE_STATEMENTS.format(selector=selector)
    )


@pytest.mark.parametrize("declarations", INTEGER_BINDINGS)
def test_default_datatype_for_a_promoted_real_is_an_error_without_the_wrapper(project, declarations):
    project.build_without_wrapper(create_source(f"{declarations}\nreal :: sums(2)", REAL_SUM), "-fdefault-real-8")
    assert PROMOTION_ERROR in project.run_program().stderr


def test_cmake_keeps_all_compile_options(runner, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text("""
cmake_minimum_required(VERSION 3.22)
project(Example C Fortran)
find_package(MPI REQUIRED COMPONENTS Fortran)
add_executable(program program.f90 library.c)
set_source_files_properties(program.f90 PROPERTIES COMPILE_OPTIONS "-fdefault-real-8;-g")
set_source_files_properties(library.c PROPERTIES COMPILE_OPTIONS -Werror)
target_link_libraries(program MPI::MPI_Fortran)
""")
    (tmp_path / "program.f90").write_text(create_source("use mpi\nreal :: sums(2)", REAL_SUM))
    (tmp_path / "library.c").write_text("int number;\n")
    mpifort, build_directory = get_tool_path("mpifort"), tmp_path / "build"
    flags = " ".join(word for word in run_checked(runner, mpifort, "-showme:link").split() if "-fsanitize" in word)
    options = "-G", "Ninja", f"-DMPI_Fortran_COMPILER={mpifort}"
    environment = {"CFLAGS": flags, "FFLAGS": flags}
    run_checked(runner, "cmake", "-S", tmp_path, "-B", build_directory, *options, environment=environment)
    run_checked(runner, "cmake", "--build", build_directory)
    # The debugging information records the compiler's options.
    assert b"-fallow-argument-mismatch" in (build_directory / "CMakeFiles/program.dir/program.f90.o").read_bytes()
    assert PROMOTION_ERROR in runner.run_mpiexec("-n", 1, build_directory / "program").stderr


@pytest.mark.parametrize("drops_duplicates", [False, True])
def test_options_that_meson_keeps_select_the_interfaces(runner, project, tmp_path, drops_duplicates):
    """The script stands in for dependency('mpi') of Meson, whose pkgconfig.generate drops duplicates."""
    (tmp_path / "meson.py").write_text("""
import subprocess, sys
keeps_next_word = False
for word in subprocess.check_output([sys.argv[1], "--showme:compile"], text=True).split():
    if word.startswith(("-D", "-f", "-I", "-W")):
        print(word)
        keeps_next_word |= word == "-I"
    elif keeps_next_word:
        print(word)
        keeps_next_word = False
""")
    mpifort = get_tool_path("mpifort")
    options = run_checked(runner, sys.executable, "meson.py", mpifort, cwd=tmp_path).split()
    if drops_duplicates:
        options = list(dict.fromkeys(options))
    options += run_checked(runner, mpifort, "--showme:link").split()
    (tmp_path / "program.f90").write_text(create_associate_source("use mpi", "grid(2, :)"))
    compiler = run_checked(runner, mpifort, "-show").split()[0]
    run_checked(runner, compiler, "-Werror", "program.f90", "-o", "program", *options, cwd=tmp_path)
    assert project.run_program().stdout == " 2 5\n"


def test_default_datatype_for_a_wider_assumed_size_array_of_mpi_f08_is_an_error_only_under_promotion(project):
    procedure = """subroutine broadcast_values(values)
real(8) :: values(*)
call MPI_Bcast(values, 2, MPI_REAL, 0, MPI_COMM_SELF)
end subroutine"""
    declarations = "use mpi_f08, only: MPI_Init, MPI_Finalize, MPI_Bcast, MPI_REAL, MPI_COMM_SELF\nreal(8) :: field(2)"
    source = create_source(declarations, "call broadcast_values(field)", procedure)
    assert project.collect_output(source) == ""
    for options in "-O0", "-O2 -flto -Wl,--gc-sections -s":
        project.build_program(source, "-fdefault-real-8", *options.split())
        assert PROMOTION_ERROR in project.run_program().stderr


@pytest.mark.parametrize("declarations", INTEGER_BINDINGS)
def test_element_of_a_wider_workspace_is_an_error_only_under_promotion(project, declarations):
    statements = """
call MPI_Isend(work(2), 2, MPI_REAL, 0, 0, MPI_COMM_SELF, irequest, ierror)
call MPI_Recv(work(1), 2, MPI_REAL, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(f3.1)', work(1)
"""
    source = create_source(f"{declarations}\nreal(8) :: work(2) = [1, 2]", statements)
    assert project.collect_output(source) == "2.0\n"
    project.build_without_wrapper(source, "-fdefault-real-8")
    assert PROMOTION_ERROR in project.run_program().stderr


@at_each_optimization
@pytest.mark.parametrize(
    ("declarations", "option"),
    [
        ("include 'mpif.h'", "-plain-mpif"),
        ("include 'mpif.h'", "-std=f2008"),
        ("use mpi, only: MPI_INTEGER, MPI_COMM_SELF, MPI_STATUS_IGNORE", "-fdump-tree-original"),
    ],
)
def test_component_in_a_nonblocking_call_without_an_interface_does_not_compile(
    project, declarations, option, optimization
):
    declarations += f"\n{CELL_TYPE}\ntype(cell) :: cells(2)\ninteger :: request"
    result = project.compile_source(create_source(declarations, format_receive("cells%depth")), option, optimization)
    assert result.exit_status == 1
    assert "in the main program, a buffer of MPI_IRECV is a temporary copy" in result.stderr


@at_each_optimization
@pytest.mark.parametrize(
    "declarations", ["include 'mpif.h'", "use mpi, only: MPI_INTEGER, MPI_COMM_SELF, MPI_STATUS_IGNORE"]
)
def test_nonblocking_call_without_an_interface_or_the_wrapper_refuses_only_a_strided_array(
    project, declarations, optimization
):
    procedure = f"subroutine receive_values(values)\ninteger :: values(:), request{format_receive('values')}end"
    statements = "call receive_values(grid(:, 1))\ncall receive_values(grid(1, :))"
    source = create_source(f"{declarations}\ninteger :: grid(2, 2) = 0", statements, procedure)
    assert project.build_without_wrapper(source, "-std=f2008", optimization).exit_status == 0
    result = project.run_program()
    assert (result.exit_status, result.stdout) == (1, " 7 8\n")
    assert "the buffer is a copy of a noncontiguous array section" in result.stderr


@at_each_optimization
def test_include_file_accepts_a_contiguous_array_of_a_type_with_a_bound_procedure(project, optimization):
    source = create_source(PARTICLE_DECLARATIONS, format_receive("items(:2)") + format_receive("items(::2)"))
    project.build_program(source, optimization, "-pipe")
    result = project.run_program()
    assert (result.exit_status, result.stdout) == (1, " 7 8\n")
    assert "the buffer is a copy of a noncontiguous array section" in result.stderr


def test_promoted_file_with_a_default_datatype_keeps_its_descriptors(project):
    statements = format_receive("items(:2)") + REAL_SUM
    source = create_source(f"{PARTICLE_DECLARATIONS}\nreal :: sums(2)", statements)
    assert project.compile_source(source, "-fdefault-real-8").exit_status == 1
    assert project.collect_output(source.replace("MPI_REAL", "MPI_REAL8"), "-fdefault-real-8") == " 7 8\n"


def test_module_accepts_an_assumed_type_buffer(project):
    statements = format_receive("values").replace("', values", "', halo")
    procedure = f"subroutine receive_values(values)\ntype(*) :: values(*)\ninteger :: request{statements}end"
    source = create_source("use mpi\ninteger :: halo(2) = 0", "call receive_values(halo)", procedure)
    assert project.collect_output(source, "-O2") == " 7 8\n"


@pytest.mark.parametrize(
    "statements",
    [
        "use first\nuse second\ncall MPI_Isend(buffer, 4, itype, 0, 0, icomm, irequest, ierror)",
        "use first\nexternal buffer\ncall MPI_Isend(buffer, 4, itype, 0, 0, icomm, irequest, ierror)",
        "include 'mpif.h'\nexternal MPI_Isend\ncall buffer(MPI_Isend)",
        "use first\ncall buffer(MPI_Isend)",
    ],
    ids=["two_modules", "procedure", "actual_argument", "undeclared_actual_argument"],
)
def test_nonblocking_procedure_compiles_as_with_an_implicit_interface(project, statements):
    modules = "".join(f"module {name}\ninclude 'mpif.h'\nend\n" for name in ("first", "second"))
    project.build_program(f"{modules}subroutine send_values(buffer, itype, icomm)\n{statements}\nend\nend\n")


def test_error_in_the_source_is_reported_once(project):
    result = project.compile_source("include 'mpif.h'\nnumber = \nend\n")
    assert (result.exit_status, result.stderr.count("Error")) == (1, 1)


@at_each_optimization
@pytest.mark.parametrize("declarations", INTEGER_BINDINGS)
@pytest.mark.parametrize("selector", ["grid(2, :)", "grid(2:2, :)"])
def test_blocking_call_transfers_a_noncontiguous_associate_name(project, declarations, selector, optimization):
    assert project.collect_output(create_associate_source(declarations, selector), optimization) == " 2 5\n"


@pytest.mark.parametrize("option", ["-fno-automatic", "-fmax-stack-var-size=0"])
def test_blocking_call_transfers_an_associate_name_with_a_static_descriptor(project, option):
    procedure = f"subroutine sum_row\ninteger :: grid(3, 2), sums(2){ASSOCIATE_STATEMENTS}end"
    source = create_source("use mpi", "call sum_row", procedure.format(selector="grid(2, :)"))
    assert project.collect_output(source, option) == " 2 5\n"


def test_only_a_strided_associate_name_does_not_compile_without_descriptors(project):
    result = project.compile_source(create_associate_source(IMPLICIT_INTERFACE_DECLARATIONS, "grid(2, :)"))
    assert result.exit_status == 1
    assert "a buffer of MPI_ALLREDUCE is the ASSOCIATE name of a strided section" in result.stderr
    assert project.collect_output(create_associate_source(IMPLICIT_INTERFACE_DECLARATIONS, "grid(:, 2)")) == " 4 5\n"


def test_module_with_an_associate_name_exports_the_default_interfaces(project):
    statements = ASSOCIATE_STATEMENTS.format(selector="grid(2, :)")
    module = f"module rows\nuse mpi\ncontains\nsubroutine sum_row\ninteger :: grid(3, 2), sums(2){statements}end\nend\n"
    assert project.compile_source(module, "-c", file_name="rows.f90").exit_status == 0
    statements = "call MPI_Bcast(ierror, 0, MPI_INTEGER, 0, MPI_COMM_SELF, ierror)\ncall sum_row"
    assert project.collect_output(create_source("use rows\nuse mpi", statements), "rows.o") == " 2 5\n"


@at_each_optimization
@pytest.mark.parametrize("declarations", INTEGER_BINDINGS)
def test_buffer_by_value_that_resembles_a_descriptor_is_transferred(project, declarations, optimization):
    assert project.collect_output(create_address_by_value_source(declarations), optimization) == "T\n"


@at_each_optimization
@pytest.mark.parametrize("declarations", INTEGER_BINDINGS)
def test_pointer_to_components_in_a_blocking_call_is_an_error(project, declarations, optimization):
    project.build_program(create_component_pointer_source(declarations), optimization)
    assert "sendbuf has elements of 4 bytes at a distance of 8" in project.run_program().stderr


@pytest.mark.parametrize("buffer", ["field%values", "field%values(2:3)"])
def test_pointer_component_that_points_to_components_is_an_error_in_optimized_code(project, buffer):
    declarations = f"""include 'mpif.h'
{CELL_TYPE}
type view
  integer, pointer :: values(:)
end type
type(cell), target :: cells(3)
type(view) :: depths"""
    procedure = f"""subroutine broadcast_field(field)
type(view) :: field
call MPI_Bcast({buffer}, 2, MPI_INTEGER, 0, MPI_COMM_SELF, ierror)
end subroutine"""
    statements = "depths%values => cells%depth\ncall broadcast_field(depths)"
    project.build_program(create_source(declarations, statements, procedure), "-O2")
    assert "buffer has elements of 4 bytes at a distance of 8" in project.run_program().stderr


@pytest.mark.parametrize("options", ["-O0", "-O2 -g -pipe", "-O0 -flto"])
@pytest.mark.parametrize("declarations", BINDING_DECLARATIONS)
def test_section_of_a_reshape_result_works_whatever_the_stack_held(project, declarations, options):
    declarations += "\ntype(MPI_Request) :: request" if "f08" in declarations else "\ninteger :: request"
    assert project.collect_output(create_reshape_source(declarations), *options.split()) == " 7 8\n"


def test_nonblocking_call_of_the_include_file_without_ierror_does_not_compile(project):
    statement = "call MPI_Isend(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest)"
    assert project.compile_source(create_source("include 'mpif.h'", statement)).exit_status == 1


def test_blocking_call_refuses_only_a_strided_polymorphic_array_in_a_file_with_a_pointer(project):
    procedure = """subroutine gather_values(values)
class(*) :: values(:)
call MPI_Allgather(values, 8, MPI_BYTE, output, 8, MPI_BYTE, MPI_COMM_SELF, ierror)
print '(2i2)', output
end subroutine"""
    statements = "allocate(output(2))\ncall gather_values(input(:2))\ncall gather_values(input(::2))"
    declarations = "use mpi\ninteger :: input(3) = [7, 8, 9]\ninteger, pointer :: output(:)"
    project.build_program(create_source(declarations, statements, procedure))
    result = project.run_program()
    assert result.stdout == " 7 8\n"
    assert "sendbuf is polymorphic" in result.stderr


@pytest.mark.parametrize("options", [[], ["-Jmodules"]])
def test_unchanged_module_with_a_pointer_buffer_keeps_its_file(project, tmp_path, options):
    statement = "call MPI_Bcast(values, 1, MPI_INTEGER, 0, MPI_COMM_SELF, ierror)"
    source = (
        f"module halo\nuse mpi\ncontains\nsubroutine send(values)\ninteger, pointer :: values(:)\n{statement}\nend\nend"
    )
    module_path = "modules/" * len(options) + "halo.mod"
    (tmp_path / "modules").mkdir()
    modification_times = set()
    for _ in range(2):
        assert project.compile_source(source, "-c", "-MD", *options).exit_status == 0
        modification_times.add((tmp_path / module_path).stat().st_mtime_ns)
    assert len(modification_times) == 1
    assert module_path in (tmp_path / "program.d").read_text().split()
    assert b"mpi_bcast_fts_" in (tmp_path / "program.o").read_bytes()


@pytest.mark.parametrize(
    "command",
    ['"$0" -E program.F90 -o expanded.f90 && "$0" -fpreprocessed expanded.f90', '"$0" -ffree-form -x f95-cpp-input -'],
    ids=["preprocessed", "stdin"],
)
def test_associate_name_is_transferred_from_a_source_that_another_command_wrote(runner, project, tmp_path, command):
    (tmp_path / "program.F90").write_text(create_associate_source('#include "mpif.h"', "grid(2:2, :)"))
    run_checked(runner, "sh", "-c", f"cat program.F90 | {command} -o program", get_tool_path("mpifort"), cwd=tmp_path)
    assert project.run_program().stdout == " 2 5\n"


def test_c_program_links_with_the_fortran_options(runner, tmp_path):
    (tmp_path / "main.c").write_text("int main(void) {}\n")
    options = run_checked(runner, get_tool_path("mpifort"), "-showme:link").split()
    run_checked(runner, get_tool_path("mpicc"), "main.c", *options, cwd=tmp_path)


def test_section_is_unpacked_with_a_static_runtime_without_the_wrapper(project):
    statements = """
call MPI_Allgather([1, 2, 3, 4], 4, MPI_INTEGER, grid(3:1:-2, :), 4, MPI_INTEGER, MPI_COMM_SELF, ierror)
print '(6i2)', grid
"""
    project.build_without_wrapper(
        create_source("use mpi\ninteger :: grid(3, 2) = 0", statements), "-static-libgfortran"
    )
    assert project.run_program().stdout == " 2 0 1 4 0 3\n"


def test_c_program_links_to_a_fortran_library_that_makes_no_runtime_call(runner, project, tmp_path):
    project.compile_source("subroutine solve() bind(C)\nend\n", "-shared", "-fPIC", "-o", "libsolver.so")
    (tmp_path / "main.c").write_text("void solve(void);\nint main(void) { solve(); }\n")
    run_checked(runner, get_tool_path("mpicc"), "main.c", "libsolver.so", cwd=tmp_path)


def test_row_of_an_allocatable_array_as_an_associate_name_does_not_compile_without_descriptors(project):
    source = create_associate_source(f"{IMPLICIT_INTERFACE_DECLARATIONS}\nallocatable grid", "grid(2, :)")
    result = project.compile_source(source.replace("grid(3, 2)", "grid(:, :)"))
    assert "ASSOCIATE name of a strided section" in result.stderr


@pytest.mark.parametrize("library", ["libprofiler.a", "libprofiler.so"])
@pytest.mark.parametrize(
    ("declarations", "call", "options"),
    [
        ("use mpi", "MPI_Bcast", "-O2"),
        ("include 'mpif.h'", "MPI_Bcast", "-pipe -Wl,--gc-sections"),
        ("use mpi", "MPI_Bcast", "-fdefault-real-8"),
        ("use mpi", "MPI_Ibcast", "-O2"),
        ("use mpi", "MPI_Bcast", "-flto"),
        ("include 'mpif.h'", "MPI_Ibcast", "-O2 -flto=auto -pipe"),
    ],
)
def test_call_with_a_descriptor_reaches_a_profiling_library(project, declarations, call, options, library):
    build_with_profiling_library(project, declarations, call, library, *options.split())
    assert project.run_program().stdout == "intercepted\n"


def test_section_of_an_allocatable_array_reaches_a_profiling_library_of_mpi_f08(runner, project, tmp_path):
    """With gfortran 14, the script replaces the symbol of the call, and must not change the string."""
    profiler = "subroutine MPI_Bcast_f08ts\nprint '(a)', 'intercepted'\nend\n"
    project.compile_source(profiler, "-c", file_name="profiler.f90")
    run_checked(runner, "ar", "rc", "libprofiler.a", "profiler.o", cwd=tmp_path)
    statements = """
allocate(grid(2, 2), source=0)
call MPI_Bcast(grid(:, 2), 2, MPI_INTEGER, 0, MPI_COMM_SELF)
print '(a)', 'mpi_bcast_f08ts_'
deallocate(grid)
"""
    source = create_source("use mpi_f08\ninteger, allocatable :: grid(:, :)", statements)
    assert project.collect_output(source, "libprofiler.a") == "intercepted\nmpi_bcast_f08ts_\n"


@pytest.mark.parametrize("options", [[], ["-fdefault-real-8", "-O2"]])
@pytest.mark.parametrize("modules", ["library model", "model library", "library mpi", "mpi model"])
def test_calls_work_with_a_promoted_and_an_unpromoted_module_that_export_mpi(project, modules, options):
    statements = f"""
call MPI_Allreduce([1.5_8, 2.5_8], sums, 2, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(2f4.1)', sums
{format_receive("grid(1, :)")}"""
    declarations = "real(8) :: sums(2)\ninteger :: grid(2, 2) = 0, request"
    result = build_with_mixed_modules(project, modules, declarations, statements, *options)
    assert result.exit_status == 0, result.stderr
    assert project.run_program().stdout == " 1.5 2.5\n 7 8\n"


def test_default_datatype_does_not_compile_if_the_unpromoted_module_is_first(project):
    result = build_with_mixed_modules(project, "library model", "real :: sums(2)", REAL_SUM, "-fdefault-real-8")
    assert result.exit_status == 1
    assert "a buffer of MPI_ALLREDUCE cannot be checked for a promoted REAL" in result.stderr


def test_default_datatype_is_checked_if_the_promoted_module_is_first(project):
    result = build_with_mixed_modules(project, "model library", "real :: sums(2)", REAL_SUM, "-fdefault-real-8")
    assert result.exit_status == 0, result.stderr
    assert PROMOTION_ERROR in project.run_program().stderr


def test_section_of_a_reshape_result_works_under_promotion(project):
    assert project.collect_output(create_reshape_source("use mpi\ninteger :: request"), "-fdefault-real-8") == " 7 8\n"


@pytest.mark.parametrize("options", ["-std=f2003", "-std=f2008 -O2 -Werror", "-std=f2008 -fdefault-real-8"])
@pytest.mark.parametrize("selector", ["grid(2, :)", "grid(2:2, :)"])
def test_include_file_transfers_an_associate_name_under_an_old_standard(project, selector, options):
    source = create_associate_source("include 'mpif.h'", selector).replace("contains", "")
    assert project.collect_output(source, *options.split()) == " 2 5\n"


def test_pointer_to_components_is_an_error_under_an_old_standard(project):
    project.build_program(create_component_pointer_source("include 'mpif.h'"), "-std=f2008")
    assert "sendbuf has elements of 4 bytes at a distance of 8" in project.run_program().stderr


def test_default_datatype_for_a_promoted_real_is_an_error_under_an_old_standard(project):
    source = create_source("include 'mpif.h'\nreal :: sums(2)", REAL_SUM)
    project.build_program(source, "-std=f2008", "-fdefault-real-8")
    assert PROMOTION_ERROR in project.run_program().stderr


def test_file_with_an_associate_name_keeps_the_meaning_of_its_old_standard(project):
    source = create_associate_source("include 'mpif.h'\ninteger :: rank", "grid(:, 2)")
    source = source.replace("end associate", "end associate\nsums(1) = rank(1)")
    function = "integer function rank(number)\nrank = number + 6\nend\n"
    project.compile_source(function, "-c", "-std=f2008", file_name="rank.f90")
    assert project.collect_output(source, "-std=f2008", "rank.o") == " 7 5\n"


def test_function_call_after_a_string_keeps_the_meaning_of_its_old_standard(project):
    """RAND is an intrinsic under -std=gnu, which the DO loop needs in place of -std=f2018."""
    source = create_associate_source("include 'mpif.h'", "grid(:, 2)").replace("contains", "")
    statements = "do 10 index = 1, 2\n10 sums(index) = int(count_letters('abc') * rand(index))"
    source = source.replace("end associate", f"end associate\n{statements}")
    functions = "function count_letters(text)\ncharacter(*) :: text\ncount_letters = len(text)\nend\n"
    functions += "function rand(number)\nrand = number + 1\nend\n"
    project.compile_source(functions, "-c", "-std=f2008", file_name="functions.f90")
    assert project.collect_output(source, "-std=f2008", "functions.o") == " 6 9\n"


def test_module_sends_a_strided_section_of_a_constant(project):
    assert project.collect_output(create_constant_section_source("use mpi"), "-O0") == " 7 8\n"


@pytest.mark.parametrize("modules", ["library,only:MPI_Allreduce model", "library model,only:MPI_Allreduce"])
def test_default_datatype_does_not_compile_if_an_only_list_hides_a_variant(project, modules):
    result = build_with_mixed_modules(project, modules, "real :: sums(2)", REAL_SUM, "-fdefault-real-8")
    assert "a buffer of MPI_ALLREDUCE cannot be checked for a promoted REAL" in result.stderr


def test_an_only_list_is_noticed_on_a_continuation_line(project):
    declarations = "use model, &\n  only: MPI_Allreduce\nreal :: sums(2)"
    result = build_with_mixed_modules(project, "library", declarations, REAL_SUM, "-fdefault-real-8")
    assert "a buffer of MPI_ALLREDUCE cannot be checked for a promoted REAL" in result.stderr


def test_associate_name_is_transferred_beside_the_compiler_options_of_an_old_standard(project):
    source = create_associate_source("use iso_fortran_env\ninclude 'mpif.h'", "grid(2:2, :)")
    source = source.replace("end associate", "end associate\nwrite(error_unit, *) compiler_options()")
    assert project.collect_output(source, "-std=f2008") == " 2 5\n"


@pytest.mark.parametrize(
    "imports",
    [
        "include 'imports.inc'",
        '#include "imports.inc"',
        "use model, on&\n&ly: MPI_All&\n&reduce",
        "#define NAME MPI_Allreduce\nuse model, only: NAME",
        "use facade",
        "use mpi",
    ],
    ids=["include", "preprocessor_include", "split_token", "macro", "private_module", "direct"],
)
def test_default_datatype_is_noticed_however_the_promoted_module_is_imported(project, imports):
    (project.directory / "imports.inc").write_text("use model, only: MPI_Allreduce\n")
    facade = "module facade\nuse mpi\nprivate\npublic MPI_Allreduce\nend\n"
    project.compile_source(facade, "-c", "-fdefault-real-8", file_name="facade.f90")
    result = build_with_mixed_modules(project, "library", f"{imports}\nreal :: sums(2)", REAL_SUM, "-fdefault-real-8")
    assert "in the main program, a buffer of MPI_ALLREDUCE cannot be checked for a promoted REAL" in result.stderr


MIXED_KINDS = """type sample
  real(4) :: single
  real :: promoted
end type
type(sample) :: item = sample(1, 1)
real(4) :: singles(2) = 1
real :: values(2) = 1
integer :: datatype = MPI_REAL"""


@pytest.mark.parametrize(
    "statement",
    [
        "call MPI_Bcast(values, 2, datatype, 0, MPI_COMM_SELF, ierror)",
        "call PMPI_Bcast(item%promoted, 1, root=0, datatype=MPI_REAL, comm=MPI_COMM_SELF, ierror=ierror)",
        "call MPI_Allgather(singles, 2, MPI_REAL4, values, 2, MPI_REAL, MPI_COMM_SELF, ierror)",
        "call MPI_Allreduce(singles * values, singles, 2, MPI_REAL, MPI_SUM, MPI_COMM_SELF, ierror)",
        "call MPI_Ibcast(values(1), 2, MPI_REAL, 0, MPI_COMM_SELF, irequest, ierror)",
    ],
    ids=["variable_datatype", "component", "second_buffer", "expression", "nonblocking"],
)
def test_call_that_may_have_a_promoted_real_does_not_compile_if_the_unpromoted_module_is_first(project, statement):
    result = build_with_mixed_modules(project, "library model", MIXED_KINDS, statement, "-fdefault-real-8")
    assert "cannot be checked for a promoted REAL" in result.stderr


@pytest.mark.parametrize("modules", ["library model", "library,only:MPI_Bcast mpi"])
def test_default_datatype_compiles_after_an_unpromoted_module_that_exports_mpi(project, modules):
    statements = """
call MPI_Bcast(singles(1:size(values)), 2, MPI_REAL, 0, MPI_COMM_SELF, ierror)
call MPI_Bcast(item%single, 1, datatype, 0, MPI_COMM_SELF, ierror)
call MPI_Bcast(values, 2, MPI_REAL8, 0, MPI_COMM_SELF, ierror)
"""
    result = build_with_mixed_modules(project, modules, MIXED_KINDS, statements, "-fdefault-real-8")
    assert result.exit_status == 0, result.stderr
    assert project.run_program().exit_status == 0


def test_variable_datatype_compiles_in_a_promoted_file_that_has_only_the_unpromoted_module(project):
    statements = (
        "if (kind(values) == 8) datatype = MPI_REAL8\ncall MPI_Bcast(values, 2, datatype, 0, MPI_COMM_SELF, ierror)"
    )
    assert build_with_mixed_modules(project, "library", MIXED_KINDS, statements, "-fdefault-real-8").exit_status == 0


@pytest.mark.parametrize("options", ["-std=f2003", "-std=f2008 -O2", "-std=f2008 -fdefault-real-8"])
def test_associate_name_with_gaps_is_transferred_beside_a_deleted_feature(project, options):
    source = create_associate_source("include 'mpif.h'", "grid(2:2, :)").replace("contains", "")
    source = source.replace("end associate", "end associate\ndo 10 index = 1, 2\n10 sums(index) = sums(index) + 1")
    assert project.collect_output(source, *options.split()) == " 3 6\n"


def test_associate_name_with_gaps_is_noticed_beside_the_constructor_of_a_finalizable_type(project):
    """gfortran 14 finalizes the constructor only under an old standard, which has no descriptors."""
    module = """module handles
type handle
  integer :: number
contains
  final :: release_handle
end type
contains
subroutine release_handle(item)
type(handle) :: item
end subroutine
end module
"""
    source = create_associate_source(f"{module}use handles\ninclude 'mpif.h'\ntype(handle) :: item", "grid(2:2, :)")
    source = source.replace("end associate", "end associate\nitem = handle(1)")
    result = project.compile_source(source, "-std=f2008", "-o", "program")
    assert UNPROVEN_NAME_ERROR in result.stderr or project.run_program().stdout == " 2 5\n"


@pytest.mark.parametrize(
    ("selector", "is_contiguous"),
    [
        ("field", True),
        ("field(:, :, level + 1)", True),
        ("field(:, 2:level, 1)", True),
        ("field(level:, 1, 1)", True),
        ("field(2:level, :, 1)", False),
        ("field(:, 1, :)", False),
        ("field(:, ::level, 1)", False),
        ("values", False),
        ("values(:, 1)", False),
        ("matrix", True),
        ("matrix(:, level)", True),
        ("plane(:, 2:level)", True),
        ("matrix(level, :)", False),
        ("matrix(::level, 1)", False),
        ("matrix(2:level, :)", False),
        ("rows(:, 1)", False),
    ],
)
def test_only_a_contiguous_associate_name_compiles_in_a_file_that_needs_its_old_standard(
    project, selector, is_contiguous
):
    """RANK is an intrinsic in Fortran 2018. A contiguous pointer is passed like an ASSOCIATE name."""
    source = f"""subroutine broadcast_field(field, values, matrix, level)
include 'mpif.h'
real, allocatable, target :: field(:, :, :)
real, pointer, contiguous :: plane(:, :)
real :: values(:, :)
real, contiguous :: matrix(:, :)
plane => field(:, :, 1)
call MPI_Bcast(plane, 1, MPI_REAL, 0, MPI_COMM_SELF, ierror)
associate(rows => matrix(::level, :))
associate(unused => field(1, :, :), part => {selector})
  call MPI_Bcast(part, int(rank(level)), MPI_REAL, 0, MPI_COMM_SELF, ierror)
end associate
end associate
end
"""
    result = project.compile_source(source, "-std=f2008", "-c")
    assert (result.exit_status, UNPROVEN_NAME_ERROR in result.stderr) == (int(not is_contiguous), not is_contiguous)


ROW_FUNCTIONS = """function get_row() result(row)
integer, pointer :: row(:)
row => grid(2, :)
end function
function copy_row() result(row)
integer, allocatable :: row(:)
row = grid(2, :)
end function"""
ROW_SUM = "call MPI_Allreduce(row, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)"


def create_row_source(statements):
    declarations = "use mpi\ninteger, target :: grid(3, 2) = reshape([1, 2, 3, 4, 5, 6], [3, 2])\ninteger :: sums(2)"
    return create_source(declarations, f"{statements}\nend associate\nprint '(2i2)', sums", ROW_FUNCTIONS)


@at_each_optimization
@pytest.mark.parametrize(
    "statements",
    [
        f"associate(row => get_row())\n{ROW_SUM}",
        f"associate(outer => get_row())\nassociate(row => outer)\n{ROW_SUM}\nend associate",
        f"associate(row => grid(2, :))\nblock\ninteger, allocatable :: row(:)\nrow = [1]\nend block\n{ROW_SUM}",
    ],
    ids=["pointer_result", "nested", "shadowed"],
)
def test_blocking_call_transfers_an_indirect_or_shadowed_associate_name(project, statements, optimization):
    assert project.collect_output(create_row_source(statements), optimization) == " 2 5\n"


@pytest.mark.parametrize("selector", ["copy_row()", "pack(grid, mod(grid, 3) == 2)", "grid(2, :) + 0"])
def test_associate_name_of_a_temporary_needs_no_descriptor(project, selector):
    assert project.collect_output(create_row_source(f"associate(row => {selector})\n{ROW_SUM}")) == " 2 5\n"
    assert b"mpi_allreduce_fts_" not in (project.directory / "program").read_bytes()


def test_object_for_link_time_optimization_needs_no_pic_option_to_enter_a_shared_library(project):
    source = """module fields
use mpi
integer :: totals(2) = 1
contains
subroutine start_broadcast(irequest)
call MPI_Ibcast(totals, 2, MPI_INTEGER, 0, MPI_COMM_SELF, irequest, ierror)
end subroutine
end module
"""
    assert project.compile_source(source, "-flto", "-O2", "-c", file_name="fields.f90").exit_status == 0
    result = project.compile_source("module empty\nend\n", "-flto", "-shared", "-fPIC", "fields.o")
    assert result.exit_status == 0, result.stderr
