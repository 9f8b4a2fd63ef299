"""Runs tests/programs/unported_model.cpp with image checkpoints."""

import contextlib
import os
import re
import signal
from pathlib import Path

import pytest

from support.agent_events import AgentEvents
from support.job import Job, JobResult, JobRunner
from support.moves import check_rank_files
from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path, is_sanitized_build
from support.waiting import wait_until

needs_images = pytest.mark.skipif(is_sanitized_build(), reason="a sanitized process cannot be saved as an image")


def list_ranks(job: Job, agent_pids: set[int]):
    for process in job.list_processes():
        if process.parent_pid in agent_pids and "LIBRA_RANK" in process.environment:
            yield int(process.environment["LIBRA_RANK"]), process


def read_job_id(agent_pid: int) -> str:
    links = set()
    for path in Path(f"/proc/{agent_pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(os.readlink(path))
    table = Path(f"/proc/{agent_pid}/net/unix").read_text(errors="replace")
    sockets = re.findall(r"(\d+) @libra-command/\d+/([0-9a-f]{16})/", table)
    return next(job_id for inode, job_id in sockets if f"socket:[{inode}]" in links)


def create_other_build(directory: Path) -> Path:
    """Returns an mpiexec that differs from this build's only in its build id."""
    contents = bytearray(get_tool_path("mpiexec").read_bytes())
    note = re.search(rb"\x04\0\0\0.\0\0\0\x03\0\0\0GNU\0", contents)
    assert note, "mpiexec has no build id"
    contents[note.end()] ^= 1
    (directory / "bin").mkdir(parents=True)
    (directory / "lib").symlink_to(BUILD_DIRECTORY / "lib")
    path = directory / "bin" / "mpiexec"
    path.write_bytes(contents)
    path.chmod(0o700)
    return path


class ImageJob:
    """One forecast, through any number of mpiexec commands."""

    def __init__(self, runner: JobRunner, events: AgentEvents, directory: Path) -> None:
        self.runner = runner
        self.events = events
        self.directory = directory
        self.checkpoint_directory = directory / "checkpoints"
        self.job: Job

    def start(
        self, *options: object, features=(), ranks=6, nodes=3, interval_s=0.05, launcher=(), **popen_options
    ) -> Job:
        self.job = self.runner.start_command(
            *(launcher or [get_tool_path("mpiexec")]),
            *("-n", ranks, "--virtual-nodes", nodes, "--checkpoint-dir", self.checkpoint_directory),
            *(("--checkpoint-interval", interval_s) if interval_s else ()),
            *options,
            *(get_program_path("unported_model"), self.directory, *features),
            cwd=self.directory,
            **popen_options,
        )
        return self.job

    def get_last_image(self) -> int:
        return max((int(step) for _, step in self.events.list_events("checkpoint")), default=0)

    def wait_for_images(self, count: int = 1) -> None:
        """Waits for `count` images after the last one that is known now."""
        target = self.get_last_image() + count

        def is_reached() -> bool:
            assert self.job.process.poll() is None, self.job.read_stderr()
            return self.get_last_image() >= target

        wait_until(is_reached, f"image {target}")

    def wait_for_restore(self, count: int = 1) -> None:
        """Waits until this command has restored `count` times, and has then saved again."""
        self.job.wait_for_output("resuming from image", count)
        self.wait_for_images(2)

    def list_agents_by_rank(self) -> list[int]:
        """A restored rank has the environment of the command that first started it, and so that one's marker."""
        agent_pids = {process.pid for process in self.job.list_processes()}
        ranks = {rank: process for job in self.runner.jobs for rank, process in list_ranks(job, agent_pids)}
        return [ranks[rank].parent_pid for rank in sorted(ranks)]

    def kill_rank(self, rank: int) -> None:
        os.kill(self.job.find_rank(rank).pid, signal.SIGKILL)

    def kill_node_of(self, rank: int) -> None:
        os.kill(self.job.find_rank(rank).parent_pid, signal.SIGKILL)

    def find_job_id(self) -> str:
        return read_job_id(self.job.find_rank(0).parent_pid)

    def start_tool(self, command: str) -> Job:
        """Starts `libra save` or `libra stop` for the current job."""
        return self.runner.start_command(get_tool_path("libra"), command, self.find_job_id())

    def run_tool(self, command: str) -> JobResult:
        return self.start_tool(command).wait()

    def finish(self) -> JobResult:
        """Lets the model end, and checks its result and its files."""
        (self.directory / "finish").touch()
        result = self.job.wait()
        assert result.exit_status == 0, result.stderr
        check_rank_files(self.directory, result.stdout)
        return result


@pytest.fixture
def image_job(runner: JobRunner, agent_events: AgentEvents, tmp_path: Path) -> ImageJob:
    return ImageJob(runner, agent_events, tmp_path)
