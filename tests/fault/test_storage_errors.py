"""An error from any file call confirms no save and costs no checkpoint. Without restarts it reaches the program."""

import errno
import itertools

import pytest

ERR_IO, ERR_NO_SPACE = 35, 41
NO_RESTARTS = ("--max-restarts", 0)

FILE_CALLS = [
    *itertools.product(["write", "fsync", "close"], ["rank-2.tmp", "fragment-*.tmp", "commit.tmp", "record.tmp"]),
    *(("rename", name) for name in ["rank-2", "fragment-*", "commit", "record"]),
]
DIRECTORY_CALLS = [("mkdir", "checkpoint-*"), ("fsync", "checkpoint-?-?"), ("fsync", "attempt-2")]


@pytest.fixture
def client(checkpoint_client, disk_faults):
    """Its directory has the checkpoints of steps 1 and 2."""
    checkpoint_client.collect_results("save=1 save=2")
    return checkpoint_client


def check_has_both_checkpoints(client):
    assert client.list_kept_steps() == [2, 1]
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


def start_save(client, script):
    job = client.start_script(f"restore gate=1 {script}", "--resume", *NO_RESTARTS)
    job.wait_for_output("restore 2 intact", client.rank_count)
    return job


@pytest.mark.parametrize(("call", "name"), [*FILE_CALLS, *DIRECTORY_CALLS])
def test_an_error_fails_the_save(client, disk_faults, call, name):
    job = start_save(client, "save=3 save=4")
    disk_faults.fail_calls(call, f"checkpoints/node-1/job-*/{name}")
    client.open_gate(1)
    _, *results = client.get_results(job.wait())
    for step, result in zip([3, 4], results, strict=True):
        assert result.startswith(f"save {step} error {ERR_IO}: ") and "node 1: " in result
        assert "Input/output error" in result
    disk_faults.clear_rules()
    check_has_both_checkpoints(client)


@pytest.mark.parametrize("name", ["rank-2.tmp", "fragment-*.tmp", "commit.tmp", "record.tmp"])
def test_a_quota_error_from_close_fails_one_save(client, disk_faults, name):
    job = start_save(client, "isave=3 wait gate=2 save=4")
    disk_faults.fail_calls("close", f"checkpoints/node-1/job-*/{name}", errno.EDQUOT)
    client.open_gate(1)
    job.wait_for_output(f"wait error {ERR_NO_SPACE}", client.rank_count)
    disk_faults.clear_rules()
    assert client.list_kept_steps() == [2, 1]
    client.open_gate(2)
    assert client.get_results(job.wait())[-1] == "save 4 ok"
    assert client.list_kept_steps() == [4, 2]


@pytest.mark.parametrize(("call", "name"), FILE_CALLS)
def test_an_error_in_a_recovery_is_reported_and_keeps_the_checkpoint(client, disk_faults, call, name):
    client.erase_disks(1)
    disk_faults.fail_calls(call, f"checkpoints/node-1/job-*/{name}")
    result = client.run_script("restore", "--resume", *NO_RESTARTS)
    assert "Input/output error" in result.stderr
    # A node that has its own shards can run without the fragments of the others.
    assert (result.exit_status == 0) == name.startswith("fragment"), result
    disk_faults.clear_rules()
    client.erase_disks(0)
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


@pytest.mark.parametrize("name", ["rank-2", "commit", "record"])
def test_an_unreadable_file_is_rebuilt_from_the_other_nodes(client, disk_faults, name):
    """The fault belongs to the old file's inode, which a second name stands for."""
    (path,) = client.find_files(1, f"[ac]*-{1 if name == 'record' else '1-2'}/{name}")
    path.symlink_to(path.rename(client.directory.with_name("unreadable")))
    disk_faults.fail_calls("read", "unreadable")
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]
    assert disk_faults.list_injections()
