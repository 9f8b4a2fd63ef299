"""Drives tests/checkpoint_files/checkpoint_commands.cpp."""

import re
from dataclasses import dataclass
from pathlib import Path

from support.job import JobResult, JobRunner
from support.paths import get_program_path, get_tool_path


@dataclass
class CommandJob:
    runner: JobRunner
    directory: Path
    rank_count: int = 1
    excluded_names: tuple[str, ...] = ()  # of the test's own files, which a resume must not roll back

    def create_command(self, *commands: str, resume: bool = False) -> list[object]:
        """Each rank has a node of its own."""
        options = ["-n", self.rank_count, "--virtual-nodes", self.rank_count, "--checkpoint-dir", self.directory]
        options += [f"--rollback-exclude={name}" for name in self.excluded_names]
        options += ["--resume"] if resume else []
        return [get_tool_path("mpiexec"), *options, get_program_path("checkpoint_commands"), *commands]

    def run_commands(self, *commands: str, resume: bool = False) -> JobResult:
        return self.runner.run_command(*self.create_command(*commands, resume=resume))

    def collect_output(self, *commands: str, resume: bool = False) -> str:
        result = self.run_commands(*commands, resume=resume)
        assert result.exit_status == 0, result
        return result.stdout


def list_results(output: str, rank: int = 0) -> list[str]:
    return re.findall(rf"^rank {rank}: (.*)$", output, re.MULTILINE)
