"""Buffers and kinds for which a Fortran compiler and the library could disagree: the result is right, or an error."""

import re

import pytest

from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

DECLARATIONS = ["include 'mpif.h'", "use mpi", "use mpi_f08"]
PROMOTION = "-fdefault-real-8", "-fdefault-double-8"

SUM_SOURCE = """
{declarations}
{type} values(2)
values = 1.5
call MPI_Init(ierror)
call MPI_Allreduce(MPI_IN_PLACE, values, 2, {datatype}, MPI_SUM, MPI_COMM_WORLD, ierror)
print '(2f4.1)', real(values)
call MPI_Finalize(ierror)
end
"""

MODULES_SOURCE = """
module first
include 'mpif.h'
end module
module second
include 'mpif.h'
end module
use first
use second, only: other_integer => MPI_INTEGER
end
"""

SECTION_SOURCE = """
include 'mpif.h'
integer :: grid(2, 3) = 0, request, self, ierr
self = MPI_COMM_SELF
call MPI_Init(ierr)
call MPI_Irecv(grid(1,:), 3, MPI_INTEGER, 0,0,self, request, ierr)
call MPI_Send([7, 8, 9], 3, MPI_INTEGER, 0, 0, self, ierr)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierr)
print '(6i2)', grid
call MPI_Finalize(ierr)
end
"""

ADDRESS_SOURCE = """
include 'mpif.h'
integer, allocatable :: values(:)
integer :: addresses(1), datatype
allocate(values(1000000))
call MPI_Init(ierror)
call MPI_Address(values, addresses(1), ierror)
call MPI_Type_hindexed(1, [1], addresses, MPI_INTEGER, datatype, ierror)
call MPI_Type_commit(datatype, ierror)
call MPI_Allgather(7, 1, MPI_INTEGER, MPI_BOTTOM, 1, datatype, MPI_COMM_SELF, ierror)
end
"""

POLYMORPHIC_SOURCE = """
use mpi_f08
integer :: values(4) = 0
call MPI_Init()
call gather_values(values(:3))
print '(4i2)', values
call MPI_Finalize()
contains
subroutine gather_values(buffer)
  class(*) :: buffer(:)
  type(MPI_Request) :: request
  call MPI_Allgather([1, 2, 3], 3, MPI_INTEGER, buffer, 3, MPI_INTEGER, MPI_COMM_SELF)
  call MPI_Iallreduce(MPI_IN_PLACE, buffer, 3, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
end subroutine
end
"""


@pytest.fixture
def run_source(runner, tmp_path):
    def run(source, *options):
        (tmp_path / "program.f90").write_text(source)
        run_checked(runner, get_tool_path("mpifort"), *options, "program.f90", "-o", "program", cwd=tmp_path)
        return runner.run_mpiexec("-n", 2, tmp_path / "program")

    return run


@pytest.mark.parametrize("options", ["-O0", "-O2", "-O2 -fdefault-real-8"])
@pytest.mark.parametrize("binding", ["-UUSE_MODULE", "-DUSE_MODULE"])
def test_nonblocking_calls_access_sections_and_reach_a_profiler(run_source, binding, options):
    source = (SOURCE_DIRECTORY / "tests" / "programs" / "nonblocking_sections.F90").read_text()
    result = run_source(source, "-cpp", binding, *options.split())
    assert (result.exit_status, result.stdout) == (0, "receive_count=6\n" * 2), result.stderr


@pytest.mark.parametrize("promotion", ["", "-fdefault-real-8"])
@pytest.mark.parametrize(
    "options",
    ["-ffree-form", "-std=f2008", "-std=f95", *(f"-ffixed-line-length-{length}" for length in (72, 80, 132, "none"))],
)
def test_include_file_compiles_in_several_modules_without_warnings(runner, tmp_path, options, promotion):
    (tmp_path / "program.f").write_text("".join(f"      {line}\n" for line in MODULES_SOURCE.splitlines()))
    command = get_tool_path("mpifort"), "-Wall", "-Werror", options, *promotion.split(), "-c", "program.f"
    run_checked(runner, *command, cwd=tmp_path)


@pytest.fixture
def run_compiler(runner, tmp_path):
    """Runs gfortran without the wrapper, on the options that build systems get from it."""

    def run(*arguments):
        mpifort = get_tool_path("mpifort")
        compiler = run_checked(runner, mpifort, "-show").split()[0]
        options = [run_checked(runner, mpifort, f"-showme:{step}").split() for step in ("compile", "link")]
        return runner.run_command(compiler, *arguments, *options[0], *options[1], cwd=tmp_path)

    return run


@pytest.mark.parametrize(
    "options",
    [
        "-ffree-form",
        "-ffree-form -ffree-line-length-72",
        "-cpp -fopenmp",
        *(f"-ffixed-line-length-{length}" for length in (72, 80, 132, "none")),
    ],
)
def test_include_file_passes_sections_without_the_wrapper(runner, run_compiler, tmp_path, options):
    (tmp_path / "program.f").write_text("".join(f"      {line}\n" for line in SECTION_SOURCE.splitlines()))
    compilation = run_compiler("-Wall", *options.split(), "program.f", "-o", "program")
    assert (compilation.exit_status, compilation.stderr) == (0, "")
    assert run_checked(runner, tmp_path / "program") == " 7 0 8 0 9 0\n"


