"""Node faults and network cuts between real processes under halo load (P3, P4, P6)."""

import os
import re
import signal
import time

import pytest

from support.halo_cluster import RANKS_PER_NODE, HaloCluster
from support.job import AGENT_PROCESS_NAME
from support.namespaces import NamespaceNetwork, find_namespace_error
from support.waiting import wait_until

NAMESPACE_ERROR = find_namespace_error()
pytestmark = [
    pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR)),
    pytest.mark.usefixtures("each_network"),
]

SHORT_TIMEOUT = ("--failure-timeout", 3)
REPORT_TIMEOUT_S = 30  # the promise; the simulation checks the tighter limit of 15 s
UNREACHABLE = r"unreachable for \d+\.\d s"
CUT_OFF = UNREACHABLE + ", cut off from the majority"


def list_other_hosts(host, host_count):
    return [other for other in range(host_count) if other != host]


def check_errors(cluster, hosts, failed_nodes, pattern):
    for host in hosts:
        for error in cluster.wait_for_errors(host, REPORT_TIMEOUT_S):
            assert error.is_process_aborted, error
            assert error.failed_nodes == failed_nodes, error
            assert re.fullmatch(pattern, error.text), error


def check_node_is_named(cluster, hosts, node, finding):
    ranks = f"{node * RANKS_PER_NODE}-{node * RANKS_PER_NODE + 1}"
    check_errors(cluster, hosts, [node], rf"ranks {ranks} failed: node {node} \(host{node}\) {finding}")


def finish_without_report(cluster):
    cluster.finish(list(cluster.jobs))
    assert "error: " not in cluster.read_output()
    assert cluster.list_steps("started") == [0] * cluster.node_count * RANKS_PER_NODE


NODE_FAULTS = {
    "power_loss": lambda cluster, host: cluster.cut_power(host),
    "pause": lambda cluster, host: cluster.signal_host(host, signal.SIGSTOP),
    "cut": lambda cluster, host: cluster.network.isolate_hosts([host]),
    "outgoing_cut": lambda cluster, host: cluster.network.cut_one_way([host], list_other_hosts(host, 4)),
    "incoming_cut": lambda cluster, host: cluster.network.cut_one_way(list_other_hosts(host, 4), [host]),
}


@pytest.mark.parametrize(
    ("fault", "host", "options"),
    [
        pytest.param("power_loss", 0, (), id="power_loss-0-default_timeouts"),
        *(pytest.param(fault, host, SHORT_TIMEOUT, id=f"{fault}-{host}") for fault in NODE_FAULTS for host in (0, 2)),
    ],
)
def test_lost_node_is_named_and_a_spare_replaces_it(runner, tmp_path, fault, host, options):
    cluster = HaloCluster(runner, tmp_path, 3, 1, *options)
    saved_step = cluster.get_saved_step()
    NODE_FAULTS[fault](cluster, host)
    check_node_is_named(cluster, list_other_hosts(host, 3), host, UNREACHABLE)
    if fault.endswith("cut"):
        check_node_is_named(cluster, [host], host, CUT_OFF)
    cluster.wait_for_restart(saved_step)
    cluster.finish(list_other_hosts(host, 4))


@pytest.mark.parametrize("host", [0, 2])
def test_crashed_agent_is_named_without_a_timeout_and_a_spare_replaces_it(runner, tmp_path, agent_events, host):
    cluster = HaloCluster(runner, tmp_path, 3, 1, "--failure-timeout", 3600)
    saved_step = cluster.get_saved_step()
    agent_events.wait_for_connections(3, 1)
    cluster.signal_host(host, signal.SIGKILL)
    check_node_is_named(cluster, list_other_hosts(host, 3), host, "unreachable, agent exited")
    cluster.wait_for_restart(saved_step)
    cluster.finish(list_other_hosts(host, 4))


