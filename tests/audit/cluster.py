"""One job of audit_workload in join mode, on hosts that are network namespaces with private disks."""

import random
import signal
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from audit.checker import WORKLOAD_PATH
from audit.disks import Disks
from audit.records import Attempt, AttemptKey, LogDirectory
from support.job import Job, JobResult, JobRunner
from support.join_mode import create_join_options, create_key_file
from support.namespaces import NamespaceNetwork, get_host_address
from support.paths import get_tool_path
from support.processes import send_signal_if_alive
from support.waiting import wait_until

PROGRESS_TIMEOUT_S = 90


def format_hosts(hosts: Iterable[int]) -> list[str]:
    return [f"host{host}" for host in hosts]


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        send_signal_if_alive(pid, signal_number)


class Cluster:
    """Its methods raise AssertionError if the job hangs, ends early or leaves a process behind."""

    def __init__(self, runner: JobRunner, directory: Path, seed: int, node_count: int | None) -> None:
        generator = random.Random(f"layout {seed}")
        self.runner = runner
        self.directory = directory
        self.node_count = node_count or generator.randint(3, 6)
        self.spare_count = generator.randint(0, 1)
        self.rank_count = generator.randint(self.node_count + 1, 3 * self.node_count)
        self.workload_options = ["--seed", seed, "--sleep-ms", generator.choice([1, 10, 20])]
        self.workload_options += ["--field-bytes", generator.choice([100_000, 1_000_000, 4_000_000])]
        self.workload_options += ["--log-directory", directory / "logs", "--stop-file", directory / "stop"]
        self.uses_resume_or_start = generator.random() < 0.5
        self.hosts = list(range(self.node_count + self.spare_count))
        self.run_index = 0
        self.logs = LogDirectory(directory / "logs")
        self.key_file = create_key_file(directory)
        self.network = NamespaceNetwork(runner, len(self.hosts))
        self.disks = Disks(self.network, directory / "disks")
        self.jobs: dict[int, Job] = {}
        self.started_jobs: list[tuple[int, Job]] = []

    def list_resume_options(self) -> list[str]:
        if self.uses_resume_or_start:
            return ["--resume-or-start"]
        return ["--resume"] if self.run_index else []

    def start_hosts(self, hosts: Iterable[int]) -> None:
        rendezvous = ",".join(f"{get_host_address(host)}:7000" for host in (0, 1))
        for host in hosts:
            self.jobs[host] = self.runner.start_command(
                *self.network.create_prefix(self.network.host_pids[host]),
                self.disks.get_nsenter_option(),
                get_tool_path("mpiexec"),
                *create_join_options(self.node_count, host, rendezvous, self.key_file),
                *("-n", self.rank_count, "--spare-nodes", self.spare_count),
                *("--checkpoint-dir", self.disks.get_checkpoint_directory(host)),
                *self.list_resume_options(),
                *(WORKLOAD_PATH, *self.workload_options),
                environment={"AUDIT_RUN_INDEX": str(self.run_index)},
            )
            self.started_jobs.append((host, self.jobs[host]))

    def resume_job(self) -> None:
        self.run_index += 1
        self.start_hosts(self.hosts)

    def read_attempt(self) -> Attempt:
        attempts = self.logs.read_attempts()
        return attempts[-1] if attempts else Attempt(AttemptKey(-1, 0), self.rank_count)

    def list_active_hosts(self) -> list[int]:
        """Returns the host of each node index."""
        names = dict.fromkeys(self.read_attempt().map_hosts().values())
        return [format_hosts(self.hosts).index(name) for name in names]

    def list_spare_hosts(self) -> list[int]:
        return sorted(set(self.hosts) - set(self.list_active_hosts()))

    def list_pids(self, hosts: Iterable[int], name: str | None = None) -> list[int]:
        processes = [process for host in hosts for process in self.jobs[host].list_processes()]
        return [process.pid for process in processes if name in (None, process.name)]

    def wait_for_attempt(self, condition: Callable[[Attempt], object], description: str) -> None:
        def is_satisfied() -> bool:
            for host, job in self.jobs.items():
                assert job.process.poll() is None, (
                    f"mpiexec on host{host} exited with status {job.process.returncode} while waiting for "
                    f"{description}: {job.read_stderr()[-600:]!r}"
                )
            return bool(condition(self.read_attempt()))

        wait_until(is_satisfied, description, PROGRESS_TIMEOUT_S)

    def wait_for_restart(self, key: AttemptKey, kind: str = "step") -> None:
        """Waits until every rank of an attempt after `key` has a record of `kind`."""
        self.wait_for_attempt(
            lambda attempt: attempt.key > key and attempt.count_ranks_with(kind) == self.rank_count,
            f"the restart after {key}",
        )

    def wait_for_save(self) -> None:
        """Waits for two confirmations, so that one save began after this call."""
        start_time = time.time()

        def has_saved(attempt: Attempt) -> bool:
            saves = [rank.log.records["save_confirmed"] for rank in attempt.ranks]
            return bool(saves) and all(len(records) >= 2 and records[-2].time > start_time for records in saves)

        self.wait_for_attempt(has_saved, "a confirmed save")

    def wait_for_exit(self, hosts: Iterable[int]) -> list[JobResult]:
        return [self.jobs.pop(host).wait(PROGRESS_TIMEOUT_S) for host in list(hosts)]

    def kill_hosts(self, hosts: list[int]) -> None:
        send_signal(self.list_pids(hosts), signal.SIGKILL)
        self.wait_for_exit(hosts)

    def finish_job(self) -> None:
        (self.directory / "stop").touch()
        for host, result in zip(self.hosts, self.wait_for_exit(self.hosts), strict=True):
            assert result.exit_status == 0, f"host{host} exited with {result.exit_status}: {result.stderr[-600:]!r}"

    def read_stderr(self) -> str:
        return "".join(f"--- host{host}\n{job.read_stderr()}" for host, job in self.started_jobs)
