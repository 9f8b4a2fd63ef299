"""A job uses no directory that another job or another user has, and no directory that stalls."""

import errno
import os
import signal
from dataclasses import replace

import pytest

from support.processes import send_signal_if_alive

OTHER_USER_ID = 27002
REFUSAL = "another job is running there"
# The job cannot see the processes of others, as on another host of a shared file system.
ISOLATION_PREFIX = ("unshare", "-Urpf", "--mount-proc")


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=3, byte_count=1000)


def signal_job(processes, signal_number):
    for process in processes:
        send_signal_if_alive(process.pid, signal_number)


def test_refuses_the_directory_of_a_job_that_has_lost_node_0(client):
    job = client.start_script("restore save=1 sleep", "--grace-period", 1)
    job.wait_for_output("save 1 ok", 3)
    os.kill(job.find_rank(0).parent_pid, signal.SIGKILL)
    job.wait_for_output("restore 1 intact", 3)
    assert REFUSAL in replace(client, node_count=1).get_refusal("--discard-checkpoints")


def test_refuses_the_directory_of_a_job_whose_lock_files_are_deleted(client):
    client.start_script("save=1 sleep").wait_for_output("save 1 ok", 3)
    for path in list(client.directory.glob("node-*/lock-*")):
        path.unlink()
    assert REFUSAL in client.get_refusal("--resume")


@pytest.mark.parametrize("option", ["--discard-checkpoints", "--resume"])
def test_suspended_job_on_another_host_loses_no_checkpoint_without_flock(client, disk_faults, option):
    if client.runner.run_command(*ISOLATION_PREFIX, "true").exit_status != 0:
        pytest.skip("PID namespaces are unavailable")
    disk_faults.fail_calls("flock", "*", errno.ENOSYS)
    job = client.start_script("save=1 gate=1 save=2", "--failure-timeout", 0)
    job.wait_for_output("save 1 ok", 3)
    processes = job.list_processes()
    signal_job(processes, signal.SIGSTOP)
    result = client.runner.run_command(*ISOLATION_PREFIX, *client.create_command("restore save=9", option))
    signal_job(processes, signal.SIGCONT)
    client.open_gate(1)
    first_result = job.wait()
    if option == "--resume":
        assert client.get_results(result) == ["restore 1 intact", "save 9 ok"]
        assert first_result.stdout.count("while this one was suspended") == 3, first_result
        assert client.list_kept_steps() == [9, 1]
    else:
        assert "another job on another host" in result.stderr
        assert client.get_results(first_result) == ["save 1 ok", "save 2 ok"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory to another user")
@pytest.mark.parametrize("pattern", ["checkpoints", "*/node-1", "*/node-2", "*/node-0/job-*", "shared", "*/archive"])
def test_refuses_a_directory_of_another_user(client, archive, tmp_path, pattern):
    client.collect_results("save=1", *archive.options)
    (path,) = tmp_path.glob(pattern)
    os.chown(path, OTHER_USER_ID, -1)
    refusal = replace(client, node_count=2).get_refusal("--resume", *archive.options)
    assert f"{path} belongs to uid {OTHER_USER_ID}" in refusal


def test_restart_omits_the_stalled_directory_of_a_lost_node(client, disk_faults):
    job = client.start_script("restore save=1 gate=1", "--storage-timeout", 10, "--grace-period", 1)
    job.wait_for_output("save 1 ok", 3)
    disk_faults.hang_calls("open*", f"{client.directory.name}/node-2/*")
    os.kill(job.find_rank(2).parent_pid, signal.SIGKILL)
    job.wait_for_output("restore 1 intact", 3)
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, "has stalled" in result.stderr) == (0, False), result
    disk_faults.clear_rules()
    disk_faults.hang_calls("open_new", f"{client.directory.name}/node-2/*")
    refusal = replace(client, node_count=2).get_refusal("--resume", "--storage-timeout", 10)
    assert "node-2 has stalled" in refusal
