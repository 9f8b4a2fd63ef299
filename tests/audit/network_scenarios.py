"""Cuts, connection resets and packet loss."""

import contextlib
import time
from collections.abc import Iterator

from audit.injector import Injector
from audit.process_scenarios import admit_spare

RESET_COUNT = 12
PACKET_LOSS_PERCENT = 5
PACKET_LOSS_DURATION_S = 15


@contextlib.contextmanager
def hold_cut(injector: Injector, kind: str, hosts: list[int], is_long: bool) -> Iterator[None]:
    """The body makes the cut."""
    key = injector.cluster.read_attempt().key
    fault = injector.create_fault(kind, hosts)
    with injector.record_injection(fault):
        yield
    injector.hold_fault(fault, is_long, injector.cluster.network.heal)
    if is_long:
        injector.cluster.wait_for_restart(key)


def cut_minority(injector: Injector, is_long: bool) -> None:
    hosts = injector.choose_hosts(injector.generator.randint(1, (injector.cluster.node_count - 1) // 2))
    action = injector.choose_detail("drop", "drop", "reject")
    with hold_cut(injector, "cut", hosts, is_long):
        injector.cluster.network.isolate_hosts(hosts, action)


def cut_half(injector: Injector, is_long: bool) -> None:
    """With an odd agent count, the chosen hosts are the largest minority."""
    admit_spare(injector)
    hosts = injector.choose_hosts(len(injector.cluster.hosts) // 2)
    with hold_cut(injector, "cut", hosts, is_long):
        injector.cluster.network.isolate_hosts(hosts)


def cut_one_way(injector: Injector, is_long: bool) -> None:
    hosts = injector.choose_hosts()
    others = [host for host in injector.cluster.hosts if host not in hosts]
    sides = (hosts, others) if injector.choose_detail("outbound", "inbound") == "outbound" else (others, hosts)
    with hold_cut(injector, "cut", hosts, is_long):
        injector.cluster.network.cut_one_way(*sides)


def cut_pair(injector: Injector, is_long: bool) -> None:
    first, second = injector.choose_hosts(2)
    is_two_way = injector.choose_detail("one-way", "two-way") == "two-way"
    with hold_cut(injector, "pair_cut", [first, second], is_long):
        injector.cluster.network.cut_one_way([first], [second])
        if is_two_way:
            injector.cluster.network.cut_one_way([second], [first])


def cut_all(injector: Injector, is_long: bool) -> None:
    with hold_cut(injector, "full_cut", injector.cluster.hosts, is_long):
        for host in injector.cluster.hosts:
            injector.cluster.network.add_rule(host, "iifname eth0 drop")


def reset_connections(injector: Injector) -> None:
    network = injector.cluster.network
    with injector.record_injection(injector.create_fault("harmless")):
        for _ in range(RESET_COUNT):
            pid = injector.generator.choice(network.host_pids)
            network.run_script(pid, "ss --kill --tcp state established dst 10.77.0.0/24 >/dev/null")
            time.sleep(injector.generator.uniform(0, 0.4))


def lose_packets(injector: Injector) -> None:
    with injector.record_injection(injector.create_fault("harmless")):
        injector.cluster.network.lose_packets(PACKET_LOSS_PERCENT)
        time.sleep(PACKET_LOSS_DURATION_S)
        injector.cluster.network.heal()
