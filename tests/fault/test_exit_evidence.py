"""Neither a host setting nor a firewall makes a live agent look as if it had exited."""

import subprocess

import pytest

from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_tool_path
from support.supervised import SUPERVISED, assert_identities

NAMESPACE_ERROR = find_namespace_error()
pytestmark = pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR))


def start_mpiexec(runner, network, host, *options):
    prefix = network.create_prefix(network.host_pids[host])
    return runner.start_command(*prefix, get_tool_path("mpiexec"), *options, SUPERVISED, "identity")


def test_a_host_that_can_bind_any_address_does_not_take_the_rendezvous_address_for_its_own(runner, key_file):
    network = NamespaceNetwork(runner, 2)
    try:
        network.run_script(network.host_pids[1], "echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind")
    except subprocess.CalledProcessError:
        pytest.skip("/proc/sys is read-only")
    rendezvous = f"{get_host_address(0)}:7000"
    jobs = [
        start_mpiexec(runner, network, host, *create_join_options(2, host, rendezvous, key_file)) for host in (0, 1)
    ]
    assert [job.wait().stdout for job in jobs] == [f"rank={rank} size=2 program=0 sum=1 local=1\n" for rank in (0, 1)]


def test_connections_that_a_local_firewall_refuses_cost_only_time(runner):
    network = NamespaceNetwork(runner, 1)
    network.add_rule(0, "tcp flags == syn numgen inc mod 1000000 1-6 reject with tcp reset")
    assert_identities(start_mpiexec(runner, network, 0, "-n", 2, "--virtual-nodes", 2).wait(), [1, 1])
