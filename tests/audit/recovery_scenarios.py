"""The loss of several hosts and their disks, also during a recovery or for good."""

import signal
import time

from audit.cluster import format_hosts
from audit.faults import SILENCE_REPORT_LIMIT_S, SPARE_RECOVERY_LIMIT_S, Fault
from audit.injector import Duration, Injector, wait_for_new_item
from audit.layouts import RESTART_TIMEOUT_S
from audit.process_scenarios import admit_spare
from audit.records import AttemptKey
from audit.storage_scenarios import cut_all_power, cut_power, prepare_old_disks


def damage_disks(injector: Injector, hosts: list[int]) -> None:
    for host in hosts:
        injector.cluster.disks.damage_disk(host, injector.generator.choice(["empty", "corrupt"]), injector.generator)


def lose_disks(injector: Injector, hosts: list[int]) -> None:
    """Only `hosts` lose power, and the job must continue by itself, or all do."""
    cluster, key = injector.cluster, injector.cluster.read_attempt().key
    if injector.choose_detail("running", "running", "powered-off") == "powered-off":
        cut_all_power(injector, hosts[0])
        damage_disks(injector, hosts)
        cluster.resume_job()
        return
    cut_power(injector, hosts)
    damage_disks(injector, hosts)
    time.sleep(SILENCE_REPORT_LIMIT_S)
    cluster.reboot_hosts(hosts)
    cluster.wait_for_restart(key)


def lose_any_disks(injector: Injector, count: int) -> None:
    admit_spare(injector)
    lose_disks(injector, injector.choose_hosts(count))


def lose_rack(injector: Injector) -> None:
    """A run of a tenth of the nodes loses its disks."""
    admit_spare(injector)
    hosts = injector.cluster.list_active_hosts()
    count = len(hosts) // 10
    index = injector.generator.randrange(len(hosts) - count + 1)
    lose_disks(injector, hosts[index : index + count])


def lose_two_disks_in_turn(injector: Injector) -> None:
    """The second host is lost as soon as the ranks have restarted after the first."""
    admit_spare(injector)
    cluster = injector.cluster
    for host, kind in zip(injector.choose_hosts(2), ("restore", "step"), strict=True):
        key = cluster.read_attempt().key
        cut_power(injector, [host], waits_for_save=kind == "restore")
        damage_disks(injector, [host])
        cluster.reboot_hosts([host])
        cluster.wait_for_restart(key, kind)


