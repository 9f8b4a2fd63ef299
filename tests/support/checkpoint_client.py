"""Drives tests/programs/checkpoint_client.cpp and inspects its checkpoint directory."""

import re
import shutil
from dataclasses import dataclass
from pathlib import Path

from support.job import Job, JobResult, JobRunner
from support.paths import get_program_path, get_tool_path

# More than two blocks, and no multiple of the block size.
DEFAULT_BYTE_COUNT = 600_001


@dataclass
class CheckpointClient:
    runner: JobRunner
    directory: Path
    rank_count: int = 5
    node_count: int = 3
    byte_count: int = DEFAULT_BYTE_COUNT

    def create_program_arguments(self, script: str) -> list[object]:
        return [get_program_path("checkpoint_client"), self.byte_count, *script.split()]

    def create_command(self, script: str, *options: object) -> list[object]:
        layout = ["-n", self.rank_count, "--virtual-nodes", self.node_count, "--checkpoint-dir", self.directory]
        return [get_tool_path("mpiexec"), *layout, *options, *self.create_program_arguments(script)]

    def start_script(self, script: str, *options: object) -> Job:
        return self.runner.start_command(*self.create_command(script, *options), cwd=self.directory.parent)

    def open_gate(self, number: int) -> None:
        """Lets the ranks pass the command gate=`number`."""
        (self.directory.parent / f"gate-{number}").touch()

    def run_script(self, script: str, *options: object) -> JobResult:
        return self.start_script(script, *options).wait()

    def get_results(self, result: JobResult) -> list[str]:
        """Checks that the job succeeded and that every rank printed the same lines, and returns those."""
        assert result.exit_status == 0, result.stderr
        lines = [re.findall(rf"^rank {rank}: (.*)$", result.stdout, re.MULTILINE) for rank in range(self.rank_count)]
        assert all(rank_lines == lines[0] for rank_lines in lines), result.stdout
        return lines[0]

    def collect_results(self, script: str, *options: object) -> list[str]:
        return self.get_results(self.run_script(script, *options))

    def get_refusal(self, *options: object, script: str = "restore") -> str:
        """Checks that the job ends with a one-line error before any rank runs, and returns that line."""
        result = self.run_script(script, *options)
        assert (result.exit_status != 0, result.stdout, result.stderr.count("\n")) == (True, "", 1), result
        return result.stderr

    def list_checkpoints(self) -> JobResult:
        return self.runner.run_command(get_tool_path("libra"), "checkpoints", self.directory)

    def list_kept_steps(self) -> list[int]:
        """Returns the steps of the complete checkpoints, newest first."""
        return [int(step) for step in re.findall(r"step (\d+), .*: complete", self.list_checkpoints().stdout)]

    def erase_disks(self, *node_indices: int) -> None:
        for node_index in node_indices:
            shutil.rmtree(self.directory / f"node-{node_index}")

    def find_files(self, node_index: int, pattern: str) -> list[Path]:
        """Returns the node's files that match `pattern`, such as checkpoint-1-2/rank-*, of which there must be some."""
        paths = sorted(self.directory.glob(f"node-{node_index}/job-*/{pattern}"))
        assert paths, f"node {node_index} has no {pattern}"
        return paths


def corrupt_file(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) * 2 // 3] ^= 0x10
    path.write_bytes(contents)
