"""Hosts that are replaced while their ranks still exist."""

import signal
import time

from audit.cluster import send_signal
from audit.faults import SPARE_RECOVERY_LIMIT_S, Fault
from audit.injector import Duration, Injector
from audit.process_scenarios import admit_spare
from audit.records import AttemptKey
from audit.recovery_scenarios import wait_for_restart_on_survivors
from audit.storage_scenarios import cut_all_power
from support.job import AGENT_PROCESS_NAME

# How long the old ranks have to write while the next attempt runs.
OVERLAP_S = 2


def delay_exits(injector: Injector, hosts: list[int]) -> list[int]:
    """Makes the ranks of `hosts` outlast any grace period after an error, and returns their pids."""
    pids = [rank.pid for rank in injector.cluster.list_ranks(hosts)]
    send_signal(pids, signal.SIGWINCH)
    # docs/fencing.md excludes a thread that is younger than 0.5 s.
    time.sleep(1)
    return pids


def wait_for_replacement(injector: Injector, fault: Fault, key: AttemptKey) -> None:
    if injector.cluster.spare_count:
        fault.recovery_limit_s = SPARE_RECOVERY_LIMIT_S
        injector.cluster.wait_for_restart(key)
    else:
        wait_for_restart_on_survivors(injector, fault, key)
    time.sleep(OVERLAP_S)


def replace_paused_host(injector: Injector, process_name: str | None) -> None:
    """The ranks resume first, or all processes at once, with or without a network."""
    admit_spare(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts()
    key, pids = cluster.read_attempt().key, cluster.list_pids(hosts, process_name)
    rank_pids, agent_pids = delay_exits(injector, hosts), cluster.list_pids(hosts, AGENT_PROCESS_NAME)
    order = injector.choose_detail("ranks-first", "together", "isolated")
    fault = injector.create_fault("pause", hosts)
    injector.wait_for_save_phase(hosts[0])
    injector.inject_signal(fault, pids, signal.SIGSTOP)
    wait_for_replacement(injector, fault, key)
    if order == "isolated":
        cluster.network.isolate_hosts(hosts)
    send_signal(rank_pids if order == "ranks-first" else [*rank_pids, *agent_pids], signal.SIGCONT)
    time.sleep(OVERLAP_S)
    cluster.network.heal()
    injector.hold_fault(fault, Duration.LONG, lambda: send_signal(pids, signal.SIGCONT))


def replace_cut_host(injector: Injector) -> None:
    admit_spare(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts()
    others = [host for host in cluster.hosts if host not in hosts]
    key, direction = cluster.read_attempt().key, injector.choose_detail("two-way", "outbound", "inbound")
    delay_exits(injector, hosts)
    fault = injector.create_fault("cut", hosts)
    with injector.record_injection(fault):
        if direction != "inbound":
            cluster.network.cut_one_way(hosts, others)
        if direction != "outbound":
            cluster.network.cut_one_way(others, hosts)
    wait_for_replacement(injector, fault, key)
    injector.hold_fault(fault, Duration.LONG, cluster.network.heal)


def wake_host_after_restart_on_survivors(injector: Injector) -> None:
    replace_paused_host(injector, None)
    injector.cluster.wait_for_save()
    cut_all_power(injector, injector.choose_hosts()[0])
    injector.cluster.resume_job()


def replace_host_by_rerun(injector: Injector) -> None:
    """Another host claims the index of a paused or cut-off host within seconds. The old host must then stand by."""
    admit_spare(injector)
    cluster, (host,), (new_host,) = injector.cluster, injector.choose_hosts(), injector.cluster.list_spare_hosts()
    key, pids, node_index = (
        cluster.read_attempt().key,
        cluster.list_pids([host]),
        cluster.list_active_hosts().index(host),
    )
    fault = injector.create_fault(injector.choose_detail("pause", "cut"), [host])
    cluster.kill_hosts([new_host])
    delay_exits(injector, [host])
    with injector.record_injection(fault):
        if fault.kind == "pause":
            send_signal(pids, signal.SIGSTOP)
        else:
            cluster.network.isolate_hosts([host])
    cluster.start_host(new_host, cluster.create_command(new_host, cluster.list_resume_options(), node_index))
    wait_for_replacement(injector, fault, key)
    injector.hold_fault(fault, Duration.LONG, cluster.network.heal)
    send_signal(cluster.list_pids([host]), signal.SIGCONT)


def crash_rank_with_slow_survivors(injector: Injector) -> None:
    """The survivors of one host use their whole grace period."""
    cluster, (victim_host, slow_host) = injector.cluster, injector.choose_hosts(2)
    delay_exits(injector, [slow_host])
    rank = cluster.list_ranks([victim_host])[0]
    injector.inject_signal(injector.create_fault("crash", ranks=[rank.index]), [rank.pid], signal.SIGKILL)
    cluster.wait_for_restart(rank.key)
