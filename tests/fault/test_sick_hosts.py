"""Hosts that answer, but make the job fail or wait."""

import errno
from dataclasses import replace

import pytest

from support.coastal_model import MODEL_PATH
from support.halo_cluster import HaloCluster
from support.namespaces import find_namespace_error

NAMESPACE_ERROR = find_namespace_error()

# The ranks of a host with a defect run it between the barriers.
SCRIPT = "restore save=1 barrier $DEFECT barrier save=2"


def start_hosts(join_job, client, spare_count, defects, *options):
    program = ["sh", "-c", f'exec "$@" {SCRIPT}', "sh", *client.create_program_arguments("")]
    start_command = join_job.start_command
    join_job.start_command = lambda host, *command: start_command(
        host, "env", f"DEFECT={defects.get(host, '')}", *command
    )
    join_job.start_hosts(3, spare_count, *options, *program)


@pytest.mark.parametrize("spare_count", [0, 1])
def test_the_job_leaves_a_host_whose_rank_crashes(join_job, checkpoint_client, spare_count):
    start_hosts(join_job, checkpoint_client, spare_count, {1: "kill"})
    result = join_job.wait_for_success()[0]
    assert result.stderr.count("restarting the job") == 2 and "node 1 leaves" in result.stderr, result
    assert ("no spare is left" in result.stderr) == (spare_count == 0)
    assert join_job.read_stdout().count("save 2 ok") == 3


def test_the_progress_timeout_moves_a_rank_that_hangs_on_its_host(join_job, checkpoint_client):
    start_hosts(join_job, checkpoint_client, 1, {2: "sleep"}, "--progress-timeout", 5, "--grace-period", 600)
    result = join_job.wait_for_success()[0]
    assert result.stderr.count("restarting the job") == 2, result
    assert "rank 2 failed: outside MPI for --progress-timeout of 5 s on node 2" in result.stderr
    assert join_job.jobs[3].read_stdout().count("save 2 ok") == 1


@pytest.mark.slow
def test_a_rank_that_holds_up_the_job_is_named_and_has_not_failed(checkpoint_client):
    job = checkpoint_client.start_script("sleep@3 barrier")
    job.wait_for_output("note: the job has waited 40 s for rank 3 on node 1", timeout_s=120)
    assert job.process.poll() is None and job.read_stderr().count("\n") == 1


@pytest.mark.slow
def test_a_host_that_returns_gets_its_ranks_back_without_a_failure(join_job):
    run = (MODEL_PATH, "--grid", "24x12x4", "--steps", 10**9, "--checkpoint-interval", 2000)
    join_job.start_hosts(3, 0, "-n", 3, "--restart-timeout", 0, *run)
    join_job.wait_for_output("confirmed the checkpoint")
    join_job.kill_hosts(1)
    join_job.wait_for_output("no spare is left")
    join_job.start_host(1)
    join_job.jobs[1].wait_for_output("resuming from step", timeout_s=120)
    assert "stands by, so it takes ranks from the other nodes" in join_job.jobs[1].read_stderr()
    assert "fatal error" not in join_job.jobs[1].read_stderr()
    assert join_job.jobs[1].find_rank(1)


@pytest.mark.parametrize("finding", ["is slow", "returns errors"])
def test_a_spare_replaces_a_slow_or_full_disk(join_job, checkpoint_client, disk_faults, finding):
    program = checkpoint_client.create_program_arguments("restore save=1 gate=1 save=2")
    join_job.start_hosts(3, 1, "--storage-timeout", 10, *program)
    join_job.wait_for_output("save 1 ok", 3)
    if finding == "is slow":
        disk_faults.delay_calls("fsync", "disk1/*", 4000)
    else:
        disk_faults.fail_calls("fsync", "disk1/*", errno.ENOSPC)
    checkpoint_client.open_gate(1)
    result = join_job.wait_for_success([0, 2, 3])[0]
    assert "the disk of node 1" in result.stderr and finding in result.stderr, result
    assert join_job.jobs[3].read_stdout().count("save 2 ok") == 1


def test_the_survivors_replace_a_full_disk(join_job, checkpoint_client, disk_faults):
    disk_faults.fail_calls("fsync", "disk1/*rank-*", errno.ENOSPC)
    join_job.start_hosts(3, 0, "--restart-timeout", 0, *checkpoint_client.create_program_arguments("save=1"))
    result = join_job.wait_for_success([0, 2])[0]
    assert "save 1 ok" in result.stdout and "the disk of node 1" in result.stderr


@pytest.mark.parametrize("obstacle", ["option", "shared directory", "space"])
def test_a_full_disk_only_fails_the_save_if_the_survivors_cannot_take_over(
    join_job, runner, checkpoint_client, disk_faults, obstacle
):
    disk_faults.fail_calls("fsync", "disk*/node-1/*rank-*", errno.ENOSPC)
    program = replace(checkpoint_client, byte_count=1_000_000).create_program_arguments("save=1")
    join_job.get_disk_path(0).mkdir()
    if obstacle == "shared directory":
        for host in (1, 2):
            join_job.get_disk_path(host).symlink_to(join_job.get_disk_path(0))
    if obstacle == "space":
        script = f'mount -t tmpfs -o size=10m tmpfs {join_job.get_disk_path(0)} && exec "$@"'
        join_job.prefixes[0] = ["unshare", "-Urm", "sh", "-c", script, "sh"]
        if runner.run_command(*join_job.prefixes[0], "true").exit_status != 0:
            pytest.skip("mount namespaces are unavailable")
    join_job.start_hosts(3, 0, "--restart-on-survivors", "no" if obstacle == "option" else "yes", *program)
    join_job.wait_for_success()
    assert join_job.read_stdout().count("No space left") == 3 and "restarting" not in join_job.read_stderr()


@pytest.mark.slow
def test_disks_that_are_all_slow_fail_no_node(join_job, checkpoint_client, disk_faults):
    program = checkpoint_client.create_program_arguments("save=1 gate=1 save=2")
    join_job.start_hosts(3, 1, "--storage-timeout", 6, *program)
    join_job.wait_for_output("save 1 ok", 3)
    disk_faults.delay_calls("fsync", "disk*/*", 2000)
    checkpoint_client.open_gate(1)
    join_job.wait_for_output("save 2 ok", 3)
    disk_faults.clear_rules()
    assert [result.stderr for result in join_job.wait_for_success()] == 4 * [""]


@pytest.mark.slow
@pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR))
def test_the_job_leaves_only_the_hosts_that_lose_large_packets(runner, tmp_path):
    cluster = HaloCluster(runner, tmp_path, 5, 0, "--failure-timeout", 4)
    for host in (1, 3):
        cluster.network.add_rule(host, "iifname eth0 meta length > 1400 drop")
    for host in (1, 3):
        cluster.jobs[0].wait_for_output(f"node {host} leaves", timeout_s=120)
    cluster.wait_for_save()
    assert cluster.jobs[0].read_stderr().count("leaves") == 2
