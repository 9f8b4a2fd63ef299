"""Power loss, with intact, empty, old, corrupted and full disks."""

import contextlib
import signal
import time
from collections.abc import Iterator

from audit.cluster import format_hosts
from audit.disks import DAMAGE_KINDS, corrupt_file
from audit.faults import SILENCE_REPORT_LIMIT_S, SPARE_RECOVERY_LIMIT_S, Fault
from audit.injector import Duration, Injector
from audit.process_scenarios import admit_spare, kill_rank_now, start_next_attempt
from audit.records import Attempt

# The free space of the other disks in states of the largest node. The survivors replace a full disk from 18 on.
SCARCE_STATE_COUNT = 8
AMPLE_STATE_COUNT = 40


def cut_power(injector: Injector, hosts: list[int], waits_for_save: bool = True) -> Fault:
    """The peers get no TCP reset. The hosts stay isolated until the network is healed."""
    cluster = injector.cluster
    pids, fault = cluster.list_pids(hosts), injector.create_fault("power_loss", hosts)
    if waits_for_save:
        injector.wait_for_save_phase(hosts[0])
    injector.inject_signal(fault, pids, signal.SIGSTOP)
    if len(hosts) < len(cluster.jobs):
        cluster.network.isolate_hosts(hosts)
    cluster.kill_hosts(hosts)
    return fault


def prepare_old_disks(injector: Injector) -> None:
    """docs/restart-rules.md excludes a snapshot of the running attempt, so a crash ends it. That may move a node."""
    for host in injector.cluster.jobs:
        injector.cluster.disks.take_snapshot(host)
    start_next_attempt(injector)


