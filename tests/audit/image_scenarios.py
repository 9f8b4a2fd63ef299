"""Faults, moves and sick hosts in a job that is saved as images. Images are frequent, so faults often meet one."""

import contextlib
import random
import re
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from audit.cluster import PROGRESS_TIMEOUT_S, send_signal
from audit.faults import MAX_HARMLESS_DURATION_S, Fault
from audit.image_cluster import ImageCluster
from audit.injector import UNDO_MARGIN_S, Injector, sleep_until
from audit.report import Report
from support.job import AGENT_PROCESS_NAME
from support.processes import read_process_info

DRAIN_NOTICE_S = 30
NAMING_LIMIT_S = 60
STOPPED_STATUS = 75
# How long the old ranks have to write while the new ones run.
OVERLAP_S = 2


@dataclass
class ImageInjector(Injector):
    cluster: ImageCluster
    generator: random.Random
    report: Report = field(default_factory=Report)

    def create_host_fault(self, kind: str, hosts: list[int]) -> Fault:
        return self.create_fault(kind, hosts, self.cluster.list_rank_indices(hosts))

    def sleep_randomly(self, max_duration_s: float) -> None:
        time.sleep(self.generator.uniform(0, max_duration_s))

    def kill_rank(self, rank: int) -> None:
        pid = self.cluster.read_heartbeats()[rank].pid
        self.inject_signal(self.create_fault("crash", ranks=[rank]), [pid], signal.SIGKILL)

    def cut_power(self, fault: Fault, hosts: list[int], pids: list[int]) -> None:
        self.inject_signal(fault, pids, signal.SIGSTOP)
        self.cluster.network.isolate_hosts(hosts)
        while pids := self.cluster.list_pids(hosts):
            send_signal(pids, signal.SIGKILL)
        self.cluster.wait_for_exit(hosts)

    def save_image(self) -> None:
        with self.record_injection(self.create_fault("image")):
            self.cluster.run_libra(self.choose_hosts()[0], "save")

    def settle_job(self) -> None:
        """Reruns the hosts that have left, and waits until each node has a host of its own and the job has an image."""
        cluster = self.cluster
        cluster.wait_for_exit(host for host, job in cluster.jobs.items() if job.process.poll() is not None)
        cluster.reboot_hosts([host for host in cluster.hosts if host not in cluster.jobs])
        cluster.wait_for_ranks(lambda *_: True, "all ranks to run")
        cluster.wait_while_running(lambda: len(cluster.list_active_hosts()) == cluster.node_count, "a host per node")
        cluster.wait_for_steps()
        self.save_image()
        for fault in self.faults:
            fault.settled_time = fault.settled_time or time.time()


def crash_rank(injector: ImageInjector) -> None:
    injector.sleep_randomly(3)
    earlier = injector.cluster.read_heartbeats()
    injector.kill_rank(injector.generator.randrange(injector.cluster.rank_count))
    injector.cluster.wait_for_restore(earlier)


def lose_hosts(injector: ImageInjector, count: int) -> None:
    """A second host is lost during the recovery from the first loss. Both lose their disks."""
    cluster = injector.cluster
    injector.sleep_randomly(3)
    hosts, earlier = injector.choose_hosts(count), cluster.read_heartbeats()
    for index, host in enumerate(hosts):
        if index > 0:
            # The new ranks start 15.3 s after the loss.
            sleep_until(injector.faults[-1].time + injector.generator.uniform(10, 16.5))
        fault = injector.create_host_fault("power_loss", [host])
        fault.ranks += injector.faults[-1].ranks if index > 0 else []
        injector.cut_power(fault, [host], cluster.list_pids([host]))
        cluster.disks.damage_disk(host, "empty", injector.generator)
    cluster.wait_for_departure(hosts)
    cluster.wait_for_restore(earlier)


