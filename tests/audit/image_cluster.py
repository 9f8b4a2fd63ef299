"""A job of audit_workload --images. A restored rank does not know its attempt, so its heartbeats show where it runs."""

import time
from collections.abc import Callable, Iterable
from pathlib import Path

from audit.cluster import PROGRESS_TIMEOUT_S, Cluster, format_hosts
from audit.image_records import Heartbeat, read_last_heartbeats
from audit.layouts import Layout
from support.job import Job, JobResult, JobRunner
from support.paths import get_tool_path

# Longer than the 40 s after which a job names the rank that it waits for.
COMPUTE_S = 65


class ImageCluster(Cluster):
    def __init__(self, runner: JobRunner, directory: Path, seed: int, layout: Layout, node_count: int | None) -> None:
        super().__init__(runner, directory, seed, layout, node_count)
        self.workload_options += ["--images", "--shared-directory", ".", "--compute-s", COMPUTE_S]

    def read_heartbeats(self) -> dict[int, Heartbeat]:
        return read_last_heartbeats(self.logs.path)

    def list_active_hosts(self) -> list[int]:
        names = dict.fromkeys(heartbeat.host for _, heartbeat in sorted(self.read_heartbeats().items()))
        return [format_hosts(self.hosts).index(name) for name in names]

    def list_rank_indices(self, hosts: Iterable[int]) -> list[int]:
        names = format_hosts(hosts)
        return sorted(rank for rank, heartbeat in self.read_heartbeats().items() if heartbeat.host in names)

    def list_pids(self, hosts: Iterable[int], name: str | None = None) -> list[int]:
        processes = [process for host in hosts for process in self.network.list_processes(host)]
        processes.sort(key=lambda process: "LIBRA_RANK" in process.environment)
        return [process.pid for process in processes if name in (None, process.name)]

    def wait_for_exit(self, hosts: Iterable[int]) -> list[JobResult]:
        """A rank that has left a host still has the marker of that host's Job."""
        jobs = {host: self.jobs.pop(host) for host in list(hosts)}
        self.wait_while_running(lambda: not self.list_pids(jobs), f"all processes of hosts {list(jobs)} to exit")
        return [JobResult(job.process.wait(), job.read_stdout(), job.read_stderr(), 0) for job in jobs.values()]

    def wait_while_running(self, condition: Callable[[], object], description: str) -> None:
        self.wait_for_attempt(lambda _: condition(), description)

    def start_libra(self, host: int, *arguments: str) -> Job:
        prefix = self.network.create_prefix(self.network.host_pids[host])
        return self.runner.start_command(*prefix, get_tool_path("libra"), *arguments)

    def run_libra(self, host: int, *arguments: str) -> None:
        result = self.start_libra(host, *arguments).wait(PROGRESS_TIMEOUT_S)
        assert result.exit_status == 0, f"libra {' '.join(arguments)} on host{host} failed: {result.stderr!r}"

    def wait_for_steps(self) -> None:
        line_count = self.read_stdout().count("\n") + 3
        self.wait_while_running(lambda: self.read_stdout().count("\n") >= line_count, "further steps")

    def wait_for_ranks(self, condition: Callable[[int, Heartbeat], object], description: str) -> None:
        """Waits until every rank has a new heartbeat that satisfies `condition`."""
        start_time = time.time()

        def are_satisfied() -> bool:
            lines = self.read_heartbeats().items()
            return (
                sum(bool(line.time > start_time and condition(rank, line)) for rank, line in lines) == self.rank_count
            )

        self.wait_while_running(are_satisfied, description)

    def wait_for_restore(self, earlier: dict[int, Heartbeat]) -> None:
        self.wait_for_ranks(lambda rank, line: line.pid != earlier[rank].pid, "all ranks to be restored")
        self.wait_for_steps()

    def wait_for_departure(self, hosts: list[int]) -> None:
        self.wait_for_ranks(lambda _, line: line.host not in format_hosts(hosts), f"the ranks to leave hosts {hosts}")
        self.wait_for_steps()
