"""Options of the compiler and the linker do not change what a Fortran program computes or saves."""

import shutil

import pytest

from support.fortran_programs import BINDING_DECLARATIONS, FortranProject, build_with_minimal_options
from support.paths import BUILD_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

IN_PLACE_SOURCE = """
{declarations}
number = 1
call MPI_Init(ierror)
call MPI_Allreduce(MPI_IN_PLACE, number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(i0)', number
call MPI_Finalize(ierror)
end
"""

ZEROED_BUFFER_SOURCE = """
use mpi
integer, save :: counts(100)
call MPI_Init(ierror)
do index = 40, 43
  call MPI_Allreduce(counts(index), number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
end do
print '(i0)', number
call MPI_Finalize(ierror)
end
"""

REGISTRATION_SOURCE = """
subroutine register_number(number)
use mpix
call MPIX_Checkpoint_register('number', number, 4)
end
"""

MODEL_SOURCE = """
use mpi_f08
use mpix
interface
  subroutine register_number(number)
  end
end interface
integer(8) :: step
logical :: is_found
call MPI_Init()
call register_number(number)
number = 1
call MPIX_Checkpoint_restore(step, is_found)
print '(i0)', number + 10
number = 5
call MPIX_Checkpoint_save(step + 1)
number = 7
call MPI_Finalize()
end
"""

UNIT_SOURCE = """
use mpi_f08
use mpix
character(len=4096) :: directory
character(len=8) :: record
integer(8) :: step
logical :: is_found
call MPI_Init()
call MPIX_Checkpoint_restore(step, is_found)
call MPIX_Checkpoint_get_directory(directory, len(directory))
open(10, file=trim(directory) // '/state')
if (is_found) then
  read(10, '(a)') record
  print '(a)', record
else
  write(10, '(a)') 'buffered'
  call MPIX_Checkpoint_save(1_8)
end if
call MPI_Finalize()
end
"""


@pytest.fixture
def project(runner, tmp_path):
    return FortranProject(runner, tmp_path)


def resume_program(project):
    """Runs the program twice, and returns the output of the second run."""
    for options in [], ["--resume"]:
        result = project.run_program("--checkpoint-dir", "checkpoints", *options)
        assert result.exit_status == 0, result.stderr
    return result.stdout


@pytest.mark.parametrize("options", ["-O2 -fwhole-program -no-pie -s", "-mcmodel=large"])
@pytest.mark.parametrize("declarations", BINDING_DECLARATIONS)
def test_in_place_is_recognized(project, declarations, options):
    source = IN_PLACE_SOURCE.format(declarations=declarations)
    assert project.collect_output(source, *options.split(), rank_count=2) == "2\n" * 2


def test_in_place_is_recognized_in_a_stripped_whole_program_without_the_wrapper(project):
    source = IN_PLACE_SOURCE.format(declarations="use mpi")
    assert project.build_without_wrapper(source, "-O2", "-fwhole-program", "-no-pie", "-s").exit_status == 0
    assert project.run_program(rank_count=2).stdout == "2\n" * 2


def test_stripped_private_copy_of_the_constants_is_an_error_with_minimal_options(project):
    source = IN_PLACE_SOURCE.format(declarations="use mpi")
    build_with_minimal_options(project, source, "-O2", "-fwhole-program", "-no-pie", "-s")
    result = project.run_program(rank_count=2)
    assert (result.exit_status, result.stdout) == (1, "")
    assert "hides and strips the symbol" in result.stderr


@pytest.mark.parametrize("options", ["-O2 -flto", "-O2 -flto -s", "-Wl,--gc-sections"])
def test_zeroed_static_buffer_is_accepted_if_the_linker_drops_the_constants(project, options):
    assert project.collect_output(ZEROED_BUFFER_SOURCE, *options.split()) == "0\n"


@pytest.mark.parametrize("optimization", ["-O2", "-O3"])
def test_variable_that_another_file_registers_is_saved_and_restored(project, optimization):
    assert project.compile_source(REGISTRATION_SOURCE, "-c", optimization, file_name="helper.f90").exit_status == 0
    project.build_program(MODEL_SOURCE, optimization, "helper.o")
    assert resume_program(project) == "15\n"


@pytest.mark.parametrize("query", ["wrapper", "pkg-config"])
def test_save_flushes_units_of_a_static_runtime_without_the_wrapper(runner, project, tmp_path, query):
    mpifort = get_tool_path("mpifort")
    if query == "wrapper":
        commands = [(mpifort, f"-showme:{step}") for step in ("compile", "link")]
    elif shutil.which("pkg-config"):
        commands = [
            ("pkg-config", f"--with-path={BUILD_DIRECTORY}/lib/pkgconfig", "--cflags", "--libs", "libra-fortran")
        ]
    else:
        pytest.skip("pkg-config is not installed")
    options = [word for command in commands for word in run_checked(runner, *command).split()]
    (tmp_path / "program.f90").write_text(UNIT_SOURCE)
    compiler = run_checked(runner, mpifort, "-show").split()[0]
    run_checked(runner, compiler, "-static-libgfortran", "program.f90", "-o", "program", *options, cwd=tmp_path)
    assert resume_program(project) == "buffered\n"


def test_last_standard_option_selects_the_include_file(project):
    source = "include 'mpif.h'\nprint '(l1)', MPI_SUBARRAYS_SUPPORTED\nend\n"
    assert project.collect_output(source, "-std=f2008", "-std=gnu") == "T\n"
    assert project.collect_output(source, "-std=gnu", "-std=f2008") == "F\n"


def test_value_of_a_linker_option_is_not_an_option_of_the_wrapper(project):
    source = IN_PLACE_SOURCE.format(declarations="use mpi")
    assert project.collect_output(source, "-Xlinker", "-E") == "1\n"


def test_wrapper_links_from_a_path_with_a_comma(runner, tmp_path):
    prefix = tmp_path / "libra,gcc12"
    (prefix / "bin").mkdir(parents=True)
    shutil.copy(get_tool_path("mpifort"), prefix / "bin")
    for name in "include", "lib":
        (prefix / name).symlink_to(BUILD_DIRECTORY / name)
    (tmp_path / "program.f90").write_text(IN_PLACE_SOURCE.format(declarations="use mpi"))
    run_checked(runner, prefix / "bin" / "mpifort", "program.f90", "-o", "program", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "program") == "1\n"