def lose_hosts_in_takeover(injector: Injector, count: int) -> None:
    """Hosts fail within a second, or from the moment that a spare receives a shard. Two lose their disks."""
    admit_spare(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts(count)
    key, spare_hosts = cluster.read_attempt().key, cluster.list_spare_hosts()
    waits_for_repair = injector.choose_detail("repair", "vote") == "repair"
    if injector.choose_detail("nodes", "first-spare") == "first-spare":
        hosts[1] = spare_hosts[0]
    kinds = ["crash", *injector.generator.choices(["crash", "crash", "power_loss"], k=count - 1)]
    faults = [injector.create_fault(kind, [host]) for kind, host in zip(kinds, hosts, strict=True)]
    pid_lists = [cluster.list_pids([host]) for host in hosts]

    def list_spare_files() -> list[object]:
        return [path for host in spare_hosts for path in cluster.disks.list_paths(host, "*/*")]

    for fault, pids in zip(faults, pid_lists, strict=True):
        injector.inject_signal(fault, pids, signal.SIGKILL if fault.kind == "crash" else signal.SIGSTOP)
        if waits_for_repair and fault is faults[0]:
            wait_for_new_item(list_spare_files, "a repair on a spare")
        else:
            time.sleep(injector.generator.uniform(0, 0.55) ** 2)
    cluster.network.isolate_hosts(hosts)
    cluster.kill_hosts(hosts)
    damage_disks(injector, injector.generator.sample(hosts, 2))
    for fault in reversed(faults):
        injector.hold_fault(fault, Duration.LONG, lambda: None)
    cluster.reboot_hosts(hosts)
    cluster.wait_for_restart(key)


def lose_too_many_hosts(injector: Injector) -> tuple[AttemptKey, list[int]]:
    """More hosts fail than the checkpoint tolerates, while as many spares stand by and a majority remains."""
    admit_spare(injector)
    key, hosts = injector.cluster.read_attempt().key, injector.choose_hosts(injector.cluster.spare_count)
    cut_power(injector, hosts)
    return key, hosts


def return_lost_hosts_late(injector: Injector) -> None:
    """The hosts with lost disks return first, and the one that makes the checkpoint decodable last."""
    key, (intact_host, *hosts) = lose_too_many_hosts(injector)
    damage_disks(injector, hosts)
    time.sleep(SILENCE_REPORT_LIMIT_S)
    injector.cluster.reboot_hosts(hosts)
    time.sleep(injector.generator.uniform(2, 8))
    injector.cluster.reboot_hosts([intact_host])
    injector.cluster.wait_for_restart(key)


def return_lost_hosts_after_exit(injector: Injector) -> None:
    """The job gives up, and its resume commands must work once one of the lost disks is back."""
    _, (_, *hosts) = lose_too_many_hosts(injector)
    damage_disks(injector, hosts)
    results = injector.cluster.wait_for_refusal(r"ranks? \d")
    injector.cluster.network.heal()
    injector.cluster.run_resume_commands(results)


def wait_for_restart_on_survivors(injector: Injector, fault: Fault, key: AttemptKey) -> None:
    cluster = injector.cluster
    fault.recovery_limit_s = RESTART_TIMEOUT_S + SPARE_RECOVERY_LIMIT_S
    cluster.wait_for_restart(key)
    assert not set(fault.hosts) & {rank.host for rank in cluster.read_attempt().ranks}, f"ranks run on {fault.hosts}"
    assert "warning" in cluster.read_stderr(), "the job printed no warning about the step time"
    cluster.wait_for_save()


def lose_host_for_good(injector: Injector, count: int) -> None:
    """There is no spare. The checkpoint must then survive the loss of a host with two nodes and of one more disk."""
    cluster, lost_hosts = injector.cluster, []
    for _ in range(count):
        key, hosts = cluster.read_attempt().key, injector.choose_hosts()
        wait_for_restart_on_survivors(injector, cut_power(injector, hosts), key)
        lost_hosts += hosts
    survivors = injector.choose_hosts(cluster.node_count - count)
    survivors.sort(key=lambda host: -len({rank.node_index for rank in cluster.list_ranks([host])}))
    injector.details += format_hosts(survivors[:2])
    cut_all_power(injector, survivors[0])
    for host in lost_hosts:
        cluster.disks.damage_disk(host, "empty", injector.generator)
    damage_disks(injector, survivors[:2])
    cluster.network.heal()
    cluster.resume_job()


def lose_host_without_replacement(injector: Injector) -> None:
    """--restart-on-survivors is no, so the job gives up."""
    hosts = injector.choose_hosts()
    cut_power(injector, hosts)
    damage_disks(injector, hosts)
    results = injector.cluster.wait_for_refusal(r"node \d+ missing")
    injector.cluster.network.heal()
    injector.cluster.run_resume_commands(results)


def change_node_count(injector: Injector) -> None:
    """The job resumes with one node fewer and then as before, each time without two disks."""
    cluster = injector.cluster
    for change in (-1, 1):
        hosts = injector.choose_hosts(2)
        cut_all_power(injector, hosts[0])
        damage_disks(injector, hosts)
        cluster.node_count += change
        cluster.spare_count -= change
        cluster.resume_job()
        cluster.wait_for_save()


def lose_both_nodes(injector: Injector) -> None:
    """Only the spares of a job of two nodes survive. The host with the lost disk returns first."""
    admit_spare(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts(2)
    key = cluster.read_attempt().key
    cut_power(injector, hosts)
    damage_disks(injector, hosts[:1])
    for host in hosts:
        time.sleep(injector.generator.uniform(0, 12))
        cluster.reboot_hosts([host])
    cluster.wait_for_restart(key)


def lose_both_disks(injector: Injector) -> None:
    """Only the spares know of the last checkpoint. They must stop the job until the real disks are back."""
    prepare_old_disks(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts(2)
    damage = injector.choose_detail("empty", "old")
    cut_power(injector, hosts)
    with cluster.disks.substitute_disks(hosts, damage, injector.generator):
        time.sleep(injector.generator.uniform(0, SILENCE_REPORT_LIMIT_S))
        cluster.reboot_hosts(hosts)
        results = cluster.wait_for_refusal("to resume")
    cluster.run_resume_commands(results)
