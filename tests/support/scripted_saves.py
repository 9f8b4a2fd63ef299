"""Drives tests/programs/scripted_saves.c in a working directory of its own."""

import re
from dataclasses import dataclass, field
from pathlib import Path

from support.job import Job, JobResult, JobRunner
from support.paths import get_program_path, get_tool_path

# Ends the job with status 3, and without a restart, unless the environment has CONTINUE.
ABORT = '0:test -n "$CONTINUE"'


@dataclass
class ScriptedJob:
    runner: JobRunner
    directory: Path
    steps: list[str] = field(default_factory=list)
    rank_count: int = 2
    prefix: list[object] = field(default_factory=list)  # of the mpiexec command

    def start_job(self, *options: object, **environment: str) -> Job:
        layout = ["-n", self.rank_count, "--virtual-nodes", min(self.rank_count, 2), "--checkpoint-dir", "saves"]
        command = [*self.prefix, get_tool_path("mpiexec"), *layout, *options, get_program_path("scripted_saves")]
        return self.runner.start_command(*command, *self.steps, cwd=self.directory, environment=environment)

    def run_job(self, *options: object, expected_status: int = 0, **environment: str) -> JobResult:
        result = self.start_job(*options, **environment).wait()
        assert result.exit_status == expected_status, result
        return result

    def run_until_abort(self, *steps: str) -> None:
        self.steps = list(steps)
        self.run_job(expected_status=3)

    def run_resume(self, *options: object) -> JobResult:
        return self.run_job(*(options or ["--resume"]), CONTINUE="1")

    def get_refusal(self, *options: object) -> str:
        """Checks that the resume is refused and changes no file, and returns its last line."""
        files = self.read_files()
        result = self.run_job(*(options or ["--resume"]), expected_status=1, CONTINUE="1")
        assert self.read_files() == files
        [line] = [line for line in result.stderr.splitlines() if "cannot roll the job's files back" in line]
        return line

    def read_files(self) -> dict[str, str]:
        return read_tree(self.directory)


def read_tree(directory: Path) -> dict[str, str]:
    """Maps the relative paths of all files and links, except Libra's, to their contents or targets."""
    paths = {str(path.relative_to(directory)): path for path in directory.rglob("*")}
    return {
        name: f"-> {path.readlink()}" if path.is_symlink() else path.read_text(errors="replace")
        for name, path in paths.items()
        if not name.startswith(("saves", ".libra-journal-")) and (path.is_symlink() or path.is_file())
    }


def read_removed_files(result: JobResult) -> dict[str, str]:
    match = re.search(r"what that removed is in (\S+)", result.stderr)
    assert match, result.stderr
    return read_tree(Path(match[1]))