def lose_all_hosts(injector: ImageInjector) -> None:
    cluster = injector.cluster
    injector.sleep_randomly(3)
    hosts, earlier = injector.choose_hosts(2), cluster.read_heartbeats()
    fault = injector.create_host_fault("power_loss", cluster.hosts)
    injector.inject_signal(fault, cluster.list_pids(cluster.hosts), signal.SIGSTOP)
    cluster.kill_hosts(cluster.hosts)
    for host in hosts:
        cluster.disks.damage_disk(host, injector.choose_detail("intact", "empty", "corrupt"), injector.generator)
    cluster.start_run()
    cluster.wait_for_restore(earlier)


@contextlib.contextmanager
def silence_host(injector: ImageInjector, kind: str, host: int, fault: Fault, pids: list[int]) -> Iterator[None]:
    """Pauses `pids`, or cuts the host off, for the duration of the body."""
    if kind == "pause":
        injector.inject_signal(fault, pids, signal.SIGSTOP)
    else:
        with injector.record_injection(fault):
            injector.cluster.network.isolate_hosts([host])
    yield
    send_signal(pids if kind == "pause" else [], signal.SIGCONT)
    injector.cluster.network.heal()
    fault.duration_s = time.time() - fault.time


def silence_host_briefly(injector: ImageInjector, kind: str) -> None:
    (host,) = injector.choose_hosts()
    injector.sleep_randomly(3)
    fault = injector.create_host_fault(kind, [host])
    with silence_host(injector, kind, host, fault, injector.cluster.list_pids([host])):
        sleep_until(fault.time + injector.generator.uniform(1, MAX_HARMLESS_DURATION_S - 4 * UNDO_MARGIN_S))


def replace_silent_host(injector: ImageInjector, kind: str) -> None:
    """The old ranks do not exit after their error, and their host returns once the node runs elsewhere."""
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    earlier = cluster.read_heartbeats()
    fault = injector.create_host_fault(kind, [host])
    injector.sleep_randomly(3)
    with silence_host(injector, kind, host, fault, cluster.list_pids([host])):
        cluster.wait_for_departure([host])
        cluster.wait_for_restore(earlier)
    time.sleep(OVERLAP_S)


def stop_and_resume(injector: ImageInjector) -> None:
    cluster = injector.cluster
    injector.sleep_randomly(3)
    with injector.record_injection(injector.create_fault("image")):
        cluster.run_libra(injector.choose_hosts()[0], "stop")
    statuses = {result.exit_status for result in cluster.wait_for_exit(cluster.hosts)}
    assert statuses == {STOPPED_STATUS}, f"a stopped job exited with statuses {statuses}"
    earlier = cluster.read_heartbeats()
    cluster.start_run()
    cluster.wait_for_restore(earlier)


def drain_hosts(injector: ImageInjector, method: str, count: int) -> None:
    """`method` is command or signal. The hosts' disks are gone afterwards, and the image must survive two more."""
    cluster = injector.cluster
    injector.sleep_randomly(3)
    observer, *hosts = injector.choose_hosts(count + 1)
    fault = injector.create_host_fault("harmless", hosts)
    if method == "signal":
        injector.inject_signal(fault, cluster.list_pids(hosts, AGENT_PROCESS_NAME), signal.SIGTERM)
        results = cluster.wait_for_exit(hosts)
    else:
        injector.record_fault(fault)
        command = cluster.start_libra(observer, "drain", *fault.hosts)
        results = cluster.wait_for_exit(hosts)
        assert (result := command.wait(PROGRESS_TIMEOUT_S)).exit_status == 0, f"libra drain failed: {result.stderr!r}"
    assert {result.exit_status for result in results} == {STOPPED_STATUS}, f"the drained hosts ended with {results}"
    assert (duration_s := time.time() - fault.time) <= DRAIN_NOTICE_S, f"the drain took {duration_s:.1f} s"
    for host in hosts:
        cluster.disks.damage_disk(host, "empty", injector.generator)
    if injector.choose_detail("then-nothing", "then-crash") == "then-crash":
        cluster.wait_for_departure(hosts)
        crash_rank(injector)
    cluster.wait_for_departure(hosts)