@pytest.mark.parametrize("host", [1, 3], ids=["node", "spare"])
def test_launcher_of_a_killed_agent_knows_of_the_checkpoint(runner, tmp_path, agent_events, host):
    cluster = HaloCluster(runner, tmp_path, 3, 1)
    agent_events.wait_for_checkpoint(4, 1)
    (agent,) = (process for process in cluster.jobs[host].list_processes() if process.name == AGENT_PROCESS_NAME)
    os.kill(agent.pid, signal.SIGKILL)
    assert "agent killed by signal 9\nmpiexec: to resume, run: " in cluster.jobs[host].wait().stderr


def test_node_that_wakes_after_its_verdict_is_fenced(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 3, 1, *SHORT_TIMEOUT)
    cluster.signal_host(0, signal.SIGSTOP)
    cluster.wait_for_restart(1)
    old_output = cluster.jobs[0].read_stdout()
    cluster.signal_host(0, signal.SIGCONT)
    wait_until(lambda: not cluster.jobs[0].list_ranks(), "the old ranks to end", REPORT_TIMEOUT_S)
    cluster.finish([0, 1, 2, 3])
    # The agent may still forward a line that was written before the pause.
    assert re.fullmatch(r"(saved: .*\n)*", cluster.jobs[0].read_stdout().removeprefix(old_output))
    assert cluster.jobs[0].read_stdout().count("started: ") == RANKS_PER_NODE


def test_minority_names_itself_and_only_the_majority_continues(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 5, 2, *SHORT_TIMEOUT, "--restart-timeout", 3)
    cluster.network.isolate_hosts([0, 2])
    named_nodes = r"ranks 0-1,4-5 failed: nodes 0,2 \(host0, host2\) "
    check_errors(cluster, [1, 3, 4], [0, 2], named_nodes + UNREACHABLE)
    check_errors(cluster, [0, 2], [0, 2], named_nodes + CUT_OFF)
    cluster.wait_for_restart(1)
    for host in (0, 2):
        result = cluster.jobs[host].wait()
        assert result.exit_status != 0
        assert "expired: nodes 1,3-4 missing; only 2 of 7 agents can vote" in result.stderr
        assert "--resume" in result.stderr
    cluster.finish([1, 3, 4, 5, 6])


def test_launchers_of_the_majority_do_not_report_being_cut_off(runner, tmp_path):
    """Once the cut heals, node 0 usually plans the restart and so writes the text that every launcher prints."""
    cluster = HaloCluster(runner, tmp_path, 3, 0, *SHORT_TIMEOUT)
    cluster.network.isolate_hosts([0])
    check_node_is_named(cluster, [1, 2], 0, UNREACHABLE)
    check_node_is_named(cluster, [0], 0, CUT_OFF)
    cluster.network.heal()
    cluster.wait_for_restart(1)
    cluster.finish([0, 1, 2])
    for host in (1, 2):
        stderr = cluster.jobs[host].read_stderr()
        assert re.search(rf"ranks 0-1 failed: node 0 \(host0\) {UNREACHABLE}\n", stderr), stderr


def test_halves_name_each_other_and_restart_once_the_cut_heals(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 4, 0, *SHORT_TIMEOUT)
    cluster.network.isolate_hosts([0, 1])
    check_errors(cluster, [0, 1], [2, 3], r"ranks 4-7 failed: nodes 2-3 \(host2, host3\) " + UNREACHABLE)
    check_errors(cluster, [2, 3], [0, 1], r"ranks 0-3 failed: nodes 0-1 \(host0, host1\) " + UNREACHABLE)
    cluster.network.heal()
    cluster.wait_for_restart(1)
    cluster.finish([0, 1, 2, 3])


@pytest.mark.parametrize(("first", "second", "is_one_way"), [(0, 1, False), (2, 3, True)])
def test_cut_between_two_nodes_names_both_and_a_spare_replaces_one(runner, tmp_path, first, second, is_one_way):
    cluster = HaloCluster(runner, tmp_path, 4, 1, *SHORT_TIMEOUT)
    cluster.network.cut_one_way([first], [second])
    if not is_one_way:
        cluster.network.cut_one_way([second], [first])
    pattern = rf"ranks \S+ failed: nodes {first}-{second} \(host{first}, host{second}\) {UNREACHABLE} from each other"
    check_errors(cluster, range(4), [first, second], pattern)
    cluster.wait_for_restart(1)
    cluster.finish([host for host in range(5) if host not in (first, second)])


