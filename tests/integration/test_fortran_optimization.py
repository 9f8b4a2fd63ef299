"""mpifort compiles numerical code as gfortran does, and still keeps retained variables from going stale."""

import pytest

from support.fortran_programs import FortranProject
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

HELPERS = """
module helpers
use mpi
use mpix
type state
  integer :: number
contains
  procedure :: register => register_state
end type
contains
subroutine register_number(number)
  call MPIX_Checkpoint_register('number', number, 4)
end subroutine
subroutine register_state(self)
  class(state) :: self
  call register_component()
contains
  subroutine register_component()
    call register_number(self%number)
  end subroutine
end subroutine
subroutine register_first(numbers)
  integer :: numbers(:)
  call register_number(numbers(1))
end subroutine
subroutine restore_checkpoint()
  integer(8) :: step
  logical :: is_found
  call MPIX_Checkpoint_restore(step, is_found)
end subroutine
subroutine save_checkpoint()
  call MPIX_Checkpoint_save(1_8)
end subroutine
subroutine start_receive(number, irequest)
  call MPI_Irecv(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
end subroutine
subroutine exchange_halo(field)
  real(8) :: field(:)
  call MPI_Irecv(field, 1, MPI_REAL8, 0, 0, MPI_COMM_SELF, irequest, ierror)
  call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
end subroutine
end module
"""

FORWARDING_MODULE = """
module forwarding
use helpers
contains
subroutine forward_number(number)
  call register_number(number)
end subroutine
end module
"""

EXTERNAL_REGISTRATION = """
subroutine register_externally(number)
use mpix
call MPIX_Checkpoint_register('number', number, 4)
end
"""

EXTERNAL_SAVE = "subroutine save_externally()\nuse mpix\ncall MPIX_Checkpoint_save(1_8)\nend\n"

KERNEL = """
module kernel
{use_statement}
real(8), allocatable, dimension(:) :: {arrays}
contains
subroutine compute_step(cell_count)
  integer :: cell_count
  real(8) :: flux(cell_count)
  do index = 1, cell_count
    flux(index) = a0(index)
    {assignments}
  end do
  {call}
  a0 = flux
end subroutine
end module
"""


@pytest.fixture
def project(runner, tmp_path):
    project = FortranProject(runner, tmp_path)
    (tmp_path / "modules").mkdir()
    compile_file(project, "helpers", HELPERS, "-Jmodules")
    return project


def compile_file(project, name, source, *options):
    result = project.compile_source(source, "-c", "-O2", "-Imodules", *options, file_name=f"{name}.f90")
    assert (result.exit_status, result.stderr) == (0, "")


def create_model(declarations, registration, variable):
    return f"""
use forwarding
{declarations}
call MPI_Init(ierror)
{registration}
{variable} = 1
call restore_checkpoint()
print '(i0)', {variable} + 10
{variable} = 5
call save_checkpoint()
{variable} = 7
call MPI_Finalize(ierror)
end
"""


@pytest.mark.parametrize("optimization", ["-O2", "-O3 -flto"])
@pytest.mark.parametrize(
    ("declarations", "registration", "variable"),
    [
        ("", "call forward_number(number)", "number"),
        ("integer, allocatable :: numbers(:)", "allocate(numbers(2))\ncall register_first(numbers)", "numbers(1)"),
        ("class(state), allocatable :: ocean", "allocate(ocean)\ncall ocean%register()", "ocean%number"),
        ("", "call register_externally(number)", "number"),
    ],
    ids=["two_modules", "allocatable", "type_bound", "external"],
)
def test_variable_that_a_helper_registers_is_restored(project, declarations, registration, variable, optimization):
    compile_file(project, "forwarding", FORWARDING_MODULE)
    compile_file(project, "external", EXTERNAL_REGISTRATION)
    objects = "helpers.o", "forwarding.o", "external.o"
    project.build_program(
        create_model(declarations, registration, variable), *optimization.split(), "-Imodules", *objects
    )
    assert project.run_program("--checkpoint-dir", "checkpoints").stdout == "11\n"
    assert project.run_program("--checkpoint-dir", "checkpoints", "--resume").stdout == "15\n"


