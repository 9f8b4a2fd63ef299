"""Builds and runs Fortran programs whose sources are strings."""

from support.paths import SOURCE_DIRECTORY, get_tool_path
from support.toolchain import run_checked

BINDING_DECLARATIONS = ["include 'mpif.h'", "use mpi", "use mpi_f08"]
IMPLICIT_INTERFACE_DECLARATIONS = "use mpi, only: MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, MPI_STATUS_IGNORE"
CELL_TYPE = "type cell\ninteger :: level = 0, depth = 0\nend type"


def create_source(declarations, statements, procedures=""):
    body = f"call MPI_Init(ierror)\n{statements}\ncall MPI_Finalize(ierror)"
    return f"{declarations}\n{body}\ncontains\n{procedures}\nend\n"


def format_receive(buffer):
    """Returns statements that receive 7 and 8 into `buffer` with a nonblocking call, and print it."""
    return f"""
call MPI_Irecv({buffer}, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
print '(2i2)', {buffer}
"""


def create_address_by_value_source(declarations):
    """Returns a program that sends data with the header of a descriptor through %VAL, and prints T if it arrives."""
    # The words are a base, an offset, an element size of 8, and the rank 0 with the type INTEGER.
    statements = """
words = [loc(other), 0_8, 8_8, 2_8**40, 8_8]
call MPI_Isend(%val(loc(words)), 1, MPI_INTEGER8, 0, 0, MPI_COMM_SELF, irequest, ierror)
call MPI_Recv(received, 1, MPI_INTEGER8, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
call MPI_Wait(irequest, MPI_STATUS_IGNORE, ierror)
print '(l1)', received == words(1)
"""
    return create_source(f"{declarations}\ninteger(8) :: words(5), received, other = 0", statements)


def create_component_pointer_source(declarations):
    """Returns a program that sums a pointer dummy argument whose target is 7 and 8, and prints the sums."""
    statements = "cells%depth = [7, 8]\ndepths => cells%depth\ncall sum_values(depths)"
    declarations += f"\n{CELL_TYPE}\ntype(cell), target :: cells(2)\ninteger, pointer :: depths(:)"
    procedure = """subroutine sum_values(values)
integer, pointer :: values(:)
integer :: sums(2)
call MPI_Allreduce(values, sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)
print '(2i2)', sums
end subroutine"""
    return create_source(declarations, statements, procedure)


def create_constant_section_source(declarations):
    """Returns a program that sums a strided section of a named constant, and prints the sums 7 and 8."""
    statements = """
call MPI_Allreduce(table(irow, :), sums, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)
print '(2i2)', sums
"""
    table = "integer, parameter :: table(2, 2) = reshape([7, 0, 8, 0], [2, 2])"
    return create_source(f"{declarations}\n{table}\ninteger :: irow = 1, sums(2)", statements)


def create_reshape_source(declarations):
    """Returns a program that receives 7 and 8 into a section of an array whose span is a stale word of the stack."""
    procedures = f"""subroutine fill_stack()
integer(8), volatile :: words(2000)
words = 8
end subroutine
subroutine receive_column(values)
integer :: values(:)
integer, allocatable :: grid(:, :)
grid = reshape(values, [2, size(values) / 2])
{format_receive("grid(:, 2)")}
end subroutine"""
    return create_source(declarations, "call fill_stack()\ncall receive_column([1, 2, 3, 4])", procedures)


def build_with_minimal_options(project, source, *options):
    """Builds as a Makefile would that names only Libra's directories and libraries."""
    (project.directory / "program.f90").write_text(source)
    compiler, *words = run_checked(project.runner, get_tool_path("mpifort"), "-show").split()
    paths = [word for word in words if word.startswith(("-I", "-L", "-l", "-Wl,-rpath", "-fsanitize"))]
    arguments = "-fallow-argument-mismatch", *options, "program.f90", "-o", "program", *paths
    run_checked(project.runner, compiler, *arguments, cwd=project.directory)


def build_with_mixed_modules(project, modules, declarations, statements, *options):
    """Builds a program that uses `modules`. "library" and "model" export mpi; only "model" has promoted reals."""
    for name, module_options in ("library", []), ("model", ["-fdefault-real-8"]):
        project.compile_source(f"module {name}\nuse mpi\nend\n", "-c", *module_options, file_name=f"{name}.f90")
    use_statements = "".join(f"use {name}\n" for name in modules.split())
    return project.build_without_wrapper(create_source(use_statements + declarations, statements), *options)


def build_with_profiling_library(project, declarations, call, library, *options):
    """Builds a program that passes a pointer to `call`, a broadcast, which `library` replaces with a PRINT."""
    profiler = f"subroutine {call}\nprint '(a)', 'intercepted'\nend\n"
    project.compile_source(profiler, "-c", "-fPIC", file_name="profiler.f90")
    command = ("ar", "rc") if library.endswith(".a") else (get_tool_path("mpicc"), "-shared", "-o")
    run_checked(project.runner, *command, library, "profiler.o", cwd=project.directory)
    arguments = "values, 2, MPI_INTEGER, 0, MPI_COMM_SELF" + ", irequest" * (call == "MPI_Ibcast")
    statements = f"allocate(values(2), source=0)\ncall {call}({arguments}, ierror)\ndeallocate(values)"
    source = create_source(f"{declarations}\ninteger, pointer :: values(:)", statements)
    project.build_program(source, *options, "-Wl,--as-needed", project.directory / library)


def read_program_source(file_name):
    return (SOURCE_DIRECTORY / "tests" / "programs" / file_name).read_text()


class FortranProject:
    def __init__(self, runner, directory):
        self.runner = runner
        self.directory = directory

    def compile_source(self, source, *options, file_name="program.F90"):
        """Returns the result of mpifort."""
        (self.directory / file_name).write_text(source)
        return self.runner.run_command(get_tool_path("mpifort"), file_name, *options, cwd=self.directory)

    def build_program(self, source, *options):
        result = self.compile_source(source, "-ffree-line-length-none", *options, "-o", "program")
        assert result.exit_status == 0, result.stderr

    def build_without_wrapper(self, source, *options):
        """Runs gfortran on the options that build systems get from mpifort, and returns its result."""
        (self.directory / "program.F90").write_text(source)
        compiler, *library_options = run_checked(self.runner, get_tool_path("mpifort"), "-show").split()
        arguments = *options, "program.F90", "-o", "program", *library_options
        return self.runner.run_command(compiler, *arguments, cwd=self.directory)

    def run_program(self, *options, rank_count=1, arguments=()):
        return self.runner.run_mpiexec("-n", rank_count, *options, "./program", *arguments, cwd=self.directory)

    def collect_output(self, source, *options, rank_count=1):
        self.build_program(source, *options)
        result = self.run_program(rank_count=rank_count)
        assert result.exit_status == 0, result.stderr
        return result.stdout