@pytest.mark.parametrize(("node_count", "host"), [(2, 0), (2, 1), (3, 0)])
def test_host_rejoins_with_an_empty_disk(runner, tmp_path, node_count, host):
    cluster = HaloCluster(runner, tmp_path, node_count, 0, *SHORT_TIMEOUT)
    saved_step = cluster.get_saved_step()
    cluster.cut_power(host)
    cluster.erase_disk(host)
    check_node_is_named(cluster, list_other_hosts(host, node_count), host, UNREACHABLE)
    cluster.network.heal()
    cluster.start_host(host)
    cluster.wait_for_restart(saved_step)
    cluster.finish(list(range(node_count)))


def test_majority_rejoins_with_its_vote_records(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 3, 0, *SHORT_TIMEOUT)
    saved_step = cluster.get_saved_step()
    for host in (0, 1):
        cluster.cut_power(host)
    cluster.network.heal()
    for host in (0, 1):
        cluster.start_host(host)
    cluster.wait_for_restart(saved_step)
    cluster.finish([0, 1, 2])


SHORT_CUTS = {
    "drop": lambda network: network.isolate_hosts([0]),
    "reset": lambda network: network.isolate_hosts([2], "meta l4proto tcp reject with tcp reset"),
    "one_way_reject": lambda network: network.cut_one_way([0, 2], [1], "meta l4proto tcp reject"),
}


@pytest.mark.parametrize("cut", SHORT_CUTS)
def test_cut_of_8_seconds_is_no_failure(runner, tmp_path, cut):
    cluster = HaloCluster(runner, tmp_path, 3, 0)
    with cluster.network.expire_rules_after(8):
        SHORT_CUTS[cut](cluster.network)
    time.sleep(4)
    finish_without_report(cluster)


@pytest.mark.parametrize(
    ("hosts", "duration_s"), [([0], 8), ([0, 1, 2], 15), pytest.param([0, 1, 2], 60, marks=pytest.mark.large)]
)
def test_pause_of_a_node_or_suspension_of_the_job_is_no_failure(runner, tmp_path, hosts, duration_s):
    cluster = HaloCluster(runner, tmp_path, 3, 0)
    # A scan of /proc can take seconds on a loaded machine, so none lies within the pause.
    pids = [process.pid for host in hosts for process in cluster.jobs[host].list_processes()]
    for signal_number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 4)):
        for pid in pids:
            os.kill(pid, signal_number)
        time.sleep(delay_s)
    finish_without_report(cluster)


def test_packet_loss_of_5_percent_is_no_failure(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 3, 0)
    cluster.network.lose_packets(5)
    time.sleep(15)
    cluster.wait_for_save()
    cluster.network.heal()
    finish_without_report(cluster)


def test_short_cut_is_not_reported_when_tcp_has_a_long_retransmission_timeout(
    runner, tmp_path, agent_events, monkeypatch
):
    """A round trip that spans an earlier cut raises the timeout by chance; here the route sets it."""
    create_host = NamespaceNetwork.create_host

    def create_slow_host(network, host):
        pid = create_host(network, host)
        network.run_script(pid, "ip route change 192.168.77.0/24 dev eth0 rto_min 20s")
        return pid

    monkeypatch.setattr(NamespaceNetwork, "create_host", create_slow_host)
    cluster = HaloCluster(runner, tmp_path, 3, 0)
    agent_events.wait_for_connections(3, 0)
    with cluster.network.expire_rules_after(7):
        cluster.network.isolate_hosts([0])
    time.sleep(8)  # Any report is due within 15 s of the cut.
    finish_without_report(cluster)