def test_variable_is_restored_if_only_a_module_that_re_exports_the_helpers_is_visible(project):
    compile_file(project, "forwarding", "module forwarding ! re-exports\nuse helpers\nend module\n")
    project.build_program(create_model("", "call register_number(number)", "number"), "-O2", "helpers.o")
    assert project.run_program("--checkpoint-dir", "checkpoints").stdout == "11\n"
    assert project.run_program("--checkpoint-dir", "checkpoints", "--resume").stdout == "15\n"


@pytest.mark.parametrize("call", ["run_on_argument(number)", "run_on_static_variable()"])
def test_arguments_and_static_variables_need_no_protection(project, call):
    """The selection of files relies on this, so the analysis is forced on."""
    statements = create_model("", "call register_number(number)", "number").split("call MPI_Init(ierror)")[1]
    procedures = f"""subroutine run_on_argument(number)\nuse helpers\n{statements}
subroutine run_on_static_variable()\nuse helpers\nsave number\n{statements}"""
    compile_file(project, "driver", procedures, "-O3", "-ftree-pta")
    project.build_program(f"use mpi\ncall MPI_Init(ierror)\ncall {call}\nend\n", "driver.o", "helpers.o")
    assert project.run_program("--checkpoint-dir", "checkpoints").stdout == "11\n"
    assert project.run_program("--checkpoint-dir", "checkpoints", "--resume").stdout == "15\n"


def test_variable_that_a_helper_receives_into_is_current_after_the_wait(project):
    source = """
use helpers
call MPI_Init(ierror)
number = 1
call start_receive(number, irequest)
number_before = number
call MPI_Send(8, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(i0, l2)', number, number == number_before
call MPI_Finalize(ierror)
end
"""
    assert project.collect_output(source, "-O2", "-Imodules", "helpers.o") == "8 F\n"


@pytest.mark.parametrize(
    ("use_statement", "call"),
    [
        ("", "call exchange_externally(flux)"),
        ("use helpers", "call exchange_halo(flux)"),
        ("use helpers\ninteger :: step_count", "call register_number(step_count)\ncall save_checkpoint()"),
    ],
    ids=["without_mpi", "halo", "registered_module_variable"],
)
def test_numerical_code_compiles_as_under_gfortran(project, use_statement, call):
    arrays = ", ".join(f"{letter}{index}" for letter in "ab" for index in range(12))
    assignments = "\n".join(f"b{index}(index) = tanh(a{index}(index) * a{index + 4}(index))" for index in range(8))
    source = KERNEL.format(use_statement=use_statement, arrays=arrays, assignments=assignments, call=call)
    options = "-O3", "-S", "-Imodules", "-ffree-line-length-none"
    assert project.compile_source(source, *options, "-o", "wrapped.s", file_name="kernel.f90").exit_status == 0
    compiler = run_checked(project.runner, get_tool_path("mpifort"), "-show").split()[0]
    run_checked(project.runner, compiler, *options, "kernel.f90", "-o", "plain.s", cwd=project.directory)
    assert (project.directory / "wrapped.s").read_text() == (project.directory / "plain.s").read_text()


def test_external_procedures_that_register_and_save_need_the_option(project):
    source = "call register_externally(number)\ncall save_externally()\nend\n"
    for options, is_accepted in ((), False), (("-fno-tree-pta",), True):
        compile_file(project, "registration", EXTERNAL_REGISTRATION, *options)
        compile_file(project, "save", EXTERNAL_SAVE, *options)
        in_two_files = project.compile_source(source, *options, "registration.o", "save.o")
        in_one_file = project.compile_source(EXTERNAL_REGISTRATION + EXTERNAL_SAVE, *options, "-c")
        for result in in_two_files, in_one_file:
            assert (result.exit_status == 0) == is_accepted
            assert ("compile all Fortran files with -fno-tree-pta" in result.stderr) != is_accepted


def test_any_number_of_external_procedures_may_save(project):
    compile_file(project, "first", EXTERNAL_SAVE)
    compile_file(project, "second", EXTERNAL_SAVE.replace("save_externally", "save_again"))
    project.build_program("call save_externally()\ncall save_again()\nend\n", "first.o", "second.o")
