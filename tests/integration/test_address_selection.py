"""Hosts with several interfaces, in private network namespaces."""

import pytest

from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_tool_path
from support.supervised import SUPERVISED

NAMESPACE_ERROR = find_namespace_error()
pytestmark = pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR))

HOST_COUNT = 3
RENDEZVOUS = f"{get_host_address(0)}:7000"


def start_node(runner, network, host, key_file, *options):
    command = [get_tool_path("mpiexec"), *create_join_options(HOST_COUNT, host, RENDEZVOUS, key_file), *options]
    return runner.start_command(*network.create_prefix(network.host_pids[host]), *command, SUPERVISED, "identity")


def test_bridge_address_that_every_host_has_is_not_advertised(runner, key_file):
    network = NamespaceNetwork(runner, HOST_COUNT)
    for pid in network.host_pids:
        # One duplicate is on a container bridge, and the other is on the first interface.
        network.run_script(
            pid,
            """ip link add name docker0 up type bridge
            ip address add 172.17.0.1/16 dev docker0
            ip address add 10.0.0.1/32 dev lo""",
        )
    jobs = [start_node(runner, network, host, key_file) for host in range(HOST_COUNT)]
    for host, job in enumerate(jobs):
        result = job.wait()
        assert (result.exit_status, result.stdout) == (0, f"rank={host} size=3 program=0 sum=3 local=1\n")


def test_failed_connection_names_the_address(runner, key_file):
    result = start_node(runner, NamespaceNetwork(runner, 2), 1, key_file, "--join-timeout", 1).wait()
    assert result.exit_status == 1
    assert RENDEZVOUS in result.stderr