def fail_during_move(injector: ImageInjector, kind: str) -> None:
    """The old host, a spare or another host fails during a drain. The job may move, stay or restart."""
    cluster = injector.cluster
    observer, old_host, other_host = injector.choose_hosts(3)
    role = injector.choose_detail("old-host", "old-host", "spare", "other-host")
    victim = {"old-host": old_host, "spare": [*cluster.list_spare_hosts(), other_host][0]}.get(role, other_host)
    fault, pids = injector.create_host_fault(kind, [victim]), cluster.list_pids([victim])
    # The victim may have taken the moving node, or have lost it.
    fault.ranks = cluster.list_rank_indices([victim, old_host])
    agent_pids = cluster.list_pids([old_host], AGENT_PROCESS_NAME)
    command = cluster.start_libra(observer, "drain", f"host{old_host}")
    time.sleep(injector.generator.uniform(0, 0.9) ** 2)
    old_job = cluster.jobs.pop(old_host) if victim != old_host or kind != "power_loss" else None
    if kind == "power_loss":
        injector.cut_power(fault, [victim], pids)
        wait_out_silence(injector, fault)
    else:
        with silence_host(injector, kind, victim, fault, pids):
            wait_out_silence(injector, fault)
    time.sleep(OVERLAP_S)
    command.wait(PROGRESS_TIMEOUT_S)
    if old_job:
        # A drain that has failed leaves its host in the job.
        send_signal([pid for pid in agent_pids if read_process_info(pid)], signal.SIGTERM)
        cluster.jobs[old_host] = old_job
        cluster.wait_for_exit([old_host])


def wait_out_silence(injector: ImageInjector, fault: Fault) -> None:
    """Returns once the job has had to notice the fault, and steps without its host."""
    sleep_until(fault.time + 12)
    injector.cluster.wait_for_ranks(lambda _, line: line.host not in fault.hosts, f"the ranks to leave {fault.hosts}")
    injector.cluster.wait_for_steps()


def crash_ranks_of_host(injector: ImageInjector) -> None:
    """P11: ranks crash on one host until the job leaves it."""
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    for _ in range(2):
        earlier = cluster.read_heartbeats()
        for rank in cluster.list_rank_indices([host])[-1:]:
            injector.kill_rank(rank)
            cluster.wait_for_restore(earlier)
    assert host not in cluster.list_active_hosts(), f"the job still runs on host{host} after two failures there"


def wait_for_naming(injector: ImageInjector, pattern: str, earlier_stderr: str) -> None:
    cluster, fault = injector.cluster, injector.faults[-1]
    earlier_count = len(re.findall(pattern, earlier_stderr))
    cluster.wait_while_running(lambda: len(re.findall(pattern, cluster.read_stderr())) > earlier_count, repr(pattern))
    latency_s = time.time() - fault.time - fault.injection_s
    injector.report.add_latency("names of what holds up the job", latency_s)
    if latency_s > NAMING_LIMIT_S:
        injector.report.add_violation("P11", f"the job printed {pattern!r} only {latency_s:.1f} s after {fault}")


def hold_up_job(injector: ImageInjector) -> None:
    """P11: one rank stays outside MPI while the others wait, and images are taken meanwhile."""
    cluster, rank = injector.cluster, injector.generator.randrange(injector.cluster.rank_count)
    stderr, heartbeat = cluster.read_stderr(), cluster.read_heartbeats()[rank]
    injector.inject_signal(injector.create_fault("harmless", ranks=[rank]), [heartbeat.pid], signal.SIGUSR1)
    wait_for_naming(injector, rf"has waited \d+ s for rank {rank} on .*\({heartbeat.host}\)", stderr)


def slow_host(injector: ImageInjector) -> None:
    """P11: any rank on one host takes seconds per step. Busy processes would not single it out on a loaded machine."""
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    stderr, marker_path = cluster.read_stderr(), cluster.logs.path / f"slow-host{host}"
    with injector.record_injection(injector.create_host_fault("harmless", [host])):
        marker_path.touch()
    wait_for_naming(injector, rf"(?:warning|note): .*\(host{host}\)|moves from host{host}\b", stderr)
    marker_path.unlink()
