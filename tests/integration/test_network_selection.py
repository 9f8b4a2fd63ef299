"""--interface, --port-range and the automatic selection, on hosts with a management network and a fabric."""

import json
import os
import re
import subprocess
import sys

import pytest

from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_tool_path
from support.pmi_tasks import start_tasks
from support.supervised import SUPERVISED
from support.waiting import wait_until

NAMESPACE_ERROR = find_namespace_error()
pytestmark = pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR))
needs_tap_devices = pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="/dev/net/tun is not writable")

HOST_COUNT = 3
FABRIC = "ib0 (10.9.0.0/16, "
MANAGEMENT = "eth0 (192.168.77.0/24, 10 Gbit/s)"
# A veth device always reports 10 Gbit/s, a tap device any speed, and a bridge that of its fastest running port.
TAP_SCRIPT = """
import array, fcntl, os, socket, struct, sys
TUNSETIFF, IFF_TAP, SIOCETHTOOL, ETHTOOL_SSET, SPEED_MBIT_S = 0x400454CA, 2, 0x8946, 2, 40000
fcntl.ioctl(os.open("/dev/net/tun", os.O_RDWR), TUNSETIFF, struct.pack("16sH22x", b"tap0", IFF_TAP))
settings = array.array("B", struct.pack("I8xHB29x", ETHTOOL_SSET, SPEED_MBIT_S, 1))
fcntl.ioctl(socket.socket(), SIOCETHTOOL, struct.pack("16sP16x", b"tap0", settings.buffer_info()[0]))
print("ready", flush=True)
sys.stdin.read()
"""


class Cluster:
    def __init__(self, runner, directory):
        self.runner, self.directory = runner, directory
        self.network = NamespaceNetwork(runner, HOST_COUNT)
        self.network.run_script(self.network.bridge_pid, "ip link add name fabric up type bridge")
        script = "#!/bin/sh\ncase $1 in\n"
        for host, pid in enumerate(self.network.host_pids):
            self.network.run_script(
                self.network.bridge_pid, f"ip link add link{host} up master fabric type veth peer port0 netns {pid}"
            )
            self.run_on_host(
                host,
                f"""ip link add name ib0 up type bridge
                ip link set port0 up master ib0
                ip address add 10.9.0.{host + 1}/16 dev ib0""",
            )
            script += f'{get_host_address(host)}) exec nsenter --target {pid} --net --uts sh -c "exec $2";;\n'
        (directory / "ssh").write_text(script + "esac\n")
        (directory / "ssh").chmod(0o700)

    def run_on_host(self, host, script):
        self.network.run_script(self.network.host_pids[host], script)

    def start_on_host(self, host, *command, **options):
        prefix = self.network.create_prefix(self.network.host_pids[host])
        return self.runner.start_command(*prefix, *command, cwd=self.directory, **options)

    def speed_up_fabric(self):
        for host in range(HOST_COUNT):
            self.start_on_host(host, sys.executable, "-c", TAP_SCRIPT, stdin=subprocess.PIPE).wait_for_output("ready")
            self.run_on_host(host, "ip link set tap0 up master ib0")

    def start_job(self, *options, host_suffixes=HOST_COUNT * [""], **popen_options):
        hosts = ",".join(get_host_address(host) + suffix for host, suffix in enumerate(host_suffixes))
        command = [get_tool_path("mpiexec"), "--ssh-command", "./ssh", "--hosts", hosts, "--report", *options]
        return self.start_on_host(0, *command, SUPERVISED, "run", 0, "stop", **popen_options)

    def list_peers_of_agent(self, host):
        """Returns the first two bytes of each address that it is connected to."""
        table = self.start_on_host(host, "ss", "-Htnp", "state", "established").wait().stdout
        return set(re.findall(r"[ :](\d+\.\d+)\.\d+\.\d+\]?:\d+ +users:\(\(.libra-agent", table))

    def finish_job(self, job, expected_prefix, rank_count=HOST_COUNT):
        job.wait_for_output("ready", rank_count)
        assert self.list_peers_of_agent(1) == {expected_prefix}
        (self.directory / "stop").touch()
        result = job.wait()
        assert result.exit_status == 0, result
        return result.stderr


@pytest.fixture
def cluster(runner, tmp_path):
    return Cluster(runner, tmp_path)


@pytest.mark.parametrize(
    "options",
    [
        "--interface ib0",
        "-iface ib*",
        "--interface 10.9.0.0/24",
        "--interface opa0,ib0,eth0",
        "--mca btl_tcp_if_include lo,ib0",
        "--mca btl_tcp_if_exclude lo,eth0",
    ],
)
def test_option_selects_the_network(cluster, options):
    assert f"network: {FABRIC}" in cluster.finish_job(cluster.start_job(*options.split()), "10.9")


@pytest.mark.parametrize("name", ["LIBRA_INTERFACE", "HYDRA_IFACE", "OMPI_MCA_btl_tcp_if_include"])
def test_variable_selects_the_network(cluster, name):
    cluster.finish_job(cluster.start_job(environment={name: "ib0"}), "10.9")


