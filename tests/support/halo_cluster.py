"""Runs checked_halo in join mode, with two ranks per node and a private disk per host."""

import re
import shutil
import signal
from dataclasses import dataclass
from pathlib import Path

from support.job import Job, JobRunner
from support.join_mode import create_join_options, create_key_file
from support.namespaces import NamespaceNetwork, get_host_address
from support.paths import get_program_path, get_tool_path
from support.processes import send_signal_if_alive
from support.waiting import wait_until

RANKS_PER_NODE = 2


@dataclass(frozen=True)
class RankError:
    is_process_aborted: bool
    failed_nodes: list[int]
    text: str


class HaloCluster:
    def __init__(
        self,
        runner: JobRunner,
        directory: Path,
        node_count: int,
        spare_count: int,
        *options: object,
        rendezvous_host: int = 0,
    ) -> None:
        self.runner = runner
        self.directory = directory
        self.node_count = node_count
        self.options = ["-n", node_count * RANKS_PER_NODE, "--spare-nodes", spare_count, *options]
        self.rendezvous = f"{get_host_address(rendezvous_host)}:7000"
        self.key_file = create_key_file(directory)
        self.network = NamespaceNetwork(runner, node_count + spare_count)
        self.jobs: dict[int, Job] = {}
        for host in range(node_count + spare_count):
            self.start_host(host)
        self.wait_for_save()

    def get_disk_path(self, host: int) -> Path:
        return self.directory / f"disk{host}"

    def start_host(self, host: int) -> None:
        self.jobs[host] = self.runner.start_command(
            *self.network.create_prefix(self.network.host_pids[host]),
            get_tool_path("mpiexec"),
            *create_join_options(self.node_count, host, self.rendezvous, self.key_file),
            *self.options,
            *("--checkpoint-dir", self.get_disk_path(host), get_program_path("checked_halo"), self.directory / "stop"),
        )

    def signal_host(self, host: int, signal_number: int) -> None:
        for process in self.jobs[host].list_processes():
            send_signal_if_alive(process.pid, signal_number)

    def cut_power(self, *hosts: int) -> None:
        """The other hosts get no TCP reset. Call network.heal() before a host is started again."""
        for host in hosts:
            self.network.isolate_hosts([host])
        for host in hosts:
            self.signal_host(host, signal.SIGKILL)
            self.jobs[host].wait()

    def erase_disk(self, host: int) -> None:
        shutil.rmtree(self.get_disk_path(host))

    def read_output(self) -> str:
        """Includes the output of the processes that were killed."""
        return "".join(job.read_stdout() for job in self.runner.jobs)

    def list_steps(self, event: str) -> list[int]:
        return [int(step) for step in re.findall(rf"^{event}: rank=\d+ step=(\d+)\n", self.read_output(), re.MULTILINE)]

    def get_saved_step(self) -> int:
        return max(self.list_steps("saved"), default=0)

    def wait_for_save(self) -> None:
        step = self.get_saved_step()
        wait_until(lambda: self.get_saved_step() > step, f"a save after step {step}")

    def wait_for_errors(self, host: int, timeout_s: float) -> list[RankError]:
        """Returns the first error of each rank of the host."""
        self.jobs[host].wait_for_output("error: rank=", RANKS_PER_NODE, timeout_s)
        matches = re.findall(r"error: rank=\d+ aborted=(\d) failed=(\S*) text=(.*)", self.jobs[host].read_stdout())
        return [
            RankError(aborted == "1", sorted({int(rank) // RANKS_PER_NODE for rank in ranks.split(",")[:-1]}), text)
            for aborted, ranks, text in matches[:RANKS_PER_NODE]
        ]

    def wait_for_restart(self, min_step: int) -> None:
        """Checks that every rank of the second attempt resumes from one step, which is `min_step` or later."""
        rank_count = self.node_count * RANKS_PER_NODE
        wait_until(lambda: len(self.list_steps("started")) >= 2 * rank_count, "the restart")
        steps = sorted(self.list_steps("started"))[rank_count:]
        assert steps == [steps[0]] * rank_count
        assert steps[0] >= min_step

    def finish(self, hosts: list[int]) -> None:
        """Checks that the job still advances, and then ends without an error on `hosts`."""
        self.wait_for_save()
        (self.directory / "stop").touch()
        for host in hosts:
            result = self.jobs[host].wait()
            assert result.exit_status == 0, f"host {host}: {result.stderr}"
        assert self.read_output().count("finished: ") == self.node_count * RANKS_PER_NODE
        assert "wrong value" not in self.read_output()
