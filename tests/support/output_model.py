"""Builds tests/output_model, and compares its files with those of an undisturbed run."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

from support.buffered_files import query_package_options
from support.job import JobRunner
from support.paths import get_tool_path
from support.toolchain import run_checked

SOURCE_DIRECTORY = Path(__file__).parent.parent / "output_model"
RANK_COUNT = 3
STEP_COUNT = 22
SAVE_INTERVAL = 5


@dataclass
class OutputModel:
    path: Path
    expected_files: dict[str, bytes]
    expected_lines: set[str]

    @classmethod
    def build(cls, runner: JobRunner, directory: Path) -> "OutputModel":
        options = query_package_options(runner, "netcdf")
        run_checked(runner, get_tool_path("mpifort"), "-c", SOURCE_DIRECTORY / "units.f90", cwd=directory)
        sources = [SOURCE_DIRECTORY / "model.cpp", "units.o"]
        run_checked(runner, get_tool_path("mpicxx"), *sources, *options, "-lgfortran", "-o", "model", cwd=directory)
        model = cls(directory / "model", {}, set())
        command = [get_tool_path("mpiexec"), "-n", RANK_COUNT, "--checkpoint-dir", "saves", *model.create_arguments()]
        model.expected_lines = set(run_checked(runner, *command, cwd=directory).splitlines())
        model.expected_files = model.read_files([directory])
        assert len(model.expected_lines) == RANK_COUNT * STEP_COUNT and len(model.expected_files) > RANK_COUNT * 12
        return model

    def create_arguments(self, delay_ms: int = 0, *pause_arguments: object) -> list[object]:
        return [self.path, STEP_COUNT, SAVE_INTERVAL, delay_ms, *pause_arguments]

    def read_files(self, directories: list[Path]) -> dict[str, bytes]:
        """The layout of a NetCDF-4 file depends on when it was reopened, so its values stand for it."""
        paths = [path for directory in directories for path in directory.glob("rank*")]
        files = {path.name: path.read_bytes() for path in paths}
        assert len(files) == len(paths), "two hosts have the same file"
        for path in paths:
            if files[path.name].startswith(b"\x89HDF"):
                files[path.name] = subprocess.run([self.path, path], capture_output=True, check=True).stdout
        return files

    def check_files(self, directories: list[Path]) -> None:
        files = self.read_files(directories)
        names = files.keys() | self.expected_files.keys()
        assert sorted(name for name in names if files.get(name) != self.expected_files.get(name)) == []

    def check_lines(self, stdout: str) -> None:
        """Lines from after a checkpoint may repeat, and a kill may cut one of those."""
        missing_lines = sorted(line[:20] for line in self.expected_lines if line + "\n" not in stdout)
        assert not missing_lines, (missing_lines, [(line[:20], len(line)) for line in stdout.splitlines()])
