"""What happens to the forecast. Each event returns once the job steps again."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from rehearsal.hosts import PROGRESS_TIMEOUT_S, Hosts
from support.job import AGENT_PROCESS_NAME
from support.paths import get_tool_path

DRAIN_NOTICE_S = 30
STOPPED_STATUS = 75


@dataclass
class Events:
    hosts: Hosts
    generator: random.Random
    log_event: Callable[[str], None]
    lost_hosts: set[int] = field(default_factory=set)
    slow_hosts: set[int] = field(default_factory=set)

    def choose_hosts(self, count: int = 1) -> list[int]:
        return self.generator.sample(self.hosts.list_active_hosts(), count)

    def wait_for_message(self, pattern: str, earlier_count: int) -> None:
        self.hosts.wait_while_running(lambda: self.hosts.count_messages(pattern) > earlier_count, repr(pattern))

    def wait_for_checkpoint_file(self, pattern: str) -> None:
        """Waits until a checkpoint that has no file of `pattern` yet has one on some host."""

        def list_checkpoints() -> set[str]:
            while True:
                with contextlib.suppress(FileNotFoundError):
                    paths = self.hosts.directory.glob(f"host*/checkpoints/node-*/job-*/checkpoint-*/{pattern}")
                    return {path.parent.name for path in paths}

        earlier_checkpoints = list_checkpoints()
        self.hosts.wait_while_running(lambda: list_checkpoints() - earlier_checkpoints, f"a new file {pattern}")

    def wait_for_save(self) -> None:
        """Returns while an image is being stored."""
        self.wait_for_checkpoint_file("*")
        self.log_event("a save has begun")

    def wait_for_image(self) -> None:
        self.wait_for_checkpoint_file("commit")
        self.log_event("an image is committed")
        self.hosts.wait_for_steps(2)

    def lose_host(self, host: int, pids: Iterable[int], moment: str) -> None:
        self.hosts.remove_host(host, pids)
        self.lost_hosts.add(host)
        self.log_event(f"host{host} is lost {moment}")

    def wait_for_recovery(self, resume_count: int) -> None:
        self.wait_for_message("resuming from", resume_count)
        self.hosts.wait_for_steps(2)
        self.log_event("the job steps again")

    def lose_host_during_output(self) -> None:
        [host] = self.choose_hosts()
        directory, pids = self.hosts.get_run_directory(host), self.hosts.list_pids(host)
        resume_count, names = self.hosts.count_messages("resuming from"), set(directory.glob("history-*"))
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        # The first record of a file takes milliseconds, so this polls faster than wait_until.
        while names.issuperset(directory.glob("history-*")):
            assert time.monotonic() < deadline, f"host{host} created no file in timeout_s={PROGRESS_TIMEOUT_S}"
            time.sleep(0.0005)
        self.lose_host(host, pids, "during output")
        self.wait_for_recovery(resume_count)

    def lose_hosts_during_recovery(self) -> None:
        first, second = self.choose_hosts(2)
        restart_count = self.hosts.count_messages("restarting the job")
        pids = self.hosts.list_pids(second, AGENT_PROCESS_NAME)
        self.lose_host(first, [], "while it runs")
        self.wait_for_message("restarting the job", restart_count)
        time.sleep(self.generator.uniform(0, 5))
        self.lose_host(second, pids, "during the recovery")
        self.wait_for_message(rf"host{second}\b.* unreachable", 0)
        self.wait_for_recovery(self.hosts.count_messages("resuming from"))

    def drain_hosts(self, count: int) -> None:
        hosts, deadline = self.choose_hosts(count), time.monotonic() + DRAIN_NOTICE_S
        omission_count = self.hosts.count_messages("until the next image")
        for host in hosts:
            self.hosts.signal_agent(host, signal.SIGTERM)
        self.log_event(f"hosts {hosts} get {DRAIN_NOTICE_S} s of notice")
        processes = [self.hosts.jobs[host].process for host in hosts]
        self.hosts.wait_while_running(
            lambda: time.monotonic() > deadline or all(process.poll() is not None for process in processes),
            "the end of the notice",
            exiting=hosts,
        )
        statuses = [process.poll() for process in processes]
        occupied_hosts = sorted(set(hosts) & set(self.hosts.list_active_hosts()))
        self.log_event(f"they are taken away, with exit statuses {statuses}")
        for host in hosts:
            self.hosts.remove_host(host)
        assert not occupied_hosts, f"the hosts {occupied_hosts} still had ranks at the end of their notice"
        # An agent that has sent no checkpoint files waits for the next image.
        has_omitted_files = self.hosts.count_messages("until the next image") > omission_count
        expected_statuses = {STOPPED_STATUS, None} if has_omitted_files else {STOPPED_STATUS}
        assert set(statuses) <= expected_statuses, f"the drained hosts {hosts} have the exit statuses {statuses}"
        self.hosts.wait_for_steps(2)
        self.log_event("the job steps again")

    def slow_host(self) -> None:
        """Each busy session takes as much of the CPU as a host does, whether the kernel shares it by session or not."""
        active_hosts = self.hosts.list_active_hosts()
        [host] = self.choose_hosts()
        neighbors = [other for other in active_hosts if self.hosts.get_cpu(other) == self.hosts.get_cpu(host)]
        script = "(while :; do :; done) & " * self.hosts.shape.ranks_per_node + "wait"
        busy_jobs = [self.hosts.start_command(host, "sh", "-c", script) for _ in neighbors]
        self.slow_hosts.update(neighbors)
        self.log_event(f"hosts {neighbors} are slowed to half speed")
        # A spare that shares its CPU with nodes is not faster.
        message = f"moves from host{host} " if self.hosts.has_own_cpus() else rf"\(host{host}\) has "
        self.wait_for_message(message, 0)
        self.hosts.wait_for_steps(2)
        self.log_event(f"the job has printed {message!r}")
        for job in busy_jobs:
            job.kill_processes()

    def stop_and_resume(self) -> None:
        [host] = self.choose_hosts()
        self.log_event(f"libra stop on host{host}")
        result = self.hosts.start_command(host, get_tool_path("libra"), "stop").wait(PROGRESS_TIMEOUT_S)
        assert result.exit_status == 0, f"libra stop failed: {result.stderr}"
        self.hosts.wait_for_exit(STOPPED_STATUS)
        self.log_event("the job has stopped")
        resume_count = self.hosts.count_messages("resuming from")
        remaining_hosts = self.hosts.list_remaining_hosts()
        self.generator.shuffle(remaining_hosts)
        self.hosts.start_jobs(remaining_hosts)
        self.log_event(f"it resumes on the hosts {remaining_hosts}")
        self.wait_for_recovery(resume_count)
