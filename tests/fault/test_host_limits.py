"""Hosts that lack descriptors, ports or a cgroup file system."""

import os
import re
import signal
import socket
import sys
from dataclasses import replace

import pytest

from support.freezer import check_frozen_rank_without_cgroup_files
from support.image_job import needs_images
from support.namespaces import ADMINISTRATION_PATH, find_namespace_error
from support.paths import get_program_path, get_tool_path, is_sanitized_build
from support.supervised import SUPERVISED
from support.waiting import wait_until


def limit_descriptors(count):
    return ["sh", "-c", f'ulimit -n {count} && exec "$@"', "sh"]


def test_a_descriptor_limit_below_the_connections_of_a_coordinator_is_named(runner, rendezvous, key_file):
    options = ["--nodes", 512, "--node-index", 0, "--rendezvous", rendezvous, "--key-file", key_file]
    command = [get_tool_path("mpiexec"), *options, "--join-timeout", 1, "true"]
    result = runner.run_command(*limit_descriptors(1024), *command)
    assert result.exit_status != 0 and re.search(r"ulimit -Hn.* is 1024.* at least \d+", result.stderr), result.stderr


def test_a_descriptor_limit_that_no_save_fits_is_refused_at_the_start(checkpoint_client, runner, tmp_path):
    client = replace(checkpoint_client, rank_count=45, node_count=1, byte_count=1000)
    result = runner.run_command(*limit_descriptors(256), *client.create_command("restore save=1"), cwd=tmp_path)
    assert (result.stdout, "ulimit -Hn" in result.stderr) == ("", True), result


def test_the_links_that_nodes_open_at_the_start_are_charged(checkpoint_client, runner, tmp_path):
    client = replace(checkpoint_client, rank_count=3 * 43, node_count=3, byte_count=1000)
    result = runner.run_command(*limit_descriptors(298), *client.create_command("restore save=1"), cwd=tmp_path)
    assert (result.stdout, "ulimit -Hn" in result.stderr) == ("", True), result


@pytest.mark.skipif(is_sanitized_build(), reason="UBSan and LeakSanitizer open descriptors")
@pytest.mark.parametrize("layout", [{}, {"rank_count": 48, "node_count": 2, "byte_count": 1000}], ids=["few", "many"])
def test_saves_succeed_under_the_descriptor_limit_that_a_refusal_names(checkpoint_client, runner, tmp_path, layout):
    checkpoint_client = replace(checkpoint_client, **layout)
    script = " ".join(f"save={step}" for step in range(1, 21))
    command = checkpoint_client.create_command(script, "--archive-dir", tmp_path / "archive")
    refusal = runner.run_command(*limit_descriptors(36), *command, cwd=tmp_path).stderr
    limit = int(re.search(r"at least (\d+)", refusal)[1])
    result = runner.run_command(*limit_descriptors(limit), *command, cwd=tmp_path)
    assert checkpoint_client.get_results(result) == [f"save {step} ok" for step in range(1, 21)]


@needs_images
@pytest.mark.skipif(is_sanitized_build(), reason="UBSan and LeakSanitizer open descriptors")
def test_images_succeed_under_the_descriptor_limit_that_a_refusal_names(runner, tmp_path):
    command = [get_tool_path("mpiexec"), "-n", 32, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "checkpoints"]
    command += ["--checkpoint-interval", 0.1, get_program_path("unported_model"), tmp_path, "files"]
    refusal = runner.run_command(*limit_descriptors(36), *command).stderr
    job = runner.start_command(*limit_descriptors(int(re.search(r"at least (\d+)", refusal)[1])), *command)
    wait_until(lambda: job.read_stderr() or any(tmp_path.glob("checkpoints/*/*/checkpoint-1-[3-9]")), "three images")
    (tmp_path / "finish").touch()
    result = job.wait()
    assert (result.exit_status, result.stderr) == (0, "")


def test_ranks_with_merged_output_are_charged_one_pipe(runner):
    command = ["sh", "-c", 'exec "$@" 2>&1', "sh", get_tool_path("mpiexec"), "-n", 80, "echo", "started"]
    result = runner.run_command(*limit_descriptors(256), *command)
    assert (result.exit_status, result.stdout) == (0, "started\n" * 80)


def test_survivors_take_no_more_ranks_than_fit_their_descriptors(checkpoint_client, runner, tmp_path):
    client = replace(checkpoint_client, rank_count=48, node_count=2, byte_count=1000)
    job = runner.start_command(*limit_descriptors(256), *client.create_command("restore save=1 gate=1"), cwd=tmp_path)
    job.wait_for_output("save 1 ok", client.rank_count)
    os.kill(job.find_rank(0).parent_pid, signal.SIGKILL)
    stderr = job.wait().stderr
    assert "lack the file descriptors for the ranks of node 0" in stderr and "to resume, run: " in stderr


def test_a_rerun_waits_for_the_rendezvous_port_of_an_agent_without_a_launcher(join_job, rendezvous):
    host, _, port = rendezvous.partition(":")
    join_job.node_count, join_job.arguments = 2, [SUPERVISED, "identity"]
    with socket.create_server((host, int(port))):
        join_job.start_host(0)
        with pytest.raises(AssertionError, match="expired"):
            wait_until(lambda: len(join_job.jobs[0].list_processes()) > 1, "an agent on another port", timeout_s=1)
    join_job.start_host(1)
    join_job.wait_for_success()


@pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")
def test_a_job_starts_although_every_ephemeral_port_is_in_time_wait(runner):
    occupy_ports = """
import socket
for port in range(40000, 40010):
    with socket.create_server(("127.0.0.1", port)) as server, socket.socket() as client:
        client.bind(("127.0.0.1", port + 1000))
        client.connect(server.getsockname())
        server.accept()[0].close()
        client.recv(1)
"""
    script = f"""PATH={ADMINISTRATION_PATH} ip link set lo up
        echo 40000 40009 > /proc/sys/net/ipv4/ip_local_port_range
        {sys.executable} -c '{occupy_ports}'
        exec {get_tool_path("mpiexec")} -n 2 echo started"""
    result = runner.run_command("unshare", "-Urn", "sh", "-ec", script)
    assert (result.exit_status, result.stdout) == (0, "started\n" * 2), result.stderr


def test_a_rank_that_is_frozen_in_cgroup_v2_is_named_without_the_cgroup_files(runner):
    check_frozen_rank_without_cgroup_files(runner, 2)
