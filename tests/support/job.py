"""Runs a command with a timeout and checks that it leaves no process behind."""

import os
import signal
import subprocess
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.paths import get_tool_path
from support.processes import (
    MARKER_VARIABLE,
    ProcessInfo,
    describe_processes,
    list_marked_processes,
    list_other_sessions,
    send_signal_if_alive,
)
from support.waiting import wait_until

DEFAULT_TIMEOUT_S = 120
AGENT_PROCESS_NAME = "libra-agent"


@dataclass(frozen=True)
class JobResult:
    exit_status: int
    stdout: str
    stderr: str
    elapsed_s: float


class Job:
    """A running command. Its output goes to files, unless `popen_options` redirects it."""

    def __init__(
        self, command: Sequence[object], output_directory: Path, environment: Mapping[str, str], **popen_options: Any
    ) -> None:
        self.marker = uuid.uuid4().hex
        self.other_sessions = list_other_sessions()
        self.stdout_path = output_directory / f"{self.marker}.stdout"
        self.stderr_path = output_directory / f"{self.marker}.stderr"
        self.start_time = time.monotonic()
        with self.stdout_path.open("wb") as stdout, self.stderr_path.open("wb") as stderr:
            options: Any = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr, **popen_options}
            self.process: subprocess.Popen[bytes] = subprocess.Popen(
                [str(argument) for argument in command],
                env={**os.environ, **environment, MARKER_VARIABLE: self.marker},
                **options,
            )

    def read_stdout(self) -> str:
        return self.stdout_path.read_text(errors="replace")

    def read_stderr(self) -> str:
        return self.stderr_path.read_text(errors="replace")

    def wait_for_output(self, text: str, count: int = 1, timeout_s: float = 60) -> None:
        """Waits until stdout and stderr together contain `text` `count` times."""

        def has_output() -> bool:
            has_exited = self.process.poll() is not None
            output = self.read_stdout() + self.read_stderr()
            assert output.count(text) >= count or not has_exited, f"the job exited without {text!r}:\n{output}"
            return output.count(text) >= count

        wait_until(has_output, f"{count} occurrences of {text!r}", timeout_s)

    def list_processes(self) -> list[ProcessInfo]:
        return list_marked_processes(self.marker, self.other_sessions)

    def list_ranks(self) -> dict[int, ProcessInfo]:
        """Maps each running rank to its process, the direct child of an agent."""
        processes = self.list_processes()
        agent_pids = {process.pid for process in processes if process.name == AGENT_PROCESS_NAME}
        return {
            int(process.environment["LIBRA_RANK"]): process
            for process in processes
            if process.parent_pid in agent_pids and "LIBRA_RANK" in process.environment
        }

    def find_rank(self, rank: int) -> ProcessInfo:
        """Waits until the rank runs. The pid of its agent is `parent_pid`."""
        process = wait_until(lambda: self.list_ranks().get(rank), f"rank {rank} to start")
        assert process is not None
        return process

    def wait(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> JobResult:
        """Waits for the exit, and fails the test on a timeout or a leftover process."""
        try:
            exit_status = self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            process_text = describe_processes(self.list_processes())
            self.kill_processes()
            raise AssertionError(
                f"the job exceeded timeout_s={timeout_s}; processes:\n{process_text}stderr:\n{self.read_stderr()}"
            ) from None
        elapsed_s = time.monotonic() - self.start_time
        wait_until(lambda: not self.list_processes(), "the job's leftover processes to exit", timeout_s=10)
        return JobResult(exit_status, self.read_stdout(), self.read_stderr(), elapsed_s)

    def kill_processes(self) -> None:
        self.process.kill()
        self.process.wait()
        for process in self.list_processes():
            send_signal_if_alive(process.pid, signal.SIGKILL)


class JobRunner:
    """Starts jobs, and kills those that a test leaves running. Arguments are converted with str()."""

    def __init__(self, output_directory: Path) -> None:
        self.output_directory = output_directory
        self.jobs: list[Job] = []

    def start_command(self, *command: object, environment: Mapping[str, str] | None = None, **options: Any) -> Job:
        self.jobs.append(Job(command, self.output_directory, environment or {}, **options))
        return self.jobs[-1]

    def run_command(self, *command: object, timeout_s: float = DEFAULT_TIMEOUT_S, **options: Any) -> JobResult:
        return self.start_command(*command, **options).wait(timeout_s)

    def start_mpiexec(self, *arguments: object, **options: Any) -> Job:
        return self.start_command(get_tool_path("mpiexec"), *arguments, **options)

    def run_mpiexec(self, *arguments: object, **options: Any) -> JobResult:
        return self.run_command(get_tool_path("mpiexec"), *arguments, **options)

    def kill_jobs(self) -> None:
        for job in self.jobs:
            job.kill_processes()