def lose_host(injector: Injector, damage: str) -> None:
    """The host reboots before its loss is noticed, or after that, or after a spare has replaced it."""
    if damage == "old":
        prepare_old_disks(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts()
    key = cluster.read_attempt().key
    is_late = injector.choose_detail("early-reboot", "late-reboot", "late-reboot") == "late-reboot"
    fault = cut_power(injector, hosts)
    cluster.disks.damage_disk(hosts[0], damage, injector.generator)
    if is_late and cluster.spare_count:
        fault.recovery_limit_s = SPARE_RECOVERY_LIMIT_S
        cluster.wait_for_restart(key)
    else:
        time.sleep(SILENCE_REPORT_LIMIT_S if is_late else injector.generator.uniform(0, 6))
    cluster.reboot_hosts(hosts)
    cluster.wait_for_restart(key)


def lose_several_hosts(injector: Injector) -> None:
    admit_spare(injector)
    cluster = injector.cluster
    key = cluster.read_attempt().key
    hosts = injector.choose_hosts(injector.generator.randint(2, cluster.node_count - 1))
    cut_power(injector, hosts)
    time.sleep(SILENCE_REPORT_LIMIT_S)
    cluster.reboot_hosts(hosts)
    cluster.wait_for_restart(key)


def lose_host_in_recovery(injector: Injector) -> None:
    """A rank crashes, and another host loses power while the agents vote, verify shards or start ranks."""
    cluster, hosts = injector.cluster, injector.choose_hosts()
    rank = injector.generator.choice(
        [rank for rank in cluster.read_attempt().ranks if rank.host not in format_hosts(hosts)]
    )
    damage = injector.choose_detail("intact", "empty", "corrupt")
    pids, fault = cluster.list_pids(hosts), injector.create_fault("power_loss", hosts)
    kill_rank_now(injector, rank)
    time.sleep(injector.generator.uniform(0, 0.4) ** 2)
    injector.inject_signal(fault, pids, signal.SIGSTOP)
    cluster.network.isolate_hosts(hosts)
    cluster.kill_hosts(hosts)
    cluster.disks.damage_disk(hosts[0], damage, injector.generator)
    injector.hold_fault(fault, Duration.LONG, cluster.network.heal)
    cluster.start_hosts(hosts)
    cluster.wait_for_restart(rank.key)


def corrupt_live_disk(injector: Injector) -> None:
    """Damages the checkpoints of a running host, and crashes a rank before the next save."""
    cluster, rank, (host,) = injector.cluster, injector.choose_rank(), injector.choose_hosts()
    injector.inject_signal(injector.create_fault("harmless", ranks=[rank.index]), [rank.pid], signal.SIGSTOP)
    time.sleep(1)
    for path in sorted(cluster.disks.list_paths(host, "checkpoint-*/*")):
        corrupt_file(path, injector.generator)
    kill_rank_now(injector, rank)
    cluster.wait_for_restart(rank.key)


def lose_spare(injector: Injector) -> None:
    hosts = injector.cluster.list_spare_hosts()
    cut_power(injector, hosts, waits_for_save=False)
    time.sleep(SILENCE_REPORT_LIMIT_S)
    injector.cluster.reboot_hosts(hosts)


def cut_all_power(injector: Injector, first_host: int, waits_for_save: bool = True) -> None:
    cut_power(injector, sorted(injector.cluster.jobs, key=lambda host: host != first_host), waits_for_save)


def lose_all_hosts(injector: Injector) -> None:
    (host,) = injector.choose_hosts()
    injector.cluster.disks.take_snapshot(host)
    injector.cluster.wait_for_save()
    damage = injector.choose_detail("intact", *DAMAGE_KINDS)
    cut_all_power(injector, host)
    injector.cluster.disks.damage_disk(host, damage, injector.generator)
    injector.cluster.resume_job()


def lose_disks_in_turn(injector: Injector) -> None:
    """Two disks are lost, and a third before the next save, so a repair must have come before the ranks ran."""
    *first_hosts, last_host = injector.choose_hosts(3)
    for hosts, kind in ((first_hosts, "block"), ([last_host], "step")):
        damages = [injector.choose_detail("empty", "corrupt") for _ in hosts]
        cut_all_power(injector, hosts[0], waits_for_save=kind == "block")
        for host, damage in zip(hosts, damages, strict=True):
            injector.cluster.disks.damage_disk(host, damage, injector.generator)
        injector.cluster.resume_job(kind)


def set_other_free_space(injector: Injector, host: int, state_count: int) -> contextlib.AbstractContextManager[None]:
    disks, hosts = injector.cluster.disks, injector.cluster.list_active_hosts()
    other_hosts = [other for other in hosts if other != host]
    return disks.set_free_space(other_hosts, state_count * disks.measure_largest_state(hosts))


@contextlib.contextmanager
def fill_disk_until_saves_fail(injector: Injector, host: int) -> Iterator[None]:
    """The body runs after two failed saves, and the disk is freed after it."""
    cluster = injector.cluster
    failure_count = len(cluster.read_attempt().list_records("save_failed"))

    def has_failed_save(attempt: Attempt) -> bool:
        cluster.disks.fill_disk(host)
        return len(attempt.list_records("save_failed")) >= failure_count + 2 * cluster.rank_count

    fault = injector.create_fault("full_disk", [host])
    with set_other_free_space(injector, host, SCARCE_STATE_COUNT):
        with injector.record_injection(fault):
            cluster.wait_for_attempt(has_failed_save, f"a failed save on host{host}")
        yield
        cluster.disks.free_disk(host)
        fault.duration_s = time.time() - fault.time


def replace_full_disk(injector: Injector) -> None:
    """A spare takes the node, or else the survivors do."""
    admit_spare(injector)
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    key = cluster.read_attempt().key

    def has_restarted(attempt: Attempt) -> bool:
        cluster.disks.fill_disk(host)
        return attempt.key > key

    injector.record_fault(injector.create_fault("disk_failure", [host]))
    with cluster.allow_exit(host), set_other_free_space(injector, host, AMPLE_STATE_COUNT):
        cluster.wait_for_attempt(has_restarted, f"the replacement of host{host}")
        cluster.wait_for_save()
    cluster.disks.free_disk(host)
    cluster.reboot_hosts([host])


def fill_disk(injector: Injector, next_event: str) -> None:
    """`next_event` is a crash or a power loss on the full disk, or none. Only the last allows a spare."""
    if next_event == "none" and injector.cluster.spare_count:
        replace_full_disk(injector)
        return
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    with fill_disk_until_saves_fail(injector, host):
        if next_event == "crash":
            rank = injector.choose_rank()
            kill_rank_now(injector, rank)
            cluster.wait_for_restart(rank.key)
        if next_event == "power_loss":
            cut_all_power(injector, host, waits_for_save=False)
    if next_event == "power_loss":
        cluster.resume_job()


def lose_checkpoint(injector: Injector) -> None:
    """Only one disk keeps the last checkpoint, without its fragments. Old disks have a decodable earlier one."""
    cluster = injector.cluster
    intact_host, *hosts = injector.choose_hosts(cluster.node_count)
    for host in hosts:
        cluster.disks.take_snapshot(host)
    cluster.wait_for_save()
    cluster.wait_for_save()
    cut_all_power(injector, hosts[0])
    damage = injector.choose_detail("empty", "old")
    with injector.record_injection(injector.create_fault("checkpoint_loss", hosts)):
        for host in hosts:
            cluster.disks.damage_disk(host, damage, injector.generator)
        for path in cluster.disks.list_paths(intact_host, "checkpoint-*/fragment-*"):
            path.unlink()
    cluster.start_run()
    cluster.wait_for_refusal(r"ranks? \d")
