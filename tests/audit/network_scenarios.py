"""Cuts, connection resets and packet loss."""

import contextlib
import time
from collections.abc import Iterator

from audit.injector import Duration, Injector
from audit.process_scenarios import admit_spare
from support.namespaces import get_host_address

RESET_COUNT = 12
PACKET_LOSS_PERCENT = 5
PACKET_LOSS_DURATION_S = 15


@contextlib.contextmanager
def hold_cut(injector: Injector, kind: str, hosts: list[int], duration: Duration) -> Iterator[None]:
    """The body makes the cut."""
    key = injector.cluster.read_attempt().key
    fault = injector.create_fault(kind, hosts)
    with injector.record_injection(fault):
        yield
    injector.hold_fault(fault, duration, injector.cluster.network.heal)
    if duration is Duration.LONG:
        injector.cluster.wait_for_restart(key)


def cut_minority(injector: Injector, duration: Duration) -> None:
    hosts = injector.choose_hosts(injector.generator.randint(1, (injector.cluster.node_count - 1) // 2))
    action = injector.choose_detail("drop", "drop", "reject")
    with hold_cut(injector, "cut", hosts, duration):
        injector.cluster.network.isolate_hosts(hosts, action)


def cut_host(injector: Injector, duration: Duration) -> None:
    hosts = injector.choose_hosts()
    with hold_cut(injector, "cut", hosts, duration):
        injector.cluster.network.isolate_hosts(hosts)


def cut_host_repeatedly(injector: Injector) -> None:
    hosts = injector.choose_hosts()
    for _ in range(3):
        with hold_cut(injector, "cut", hosts, Duration.SHORT):
            injector.cluster.network.isolate_hosts(hosts)
        time.sleep(injector.generator.uniform(1.5, 3))


def cut_half(injector: Injector, duration: Duration) -> None:
    """With an odd agent count, the chosen hosts are the largest minority."""
    admit_spare(injector)
    hosts = injector.choose_hosts(len(injector.cluster.hosts) // 2)
    with hold_cut(injector, "cut", hosts, duration):
        injector.cluster.network.isolate_hosts(hosts)


def cut_one_way(injector: Injector, duration: Duration) -> None:
    hosts = injector.choose_hosts()
    others = [host for host in injector.cluster.hosts if host not in hosts]
    sides = (hosts, others) if injector.choose_detail("outbound", "inbound") == "outbound" else (others, hosts)
    with hold_cut(injector, "cut", hosts, duration):
        injector.cluster.network.cut_one_way(*sides)


def cut_pair(injector: Injector, duration: Duration) -> None:
    first, second = injector.choose_hosts(2)
    is_two_way = injector.choose_detail("one-way", "two-way") == "two-way"
    with hold_cut(injector, "pair_cut", [first, second], duration):
        injector.cluster.network.cut_one_way([first], [second])
        if is_two_way:
            injector.cluster.network.cut_one_way([second], [first])


def cut_all(injector: Injector, duration: Duration) -> None:
    with hold_cut(injector, "full_cut", injector.cluster.hosts, duration):
        for host in injector.cluster.hosts:
            injector.cluster.network.add_rule(host, "iifname eth0 drop")


def reset_connections(injector: Injector) -> None:
    network = injector.cluster.network
    command = ["ss", "--kill", "--tcp", "--no-header", "state", "established", "dst", f"{get_host_address(0)}/24"]
    closed_sockets = ""
    with injector.record_injection(injector.create_fault("harmless")):
        for _ in range(RESET_COUNT):
            prefix = network.create_prefix(injector.generator.choice(network.host_pids))
            closed_sockets += network.runner.run_command(*prefix, *command).stdout
            time.sleep(injector.generator.uniform(0, 0.4))
    assert closed_sockets, "ss --kill closed no socket; it needs a kernel with CONFIG_INET_DIAG_DESTROY"


def lose_packets(injector: Injector) -> None:
    with injector.record_injection(injector.create_fault("harmless")):
        injector.cluster.network.lose_packets(PACKET_LOSS_PERCENT)
        time.sleep(PACKET_LOSS_DURATION_S)
        injector.cluster.network.heal()
