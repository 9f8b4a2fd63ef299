"""Runs one job in join mode on the loopback interface, with a private disk per host."""

import shlex
import shutil
import signal
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from support.job import Job, JobResult, JobRunner
from support.join_mode import create_join_options
from support.paths import get_tool_path
from support.processes import send_signal_if_alive
from support.waiting import wait_until


@dataclass
class JoinJob:
    """`directory` holds the disks, and is the working directory of every host."""

    runner: JobRunner
    directory: Path
    rendezvous: str
    key_file: Path
    node_count: int = 0
    arguments: list[object] = field(default_factory=list)
    jobs: dict[int, Job] = field(default_factory=dict)  # the latest launcher of each host
    prefixes: dict[int, list[str]] = field(default_factory=dict)  # of the command, by host
    all_jobs: list[Job] = field(default_factory=list)

    def start_hosts(self, node_count: int, spare_count: int, *arguments: object) -> None:
        self.node_count = node_count
        self.arguments = ["--spare-nodes", spare_count, *arguments]
        self.jobs, self.all_jobs = {}, []
        self.start_host(0)
        wait_until(lambda: self.is_rendezvous_open() or self.jobs[0].process.poll() is not None, "host 0 to listen")
        for host in range(1, node_count + spare_count):
            self.start_host(host)

    def is_rendezvous_open(self) -> bool:
        """The first agent takes the port."""
        port = int(self.rendezvous.partition(":")[2])
        return f":{port:04X} 00000000:0000 0A " in Path("/proc/net/tcp").read_text()

    def start_host(self, host: int, disk: int | None = None) -> None:
        """With `disk`, another machine runs the command of `host`, and that number identifies it."""
        disk = host if disk is None else disk
        options = create_join_options(self.node_count, host, self.rendezvous, self.key_file)
        options += ["--checkpoint-dir", self.get_disk_path(disk)]
        self.start_command(disk, *self.prefixes.get(disk, []), get_tool_path("mpiexec"), *options, *self.arguments)

    def start_command(self, host: int, *command: object) -> None:
        self.jobs[host] = self.runner.start_command(*command, cwd=self.directory)
        self.all_jobs.append(self.jobs[host])

    def start_commands(self, commands: dict[int, str]) -> None:
        self.all_jobs = []
        for host, command in commands.items():
            self.start_command(host, *shlex.split(command))

    def collect_resume_commands(self) -> dict[int, str]:
        """Checks that every host fails and prints one command, with its own index and directory."""
        commands = {}
        for host, job in self.jobs.items():
            result = job.wait()
            assert (result.exit_status != 0, result.stderr.count(" run: ")) == (True, 1), (
                f"host {host}: {result.stderr}"
            )
            commands[host] = result.stderr.partition(" run: ")[2].splitlines()[0]
            assert f"--node-index {host} " in commands[host] and f"{self.get_disk_path(host)} " in commands[host]
        return commands

    def get_disk_path(self, host: int) -> Path:
        return self.directory / f"disk{host}"

    def erase_disk(self, host: int) -> None:
        shutil.rmtree(self.get_disk_path(host))

    def swap_disks(self, first_host: int, second_host: int) -> None:
        first_path, second_path = self.get_disk_path(first_host), self.get_disk_path(second_host)
        first_path.rename(self.directory / "swapped")
        second_path.rename(first_path)
        (self.directory / "swapped").rename(second_path)

    def signal_host(self, host: int, signal_number: int) -> None:
        for process in self.jobs[host].list_processes():
            send_signal_if_alive(process.pid, signal_number)

    def kill_hosts(self, *hosts: int) -> None:
        """All of them stop before any connection closes."""
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for host in hosts:
                self.signal_host(host, signal_number)
        for host in hosts:
            self.jobs[host].wait()

    def read_stdout(self) -> str:
        return "".join(job.read_stdout() for job in self.all_jobs)

    def read_stderr(self) -> str:
        return "".join(job.read_stderr() for job in self.all_jobs)

    def wait_for_output(self, text: str, count: int = 1) -> None:
        """Waits until the hosts together have printed `text` `count` times."""

        def has_output() -> bool:
            have_exited = all(job.process.poll() is not None for job in self.jobs.values())
            output = self.read_stdout() + self.read_stderr()
            assert output.count(text) >= count or not have_exited, f"the hosts exited without {text!r}:\n{output}"
            return output.count(text) >= count

        wait_until(has_output, f"{count} occurrences of {text!r}")

    def wait_for_success(self, hosts: Iterable[int] | None = None) -> list[JobResult]:
        results = [self.jobs[host].wait() for host in (self.jobs if hosts is None else hosts)]
        assert all(result.exit_status == 0 for result in results), self.read_stderr()
        assert "WRONG" not in self.read_stdout()
        return results
