"""A checkpoint directory is exclusive to one job, also where flock fails."""

import errno
import signal

import pytest

from support.processes import send_signal_if_alive

REFUSAL = "another job is running there"


@pytest.fixture
def client(checkpoint_client, disk_faults):
    return checkpoint_client


def start_holder(client):
    job = client.start_script("save=1 gate=1 save=2")
    job.wait_for_output("save 1 ok", client.rank_count)
    return job


def get_isolated_refusal(client, option="--resume"):
    """The new job cannot see the processes of the other, as on another host of a shared file system."""
    prefix = ["unshare", "-Urpf", "--mount-proc"]
    if client.runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("PID namespaces are unavailable")
    result = client.runner.run_command(*prefix, *client.create_command("restore", option))
    assert (result.exit_status != 0, result.stdout) == (True, ""), result
    return result.stderr


@pytest.mark.parametrize("error_number", [errno.ENOSYS, errno.ENOLCK], ids=errno.errorcode.get)
@pytest.mark.parametrize("failing_jobs", ["new", "both", pytest.param("holder", marks=pytest.mark.large)])
def test_refuses_the_directory_of_a_running_job(client, disk_faults, failing_jobs, error_number):
    if failing_jobs != "new":
        disk_faults.fail_calls("flock", "*", error_number)
    holder = start_holder(client)
    disk_faults.clear_rules()
    if failing_jobs != "holder":
        disk_faults.fail_calls("flock", "*", error_number)
    if error_number == errno.ENOSYS:
        assert REFUSAL in client.get_refusal("--discard-checkpoints")
    else:
        assert "another job" in get_isolated_refusal(client)
    client.open_gate(1)
    assert client.get_results(holder.wait()) == ["save 1 ok", "save 2 ok"]
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


@pytest.mark.parametrize("option", ["--resume", "--discard-checkpoints"])
def test_refuses_the_directory_of_a_job_on_another_host_if_flock_is_local(client, disk_faults, option):
    disk_faults.fail_calls("flock", "*", 0)  # The call succeeds and locks nothing.
    holder = start_holder(client)
    assert REFUSAL in get_isolated_refusal(client, option)
    client.open_gate(1)
    assert client.get_results(holder.wait()) == ["save 1 ok", "save 2 ok"]
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


def test_refuses_the_directory_of_a_suspended_job(client, disk_faults):
    disk_faults.fail_calls("flock", "*", errno.ENOSYS)
    for process in start_holder(client).list_processes():
        send_signal_if_alive(process.pid, signal.SIGSTOP)
    assert REFUSAL in client.get_refusal("--discard-checkpoints")


def test_accepts_the_directory_of_a_killed_job(client, disk_faults):
    disk_faults.fail_calls("flock", "*", errno.ENOSYS)
    start_holder(client).kill_processes()
    assert client.collect_results("restore", "--resume") == ["restore 1 intact"]
    assert disk_faults.list_injections()


def test_a_zeroed_lock_file_has_no_holder(checkpoint_client):
    checkpoint_client.collect_results("save=1")
    (checkpoint_client.directory / "node-0" / "lock-0000000000000001").write_bytes(bytes(25))
    assert checkpoint_client.collect_results("restore", "--discard-checkpoints") == ["restore none"]
