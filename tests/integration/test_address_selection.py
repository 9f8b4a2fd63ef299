"""Hosts with several interfaces, in private network namespaces."""

import pytest

from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_tool_path
from support.remote_shell import create_remote_shell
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


def test_rendezvous_host_may_map_its_own_name_to_loopback(runner, key_file, tmp_path):
    network = NamespaceNetwork(runner, 2)
    jobs = []
    for host, address in enumerate(["127.0.0.1", get_host_address(0)]):
        (tmp_path / f"hosts{host}").write_text(f"{address} host0\n")
        script = f'mount --bind {tmp_path}/hosts{host} /etc/hosts && exec "$@"'
        prefix = [*network.create_prefix(network.host_pids[host]), "unshare", "-m", "sh", "-c", script, "sh"]
        options = [*create_join_options(2, host, "host0:7000", key_file), "--join-timeout", 20]
        jobs.append(runner.start_command(*prefix, get_tool_path("mpiexec"), *options, "true"))
    assert [job.wait().exit_status for job in jobs] == [0, 0]


def test_local_node_ignores_the_client_address_of_the_login(runner, tmp_path):
    """The name `a..b` stands for an ssh alias: it cannot be resolved, and needs no query."""
    network = NamespaceNetwork(runner, 2)
    options = [*create_remote_shell(tmp_path, "unset SSH_CONNECTION"), "--hosts", "localhost,a..b"]
    command = [*network.create_prefix(network.host_pids[0]), get_tool_path("mpiexec"), *options, "true"]
    result = runner.run_command(*command, environment={"SSH_CONNECTION": f"{get_host_address(1)} 50000 host0 22"})
    assert result.exit_status == 0, result


def test_batch_host_whose_name_differs_from_its_node_name_does_not_advertise_loopback(runner, tmp_path):
    network = NamespaceNetwork(runner, 2)
    scripts = {
        "squeue": "echo 1 first,second",
        "sinfo": f"echo 127.0.1.1; echo {get_host_address(1)}",
        "srun": f"""while [ "${{1#--}}" != "$1" ]; do shift; done
            cat >bootstrap
            SLURMD_NODENAME=first SLURM_LAUNCH_NODE_IPADDR=127.0.0.1 setsid --fork "$@" <bootstrap
            export SLURMD_NODENAME=second SLURM_LAUNCH_NODE_IPADDR={get_host_address(0)}
            setsid --fork nsenter --target {network.host_pids[1]} --net --uts "$@" <bootstrap
            exec sleep 1000""",
    }
    for name, script in scripts.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o700)
    environment = {"SLURM_JOB_ID": "1", "SLURM_JOB_NODELIST": "first,second", "PATH": f"{tmp_path}:/usr/bin:/bin"}
    command = [*network.create_prefix(network.host_pids[0]), get_tool_path("mpiexec"), "--join-timeout", 20]
    result = runner.run_command(*command, SUPERVISED, "identity", environment=environment, cwd=tmp_path)
    assert (result.exit_status, result.stdout.count("size=2")) == (0, 2), result
