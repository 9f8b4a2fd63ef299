"""Disks that return errors or stall."""

import time

from audit.disks import DISK_FAULTS
from audit.faults import MAX_HARMLESS_DURATION_S, SILENCE_REPORT_LIMIT_S, SPARE_RECOVERY_LIMIT_S
from audit.injector import Injector
from audit.layouts import STORAGE_TIMEOUT_S
from audit.process_scenarios import admit_spare
from audit.recovery_scenarios import wait_for_restart_on_survivors
from audit.storage_scenarios import cut_all_power, cut_power


def fail_disk(injector: Injector, effect: str) -> None:
    """A spare or the survivors take the ranks. The host is free to exit, and is rebooted with a working disk."""
    admit_spare(injector)
    cluster, (host,) = injector.cluster, injector.choose_hosts()
    key, disk_fault = cluster.read_attempt().key, injector.choose_detail(f"sync_{effect}", f"write_{effect}")
    fault = injector.create_fault("disk_failure", [host])
    fault.detection_s = STORAGE_TIMEOUT_S if effect == "stall" else 0
    injector.wait_for_save_phase(host)
    with injector.record_injection(fault):
        cluster.disks.start_fault(host, disk_fault)
    with cluster.allow_exit(host):
        if cluster.spare_count:
            fault.recovery_limit_s = SPARE_RECOVERY_LIMIT_S
            cluster.wait_for_restart(key)
            cluster.wait_for_save()
        else:
            wait_for_restart_on_survivors(injector, fault, key)
            cut_all_power(injector, injector.choose_hosts()[0])
    cluster.disks.end_fault(host)
    if cluster.spare_count:
        cluster.reboot_hosts([host])
    else:
        cluster.resume_job()


def stall_disks(injector: Injector, hosts: list[int], duration_s: float) -> None:
    disk_fault = injector.choose_detail("sync_stall", "write_stall")
    injector.record_fault(injector.create_fault("harmless", hosts))
    with injector.cluster.disks.hold_fault(hosts, disk_fault):
        time.sleep(duration_s)


def stall_disk_briefly(injector: Injector) -> None:
    stall_disks(injector, injector.choose_hosts(), MAX_HARMLESS_DURATION_S)


def stall_most_disks(injector: Injector) -> None:
    cluster = injector.cluster
    warning_count = cluster.read_stderr().count("warning")
    hosts = injector.choose_hosts(injector.generator.randint(cluster.node_count // 2 + 1, cluster.node_count))
    stall_disks(injector, hosts, STORAGE_TIMEOUT_S + SILENCE_REPORT_LIMIT_S)
    assert cluster.read_stderr().count("warning") > warning_count, "the job printed no warning about the stall"


def lose_host_with_unusable_spare(injector: Injector) -> None:
    """All spares but the last have failing disks, and the lost host stays away until the job has saved again."""
    admit_spare(injector)
    cluster, hosts = injector.cluster, injector.choose_hosts()
    key, unusable_hosts = cluster.read_attempt().key, cluster.list_spare_hosts()[:-1]
    for host in unusable_hosts:
        cluster.disks.start_fault(host, injector.choose_detail(*DISK_FAULTS))
    with cluster.allow_exit(*unusable_hosts):
        cut_power(injector, hosts)
        cluster.wait_for_restart(key)
        cluster.wait_for_save()
    for host in unusable_hosts:
        cluster.disks.end_fault(host)
    cluster.reboot_hosts([*hosts, *unusable_hosts])
