"""Crashes, pauses and deadlocks."""

import signal
import time

from audit.cluster import format_hosts, send_signal
from audit.injector import Duration, Injector
from audit.records import Rank

CRASH_RECOVERY_LIMIT_S = 5
SUSPENSION_S = 20


def choose_rank_in_save(injector: Injector) -> Rank:
    rank = injector.choose_rank()
    injector.wait_for_save_phase(format_hosts(injector.cluster.hosts).index(rank.host))
    return rank


def crash_rank(injector: Injector, signal_number: int) -> None:
    fault = injector.create_fault("crash")
    rank = choose_rank_in_save(injector)
    fault.ranks, fault.recovery_limit_s = [rank.index], CRASH_RECOVERY_LIMIT_S
    injector.inject_signal(fault, [rank.pid], signal_number)
    injector.cluster.wait_for_restart(rank.key)


def start_next_attempt(injector: Injector) -> None:
    crash_rank(injector, signal.SIGKILL)
    injector.cluster.wait_for_save()


def admit_spare(injector: Injector) -> None:
    """A host that became a spare during an attempt counts towards the majority from the next attempt on."""
    if injector.cluster.spare_count and injector.faults:
        start_next_attempt(injector)


def kill_rank_now(injector: Injector, rank: Rank) -> None:
    injector.inject_signal(injector.create_fault("crash", ranks=[rank.index]), [rank.pid], signal.SIGKILL)


def crash_rank_twice(injector: Injector) -> None:
    """The second crash comes during the restore, or just after it."""
    for kind in ("block", "step"):
        rank = injector.choose_rank()
        kill_rank_now(injector, rank)
        injector.cluster.wait_for_restart(rank.key, kind)


def crash_host(injector: Injector, process_name: str | None) -> None:
    """Kills the processes with `process_name`, or all. The others must exit by themselves."""
    cluster, hosts = injector.cluster, injector.choose_hosts()
    key, pids = cluster.read_attempt().key, cluster.list_pids(hosts, process_name)
    fault = injector.create_fault("crash", hosts)
    injector.wait_for_save_phase(hosts[0])
    injector.inject_signal(fault, pids, signal.SIGKILL)
    cluster.wait_for_exit(hosts)
    time.sleep(injector.generator.uniform(0, 3))
    cluster.start_hosts(hosts)
    cluster.wait_for_restart(key)


def pause_rank(injector: Injector, duration: Duration) -> None:
    fault = injector.create_fault("pause")
    rank = choose_rank_in_save(injector)
    fault.ranks = [rank.index]
    injector.inject_signal(fault, [rank.pid], signal.SIGSTOP)
    # The agent kills a failed rank, after which its pid can belong to another process.
    cluster = injector.cluster
    hosts = [format_hosts(cluster.hosts).index(rank.host)]
    injector.hold_fault(fault, duration, lambda: send_signal(cluster.list_pids(hosts), signal.SIGCONT))
    if duration is Duration.LONG:
        cluster.wait_for_restart(rank.key)


def pause_host(injector: Injector, process_name: str | None, duration: Duration) -> None:
    cluster, hosts = injector.cluster, injector.choose_hosts()
    key, pids = cluster.read_attempt().key, cluster.list_pids(hosts, process_name)
    fault = injector.create_fault("pause", hosts)
    injector.wait_for_save_phase(hosts[0])
    injector.inject_signal(fault, pids, signal.SIGSTOP)
    injector.hold_fault(fault, duration, lambda: send_signal(pids, signal.SIGCONT))
    if duration is Duration.LONG:
        cluster.wait_for_restart(key)


def suspend_job(injector: Injector) -> None:
    pids = injector.cluster.list_pids(injector.cluster.hosts)
    injector.inject_signal(injector.create_fault("harmless"), pids, signal.SIGSTOP)
    time.sleep(SUSPENSION_S)
    send_signal(pids, signal.SIGCONT)


def compute_without_calls(injector: Injector) -> None:
    rank = injector.choose_rank()
    injector.inject_signal(injector.create_fault("harmless", ranks=[rank.index]), [rank.pid], signal.SIGUSR1)
    start_time = time.time()
    injector.cluster.wait_for_attempt(
        lambda attempt: attempt.key > rank.key or any(end.time > start_time for end in rank.log.records["compute_end"]),
        "the end of the computation",
    )


def deadlock_ranks(injector: Injector) -> None:
    cluster, rank = injector.cluster, injector.choose_rank()
    injector.inject_signal(injector.create_fault("deadlock"), [rank.pid], signal.SIGURG)
    statuses = [result.exit_status for result in cluster.wait_for_exit(cluster.hosts)]
    assert 0 not in statuses, f"a deadlocked job exited with statuses {statuses}"
    cluster.resume_job()