@pytest.mark.parametrize("standard", ["-std=f95", "-std=f2003", "-std=f2008"])
def test_older_standard_compiles_or_names_the_remedy_without_the_wrapper(runner, run_compiler, tmp_path, standard):
    (tmp_path / "program.f90").write_text("include 'mpif.h'\nend\n")
    assert run_compiler(standard, "program.f90").exit_status == 0
    compiler = run_checked(runner, get_tool_path("mpifort"), "-show").split()[0]

    def compile_with_minimal_options(*options):
        arguments = standard, *options, f"-I{BUILD_DIRECTORY}/include", "-c", "program.f90"
        return runner.run_command(compiler, *arguments, cwd=tmp_path)

    result = compile_with_minimal_options()
    assert result.exit_status == 1
    assert "use_std_f2018_or_libra_plain" in result.stderr
    for remedy in ("-std=f2018", f"-I{BUILD_DIRECTORY}/include/libra/plain"):
        assert compile_with_minimal_options(remedy).exit_status == 0


@pytest.mark.parametrize("options", ["-O2", "-O3 -flto"])
def test_optimizer_keeps_accesses_to_buffers_without_attributes(runner, tmp_path, options):
    source = SOURCE_DIRECTORY / "tests" / "programs" / "retained_buffers.f90"
    run_checked(runner, get_tool_path("mpifort"), *options.split(), source, "-o", "program", cwd=tmp_path)
    command = get_tool_path("mpiexec"), "--checkpoint-dir", tmp_path / "checkpoints"
    assert run_checked(runner, *command, tmp_path / "program") == "F 1 1 1 1\n 3 3\n"
    assert run_checked(runner, *command, "--resume", tmp_path / "program") == "T 5 5 5 5\n 3 3\n"


def test_every_interface_of_the_include_file_has_a_symbol(runner):
    names = re.findall(r"Subroutine (MPI_\w+)", (BUILD_DIRECTORY / "include/libra/all_buffers/mpif.h").read_text())
    symbols = run_checked(runner, "nm", "-D", "--format=just-symbols", BUILD_DIRECTORY / "lib/libmpi_abi.so.1").split()
    assert len(set(names)) == len(names) > 90
    assert {f"{name.lower()}_" for name in names} <= set(symbols)


def test_plain_include_file_allows_external_statements(run_source):
    source = "include 'mpif.h'\nexternal MPI_Isend\nprint '(l1)', MPI_SUBARRAYS_SUPPORTED\nend\n"
    assert run_source(source, "-plain-mpif").stdout == "F\n" * 2


@pytest.mark.parametrize("declarations", DECLARATIONS)
@pytest.mark.parametrize(("type_name", "datatype"), [("real", "MPI_REAL"), ("complex", "MPI_COMPLEX")])
def test_default_datatype_for_promoted_buffer_is_an_error(run_source, declarations, type_name, datatype):
    result = run_source(SUM_SOURCE.format(declarations=declarations, type=type_name, datatype=datatype), *PROMOTION)
    assert (result.exit_status, result.stdout) == (1, "")
    assert f"MPI_Allreduce: recvbuf has real numbers of 8 bytes, but those of {datatype} have 4" in result.stderr


@pytest.mark.parametrize("declarations", DECLARATIONS)
@pytest.mark.parametrize(("type_name", "datatype"), [("real", "MPI_DOUBLE_PRECISION"), ("real(4)", "MPI_REAL")])
def test_datatype_of_the_actual_size_works_under_promotion(run_source, declarations, type_name, datatype):
    result = run_source(SUM_SOURCE.format(declarations=declarations, type=type_name, datatype=datatype), *PROMOTION)
    assert (result.exit_status, result.stdout) == (0, " 3.0 3.0\n" * 2)


@pytest.mark.parametrize("option", ["-fdefault-integer-8", "-finteger-4-integer-8"])
@pytest.mark.parametrize("declarations", DECLARATIONS)
def test_promoted_integers_do_not_compile_without_the_wrapper(runner, tmp_path, declarations, option):
    (tmp_path / "program.f90").write_text(f"{declarations}\ncall MPI_Comm_size(MPI_COMM_WORLD, isize, ierror)\nend\n")
    compiler = run_checked(runner, get_tool_path("mpifort"), "-show").split()[0]
    command = compiler, f"-I{BUILD_DIRECTORY / 'include'}", "-fallow-argument-mismatch", "-c", "program.f90"
    run_checked(runner, *command, cwd=tmp_path)
    assert runner.run_command(*command, option, cwd=tmp_path).exit_status == 1


def test_truncated_address_with_bottom_is_an_error(run_source):
    result = run_source(ADDRESS_SOURCE, "-fPIE", "-pie")
    assert result.exit_status == 1
    assert "recvbuf is MPI_BOTTOM" in result.stderr and "MPI_Get_address" in result.stderr


def test_contiguous_polymorphic_array_is_a_buffer(run_source):
    result = run_source(POLYMORPHIC_SOURCE)
    assert (result.exit_status, result.stdout) == (0, " 2 4 6 0\n" * 2)
