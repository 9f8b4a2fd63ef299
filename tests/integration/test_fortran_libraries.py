"""Special arguments such as MPI_IN_PLACE, and open units, in Fortran libraries that are loaded with dlopen."""

import shutil

import pytest

from support.checkpoint_commands import CommandJob
from support.fortran_programs import BINDING_DECLARATIONS, FortranProject
from support.library_loader import build_library_loader
from support.paths import SOURCE_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

BINDINGS = {"mpif.h": 1, "mpi": 2, "mpi_f08": 3}
HIDING_OPTION = "-Wl,--version-script=exports.map"
NOTE_OPTION = "-Wl,-u,mpix_block_pointer_"
# A definition of the common block that no linker merges with Libra's.
COPY_SOURCE = "__attribute__((aligned(32))) int mpi_special_arguments_[22] = {0};\n"
LINK_OPTIONS = {
    "default": [],
    "symbolic": ["-Wl,-Bsymbolic"],
    "hidden_and_stripped": [HIDING_OPTION, "-s"],
    "link_time_optimization": [HIDING_OPTION, "-s", "-O2", "-flto"],
    "copy": ["copy.c"],
    "symbolic_copy": ["copy.c", "-Wl,-Bsymbolic", "-s", "-Wl,--hash-style=sysv"],
    "hidden_copy": ["copy.c", HIDING_OPTION],
    "hidden_and_stripped_copy": ["copy.c", HIDING_OPTION, "-s"],
}


@pytest.fixture
def build_library(runner, tmp_path):
    (tmp_path / "exports.map").write_text("{ global: run_checks; local: *; };\n")
    (tmp_path / "copy.c").write_text(COPY_SOURCE)

    def build(name, binding, options, padding=1, compiler=None):
        source = SOURCE_DIRECTORY / "tests" / "programs" / "special_arguments.F90"
        definitions = f"-DBINDING={BINDINGS[binding]}", f"-DPADDING={padding}"
        arguments = "-w", "-shared", "-fPIC", *definitions, source, *options, "-o", name
        run_checked(runner, compiler or get_tool_path("mpifort"), *arguments, cwd=tmp_path)

    return build


@pytest.fixture
def run_loader(runner, tmp_path):
    loader = build_library_loader(runner, tmp_path)
    return lambda steps: runner.run_mpiexec("-n", 2, loader, *steps.split(), cwd=tmp_path)


@pytest.mark.parametrize("linking", LINK_OPTIONS)
@pytest.mark.parametrize("binding", BINDINGS)
def test_special_arguments_are_recognized_in_every_loading_order(build_library, run_loader, tmp_path, binding, linking):
    build_library("a.so", binding, LINK_OPTIONS[linking])
    build_library("shifted.so", binding, LINK_OPTIONS[linking], padding=64)
    shutil.copy(tmp_path / "a.so", tmp_path / "b.so")
    call_a, call_b, call_shifted = (f"call:./{name}.so:run_checks" for name in ("a", "b", "shifted"))
    for steps in (
        f"init load:./a.so {call_a} load:./b.so {call_b} {call_a}",
        f"load:./a.so load:./b.so init chdir:/ {call_b} {call_a}",
        f"init load:./a.so {call_a} close:./a.so load:./shifted.so {call_shifted} close:./shifted.so "
        f"load:./a.so {call_a}",
    ):
        result = run_loader(steps)
        assert (result.exit_status, result.stdout) == (0, ""), steps + "\n" + result.stderr


@pytest.mark.parametrize("binding", BINDINGS)
def test_copy_without_any_symbol_is_an_error(runner, build_library, run_loader, binding):
    compiler, *options = run_checked(runner, get_tool_path("mpifort"), "-show").split()
    options.remove(NOTE_OPTION)
    build_library("a.so", binding, ["copy.c", HIDING_OPTION, "-s", *options], compiler=compiler)
    result = run_loader("init load:./a.so call:./a.so:run_checks")
    assert (result.exit_status, result.stdout) == (1, "")
    assert "MPI_Allreduce: an argument may be a constant such as MPI_IN_PLACE" in result.stderr
    assert "./a.so hides and strips the symbol mpi_special_arguments_" in result.stderr


