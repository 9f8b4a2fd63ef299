"""Networks that pass the heartbeats, but not the data."""

import os
import signal

import pytest

from support.blocked_connections import start_jobs_and_block_connections, start_jobs_without_new_connections
from support.halo_cluster import HaloCluster
from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_program_path, get_tool_path

NAMESPACE_ERROR = find_namespace_error()
pytestmark = pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR))


@pytest.mark.usefixtures("each_network")
def test_a_host_that_loses_large_packets_is_named(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 3, 0, "--failure-timeout", 4, "--max-restarts", 0)
    cluster.network.add_rule(2, "iifname eth0 meta length > 1400 drop")
    for error in cluster.wait_for_errors(0, timeout_s=90):
        assert 2 in error.failed_nodes and "from each other" in error.text, error


def test_a_restart_replaces_a_host_that_can_make_no_new_connection(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 3, 1, "--failure-timeout", 4)
    cluster.network.add_rule(2, "iifname eth0 tcp flags & syn == syn drop")
    os.kill(cluster.jobs[0].find_rank(0).pid, signal.SIGKILL)
    cluster.jobs[0].wait_for_output("from each other", timeout_s=90)
    cluster.jobs[3].wait_for_output("started: ", timeout_s=90)
    cluster.finish([0, 1, 3])


def test_an_exchange_beyond_the_credit_needs_no_new_connection(runner, tmp_path, key_file):
    for job in start_jobs_without_new_connections(runner, tmp_path, key_file, "exchange"):
        result = job.wait(timeout_s=150)
        assert result.exit_status == 0, result.stderr


def test_blocked_connections_that_the_program_does_not_need_are_no_failure(runner, tmp_path, key_file):
    """The direct link stays blocked for longer than the failure timeout plus 8 s."""
    for job in start_jobs_without_new_connections(runner, tmp_path, key_file):
        result = job.wait(timeout_s=90)
        assert result.exit_status == 0, result.stderr


def test_a_deadlock_is_reported_while_new_connections_are_blocked(runner, tmp_path, key_file):
    result = start_jobs_without_new_connections(runner, tmp_path, key_file, "deadlock")[0].wait(timeout_s=60)
    assert result.exit_status != 0 and "deadlock: rank" in result.stderr, result


def test_a_stalled_disk_is_reported_while_new_connections_are_blocked(
    runner, tmp_path, key_file, checkpoint_client, disk_faults
):
    options = ["--checkpoint-dir", tmp_path / "checkpoints", "--storage-timeout", 4, "--grace-period", 1]
    command = checkpoint_client.create_program_arguments("save=1 gate=1 save=2")
    jobs = start_jobs_and_block_connections(runner, key_file, "save 1 ok", *options, *command)
    disk_faults.hang_calls("fsync", "checkpoints/node-1/*")
    checkpoint_client.open_gate(1)
    jobs[1].wait_for_output("the disk of node 1")


@pytest.mark.large
def test_a_cut_of_a_data_link_without_heartbeats_is_reported(runner, key_file):
    """Of 65 nodes, 0 and 21 are adjacent only in the gather."""
    node_count = 65
    network = NamespaceNetwork(runner, node_count)
    jobs = [
        runner.start_command(
            *network.create_prefix(pid),
            get_tool_path("mpiexec"),
            *create_join_options(node_count, host, f"{get_host_address(0)}:7000", key_file),
            *("-n", node_count, get_program_path("long_blocks"), "repeat"),
        )
        for host, pid in enumerate(network.host_pids)
    ]
    jobs[21].wait_for_output("gathered", 2)
    network.cut_one_way([21], [0])
    jobs[1].wait_for_output("nodes 0,21 (host0, host21) unreachable", timeout_s=30)
