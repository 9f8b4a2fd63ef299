"""One job of audit_workload in join mode, on hosts that are network namespaces with private disks."""

import contextlib
import random
import re
import shlex
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from audit.checker import WORKLOAD_PATH
from audit.disks import Disks
from audit.layouts import Layout
from audit.records import Attempt, AttemptKey, LogDirectory, Rank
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

    def __init__(self, runner: JobRunner, directory: Path, seed: int, layout: Layout, node_count: int | None) -> None:
        generator = random.Random(f"layout {seed}")
        self.runner = runner
        self.directory = directory
        self.layout = layout
        node_count = max(node_count or generator.randint(3, 6), layout.min_node_count)
        self.node_count = 2 if layout.has_two_nodes() else node_count
        self.spare_count = generator.randint(0, 1) if layout.spare_count is None else layout.spare_count
        self.rank_count = generator.randint(self.node_count + 1, 3 * self.node_count)
        self.workload_options = ["--seed", seed, "--sleep-ms", generator.choice([1, 10, 20])]
        self.workload_options += ["--field-bytes", generator.choice([100_000, 1_000_000, 4_000_000])]
        self.workload_options += ["--log-directory", directory / "logs", "--stop-file", directory / "stop"]
        self.workload_options += ["--history-directory", ".", "--no-save-file", directory / "no-save"]
        self.uses_resume_or_start = generator.random() < 0.5
        self.hosts = list(range(self.node_count + self.spare_count))
        self.run_index = 0
        self.logs = LogDirectory(directory / "logs")
        self.key_file = create_key_file(directory)
        self.network = NamespaceNetwork(runner, len(self.hosts))
        self.disks = Disks(self.network, directory / "disks", "2g" if layout.takes_images else "320m")
        self.jobs: dict[int, Job] = {}
        self.started_jobs: list[tuple[int, Job]] = []

    def list_resume_options(self) -> list[object]:
        if self.uses_resume_or_start:
            return ["--resume-or-start"]
        return ["--resume"] if self.run_index else []

    def create_command(self, host: int, options: Sequence[object], node_index: int | None = None) -> list[object]:
        rendezvous = ",".join(f"{get_host_address(host)}:7000" for host in (0, 1))
        return [
            get_tool_path("mpiexec"),
            *create_join_options(
                self.node_count, host if node_index is None else node_index, rendezvous, self.key_file
            ),
            *("-n", self.rank_count, "--spare-nodes", self.spare_count),
            *("--checkpoint-dir", self.disks.get_checkpoint_directory(host)),
            *(("--archive-dir", self.disks.get_archive_directory()) if self.layout.has_archive else ()),
            *(*self.layout.options, *options, WORKLOAD_PATH, *self.workload_options),
        ]

    def start_host(self, host: int, command: Sequence[object]) -> None:
        self.jobs[host] = self.runner.start_command(
            *self.network.create_prefix(self.network.host_pids[host]),
            self.disks.get_nsenter_option(),
            *("env", "--chdir", self.disks.get_history_directory()),
            *(self.disks.create_mock_prefix(host, self.layout.has_archive) if self.layout.mocks_disks else ()),
            *command,
            # The workload's logs are the evidence of all attempts.
            environment={"AUDIT_RUN_INDEX": str(self.run_index), "LIBRA_ROLLBACK_EXCLUDE": str(self.logs.path)},
        )
        self.started_jobs.append((host, self.jobs[host]))

    def start_hosts(self, hosts: Iterable[int], options: Sequence[object] = ()) -> None:
        for host in hosts:
            self.start_host(host, self.create_command(host, options or self.list_resume_options()))

    def reboot_hosts(self, hosts: list[int]) -> None:
        """Heals the network, and starts `hosts`."""
        self.network.heal()
        self.start_hosts(hosts)

    def start_run(self, options: Sequence[object] = ()) -> None:
        """Starts a new job on all hosts, by default with the options that resume the last one."""
        self.run_index += 1
        self.start_hosts(self.hosts, options)

    def resume_job(self, kind: str = "step", options: Sequence[object] = ()) -> None:
        self.start_run(options)
        self.wait_for_resume(kind)

    def run_resume_commands(self, results: dict[int, JobResult]) -> None:
        """Each host of `results` runs the command that it printed, and the others their own with --resume."""
        self.run_index += 1
        for host, result in results.items():
            match = re.search(r"to resume, run: (.*)", result.stderr)
            assert match, f"host{host} printed no resume command: {result.stderr[-600:]!r}"
            self.start_host(host, shlex.split(match[1]))
        self.start_hosts([host for host in self.hosts if host not in results], ["--resume"])
        self.wait_for_resume("step")

    def wait_for_resume(self, kind: str) -> None:
        self.wait_for_restart(AttemptKey(self.run_index, -1), kind)
        for record in self.read_attempt().list_records("restore")[:1]:
            line = f"resuming from step {record.get_fields()[0]}, saved at "
            assert any(line in job.read_stderr() for job in self.jobs.values()), f"no host printed {line!r}"

    def read_attempt(self) -> Attempt:
        attempts = self.logs.read_attempts()
        return attempts[-1] if attempts else Attempt(AttemptKey(-1, 0), self.rank_count)

    def list_active_hosts(self) -> list[int]:
        """Returns the host of each node index."""
        names = dict.fromkeys(self.read_attempt().map_hosts().values())
        return [format_hosts(self.hosts).index(name) for name in names]

    def list_spare_hosts(self) -> list[int]:
        return sorted(set(self.hosts) - set(self.list_active_hosts()))

    def list_ranks(self, hosts: Iterable[int]) -> list[Rank]:
        return [rank for rank in self.read_attempt().ranks if rank.host in format_hosts(hosts)]

    def list_pids(self, hosts: Iterable[int], name: str | None = None) -> list[int]:
        """Ranks are last whatever their pids: an agent that outlives a killed rank rightly reports that rank alone."""
        processes = [process for host in hosts for process in self.jobs[host].list_processes()]
        processes.sort(key=lambda process: "LIBRA_RANK" in process.environment)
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

    def wait_for_refusal(self, pattern: str) -> dict[int, JobResult]:
        """Waits until all running hosts have failed, and at least one has printed `pattern`."""
        results = dict(zip(list(self.jobs), self.wait_for_exit(self.jobs), strict=True))
        assert all(result.exit_status > 0 for result in results.values()), f"expected a refusal, got {results}"
        assert any(re.search(pattern, result.stderr) for result in results.values()), f"no {pattern!r} in {results}"
        return results

    @contextlib.contextmanager
    def allow_exit(self, *hosts: int) -> Iterator[None]:
        """The body's waits ignore `hosts`, which are killed afterwards."""
        jobs = {host: self.jobs.pop(host) for host in hosts}
        yield
        self.jobs |= jobs
        self.kill_hosts(list(hosts))

    def kill_hosts(self, hosts: list[int]) -> None:
        send_signal(self.list_pids(hosts), signal.SIGKILL)
        self.wait_for_exit(hosts)

    def stop_job(self) -> list[JobResult]:
        (self.directory / "stop").touch()
        results = self.wait_for_exit(self.hosts)
        (self.directory / "stop").unlink()
        return results

    def finish_job(self) -> None:
        for host, result in zip(self.hosts, self.stop_job(), strict=True):
            assert result.exit_status == 0, f"host{host} exited with {result.exit_status}: {result.stderr[-600:]!r}"

    def read_stdout(self) -> str:
        return "".join(job.read_stdout() for _, job in self.started_jobs)

    def read_stderr(self) -> str:
        return "".join(f"--- host{host}\n{job.read_stderr()}" for host, job in self.started_jobs)
