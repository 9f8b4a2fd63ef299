"""One job of ocean_model in join mode. Each host is a network namespace with one CPU and a private disk."""

import os
import re
import shutil
import signal
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from support.job import AGENT_PROCESS_NAME, Job, JobResult, JobRunner
from support.join_mode import create_join_options, create_key_file
from support.namespaces import NamespaceNetwork, get_host_address
from support.paths import BUILD_DIRECTORY, get_tool_path
from support.processes import send_signal_if_alive
from support.waiting import wait_until

MODEL_PATH = BUILD_DIRECTORY / "benchmarks" / "bin" / "ocean_model"
MAX_STEP_COUNT = 2**31 - 2
PROGRESS_TIMEOUT_S = 300
STOP_FILE_NAME = "stop"


@dataclass(frozen=True)
class Shape:
    node_count: int
    ranks_per_node: int
    spare_count: int
    model_options: Sequence[object] = ()
    mpiexec_options: Sequence[object] = ()

    def create_model_command(self, *options: object) -> list[object]:
        defaults = ["--group-size", self.ranks_per_node, "--state-kb", 200, "--sweeps", 100, "--history-levels", 2]
        defaults += ["--history-interval", 5, "--records-per-file", 3]
        return [MODEL_PATH, *defaults, *self.model_options, *options]


class Hosts:
    """Every host sees its own disk at `mount_path`. Waits raise AssertionError if the job hangs or ends early."""

    def __init__(self, runner: JobRunner, directory: Path, shape: Shape) -> None:
        self.runner = runner
        self.directory = directory
        self.shape = shape
        self.mount_path = directory / "disk"
        self.mount_path.mkdir(parents=True)
        self.key_file = create_key_file(directory)
        self.host_count = shape.node_count + shape.spare_count
        self.network = NamespaceNetwork(runner, self.host_count)
        self.mount_pids = [self.mount_disk(host) for host in range(self.host_count)]
        self.removed_hosts: set[int] = set()
        self.jobs: dict[int, Job] = {}
        self.started_jobs: list[tuple[int, Job]] = []

    def get_disk_path(self, host: int) -> Path:
        return self.directory / f"host{host}"

    def get_run_directory(self, host: int) -> Path:
        return self.get_disk_path(host) / "run"

    def has_own_cpus(self) -> bool:
        return self.host_count <= len(os.sched_getaffinity(0))

    def get_cpu(self, host: int) -> int:
        cpus = sorted(os.sched_getaffinity(0))
        return cpus[host % len(cpus)]

    def mount_disk(self, host: int) -> int:
        self.get_run_directory(host).mkdir(parents=True)
        script = 'mount --bind "$1" "$2" && mount -t tmpfs shm /dev/shm && shift 2 && exec "$@"'
        prefix = self.network.create_prefix(self.network.host_pids[host])
        return self.network.start_namespace(
            *prefix, "unshare", "-m", "sh", "-c", script, "sh", self.get_disk_path(host), self.mount_path
        )

    def start_command(self, host: int, *command: object) -> Job:
        """The command has its own session, so the hosts of one CPU get equal shares."""
        return self.runner.start_command(
            *(*self.network.create_prefix(self.mount_pids[host]), "--mount"),
            *("env", "--chdir", self.mount_path / "run", "taskset", "-c", self.get_cpu(host), *command),
            start_new_session=True,
        )

    def start_jobs(self, hosts: list[int]) -> None:
        """The hosts get consecutive indices in the order of `hosts`, and those beyond the nodes are spares."""
        node_count = self.shape.node_count
        rendezvous = ",".join(f"{get_host_address(host)}:7000" for host in hosts[:2])
        for index, host in enumerate(hosts):
            self.jobs[host] = self.start_command(
                host,
                *(get_tool_path("mpiexec"), *create_join_options(node_count, index, rendezvous, self.key_file)),
                *("-ppn", self.shape.ranks_per_node, "--spare-nodes", len(hosts) - node_count, "--resume-or-start"),
                *("--checkpoint-dir", self.mount_path / "checkpoints", *self.shape.mpiexec_options),
                *self.shape.create_model_command("--steps", MAX_STEP_COUNT, "--stop-file", STOP_FILE_NAME),
            )
            self.started_jobs.append((host, self.jobs[host]))

    def list_remaining_hosts(self) -> list[int]:
        return [host for host in range(self.host_count) if host not in self.removed_hosts]

    def list_active_hosts(self) -> list[int]:
        return [host for host in self.jobs if self.list_pids(host, MODEL_PATH.name)]

    def list_pids(self, host: int, name: str | None = None) -> list[int]:
        return [process.pid for process in self.network.list_processes(host) if name in (None, process.name)]

    def signal_agent(self, host: int, signal_number: int) -> None:
        [pid] = self.list_pids(host, AGENT_PROCESS_NAME)
        os.kill(pid, signal_number)

    def remove_host(self, host: int, pids: Iterable[int] = ()) -> None:
        """The host falls silent and loses its disk. `pids` are stopped first, since finding the others takes time."""
        for pid in pids:
            send_signal_if_alive(pid, signal.SIGSTOP)
        self.network.run_script(self.network.bridge_pid, f"ip link set port{host} nomaster")
        while remaining_pids := self.list_pids(host):
            for pid in remaining_pids:
                send_signal_if_alive(pid, signal.SIGKILL)
        self.jobs.pop(host).process.wait()
        self.removed_hosts.add(host)
        shutil.rmtree(self.get_disk_path(host), ignore_errors=True)

    def read_stdout(self) -> str:
        return "".join(job.read_stdout() for _, job in self.started_jobs)

    def read_stderr(self) -> str:
        """Most lines come from all hosts, and are listed once."""
        lines = (line for _, job in self.started_jobs for line in job.read_stderr().splitlines(keepends=True))
        return "".join(dict.fromkeys(lines))

    def count_messages(self, pattern: str) -> int:
        return sum(len(re.findall(pattern, job.read_stderr())) for _, job in self.started_jobs)

    def list_steps(self) -> list[int]:
        return [int(step) for step in re.findall(r"^step (\d+) ", self.read_stdout(), re.MULTILINE)]

    def wait_while_running(
        self, condition: Callable[[], object], description: str, exiting: Iterable[int] = ()
    ) -> None:
        """Only the hosts of `exiting` may exit."""
        jobs = {host: job for host, job in self.jobs.items() if host not in exiting}

        def is_satisfied() -> bool:
            for host, job in jobs.items():
                assert job.process.poll() is None, (
                    f"mpiexec on host{host} exited with status {job.process.returncode} while waiting for "
                    f"{description}: {job.read_stderr()[-600:]!r}"
                )
            return bool(condition())

        wait_until(is_satisfied, description, PROGRESS_TIMEOUT_S)

    def wait_for_steps(self, count: int) -> None:
        """Waits for `count` further lines of rank 0, which may repeat earlier steps."""
        line_count = len(self.list_steps()) + count
        self.wait_while_running(lambda: len(self.list_steps()) >= line_count, f"{count} more steps")

    def wait_for_exit(self, expected_status: int) -> dict[int, JobResult]:
        results = {host: self.jobs.pop(host).wait(PROGRESS_TIMEOUT_S) for host in list(self.jobs)}
        for host, result in results.items():
            assert result.exit_status == expected_status, (
                f"host{host} exited with status {result.exit_status}, not {expected_status}: {result.stderr[-600:]!r}"
            )
        return results