def test_ifhn_selects_the_address_of_each_host(cluster):
    suffixes = [f" ifhn=10.9.0.{host + 1}" for host in range(HOST_COUNT)]
    cluster.finish_job(cluster.start_job(host_suffixes=suffixes), "10.9")


def test_host_without_the_interface_is_named(cluster):
    cluster.run_on_host(2, "ip link delete ib0")
    result = cluster.start_job("--interface", "ib0").wait()
    assert result.exit_status == 2
    assert re.search(rf"on host2: --interface=ib0 matches no interface.*{re.escape(MANAGEMENT)}", result.stderr)


def test_network_of_the_same_speed_is_not_preferred(cluster):
    stderr = cluster.finish_job(cluster.start_job(), "192.168")
    assert f"network: {MANAGEMENT}" in stderr and "warning" not in stderr


@needs_tap_devices
def test_default_is_the_fastest_shared_network(cluster, tmp_path):
    cluster.speed_up_fabric()
    job = cluster.start_job("--spare-nodes", 1, "--report-json", "report.json")
    assert f"network: {FABRIC}40 Gbit/s)" in cluster.finish_job(job, "10.9", rank_count=2)
    assert json.loads((tmp_path / "report.json").read_text())["network"] == f"{FABRIC}40 Gbit/s)"


@needs_tap_devices
@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ("ip link delete ib0", "192.168.77.3 lacks it"),
        ("nft add rule ip faults input iifname ib0 drop", "cannot reach"),
        ("nft add rule ip faults input iifname ib0 meta l4proto tcp reject with tcp reset", "cannot reach"),
    ],
    ids=["missing", "dropped", "refused"],
)
def test_fabric_that_one_host_cannot_use_is_reported_and_avoided(cluster, fault, expected):
    cluster.speed_up_fabric()
    cluster.run_on_host(2, fault)
    stderr = cluster.finish_job(cluster.start_job(), "192.168")
    assert re.search(rf"does not use the faster network {re.escape(FABRIC)}.*{expected}", stderr)


@needs_tap_devices
@pytest.mark.parametrize(
    ("rule", "expected_prefix", "expected_text"),
    [
        ("accept", "10.9", f"network: {FABRIC}40 Gbit/s)"),
        ("drop", "192.168", f"does not use the faster network {FABRIC}40 Gbit/s): host"),
    ],
    ids=["reachable", "blocked"],
)
def test_tasks_of_a_pmi_launcher_select_the_fastest_network(cluster, runner, rule, expected_prefix, expected_text):
    cluster.speed_up_fabric()
    cluster.run_on_host(2, f"nft add rule ip faults input iifname ib0 {rule}")
    tasks = start_tasks(
        *(runner, None, 2 * HOST_COUNT, SUPERVISED, "run", 0, "stop"),
        environment={"LIBRA_OPTIONS": "--report", "SLURM_LAUNCH_NODE_IPADDR": get_host_address(0)},
        host_prefixes=[cluster.network.create_prefix(pid) for pid in cluster.network.host_pids],
        cwd=cluster.directory,
    )
    for task in tasks:
        task.wait_for_output("ready")
    wait_until(lambda: cluster.list_peers_of_agent(1), "a connection of the second agent")
    assert cluster.list_peers_of_agent(1) == {expected_prefix}
    (cluster.directory / "stop").touch()
    for task in tasks:
        task.process.wait(60)
    results = [task.wait() for task in tasks]
    assert [result.exit_status for result in results] == len(tasks) * [0]
    assert "".join(result.stderr for result in results).count(expected_text) == 1


def test_join_mode_meets_on_one_network_and_runs_on_another(cluster, key_file):
    def start_node(host):
        options = [
            *create_join_options(HOST_COUNT, host, f"{get_host_address(0)}:7000", key_file),
            "--interface",
            "ib0",
        ]
        return cluster.start_on_host(host, get_tool_path("mpiexec"), *options, "--report", SUPERVISED, "run", 0, "stop")

    jobs = [start_node(host) for host in range(HOST_COUNT)]
    jobs[1].wait_for_output("ready")
    assert "10.9" in cluster.list_peers_of_agent(1)
    (cluster.directory / "stop").touch()
    for job in jobs:
        result = job.wait()
        assert (result.exit_status, f"network: {FABRIC}" in result.stderr) == (0, True), result


def test_port_range_passes_a_firewall(cluster):
    for host in range(HOST_COUNT):
        cluster.run_on_host(host, "nft add rule ip faults input tcp flags == syn tcp dport != 7100-7102 drop")
    cluster.finish_job(cluster.start_job("--port-range", "7100-7102"), "192.168")


@pytest.mark.parametrize(
    ("options", "environment"), [(["--port-range", "7100-7101"], {}), ([], {"LIBRA_PORT_RANGE": "7100:7101"})]
)
def test_port_range_that_is_too_small_is_an_error(cluster, options, environment):
    result = cluster.start_job(*options, environment=environment).wait()
    assert result.exit_status == 2
    assert "on host0: --port-range=7100-7101 has no free port" in result.stderr
