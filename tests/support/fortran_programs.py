"""Builds and runs Fortran programs whose sources are strings."""

from support.paths import SOURCE_DIRECTORY, get_tool_path
from support.toolchain import run_checked

BINDING_DECLARATIONS = ["include 'mpif.h'", "use mpi", "use mpi_f08"]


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