def test_copy_without_local_symbols_is_an_error(runner, build_library, run_loader, tmp_path):
    compiler, *options = run_checked(runner, get_tool_path("mpifort"), "-show").split()
    options.remove(NOTE_OPTION)
    build_library("a.so", "mpi", [HIDING_OPTION, *options], compiler=compiler)
    run_checked(runner, "strip", "-x", "a.so", cwd=tmp_path)
    assert "./a.so hides and strips the symbol" in run_loader("init load:./a.so call:./a.so:run_checks").stderr


@pytest.mark.parametrize("link_options", ["-Wl,--gc-sections", "-O2 -flto"])
def test_hidden_and_stripped_copy_is_found_without_the_wrapper(runner, build_library, run_loader, link_options):
    compiler, *options = run_checked(runner, get_tool_path("mpifort"), "-show").split()
    build_library("a.so", "mpi", [HIDING_OPTION, "-s", *link_options.split(), *options], compiler=compiler)
    result = run_loader("init load:./a.so call:./a.so:run_checks")
    assert (result.exit_status, result.stdout) == (0, ""), result.stderr


@pytest.mark.parametrize("declarations", BINDING_DECLARATIONS)
def test_program_links_without_mpi_to_a_library_whose_module_has_the_constants(runner, tmp_path, declarations):
    library = f"""module parallel
{declarations}
private
public run_model
contains
subroutine run_model
number = 1
call MPI_Init(ierror)
call MPI_Allreduce(MPI_IN_PLACE, number, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(i0)', number
call MPI_Finalize(ierror)
end subroutine
end module
"""
    project = FortranProject(runner, tmp_path)
    assert project.compile_source(library, "-shared", "-fPIC", "-o", "libparallel.so").exit_status == 0
    (tmp_path / "model.f90").write_text("use parallel, only: run_model\ncall run_model\nend\n")
    compiler, *words = run_checked(runner, get_tool_path("mpifort"), "-show").split()
    options = [word for word in words if word.startswith("-fsanitize")]
    run_checked(runner, compiler, *options, "model.f90", tmp_path / "libparallel.so", "-o", "program", cwd=tmp_path)
    assert project.run_program(rank_count=2).stdout == "2\n" * 2


def test_link_takes_no_unneeded_archive_member_that_has_the_constants(runner, tmp_path):
    project = FortranProject(runner, tmp_path)
    project.compile_source("subroutine drive_model\nuse mpi\ncall undefined_callback\nend\n", "-c")
    run_checked(runner, "ar", "rc", "libmodel.a", "program.o", cwd=tmp_path)
    project.build_program("end\n", "libmodel.a")


def test_a_save_flushes_the_units_of_a_loaded_library(runner, tmp_path):
    (tmp_path / "model.f90").write_text("""
integer function save_model() bind(C)
  use mpix
  character(len=4096) :: directory
  integer :: unit
  call MPIX_Checkpoint_get_directory(directory, len(directory))
  open(newunit=unit, file=trim(directory) // '/state', access='stream')
  write(unit) 'buffered'
  call MPIX_Checkpoint_save(1_8, save_model)
end function
""")
    run_checked(runner, get_tool_path("mpifort"), "-shared", "-fPIC", "model.f90", "-o", "model.so", cwd=tmp_path)
    job = CommandJob(runner, tmp_path / "checkpoints")
    command = build_library_loader(runner, tmp_path), "init", "load:./model.so", "call:./model.so:save_model"
    run_checked(runner, get_tool_path("mpiexec"), "--checkpoint-dir", job.directory, *command, cwd=tmp_path)
    assert job.collect_output("directory", "shell=cat state", resume=True) == "buffered"
