"""What `libra checkpoints` reports, and which step it extracts."""

from dataclasses import replace

import pytest

from support.checkpoint_client import corrupt_file
from support.paths import get_tool_path


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=3, byte_count=1000)


def extract_step(client, step_text):
    options = ("--extract", client.directory.with_name("output"), "--step", step_text)
    return client.runner.run_command(get_tool_path("libra"), "checkpoints", client.directory, *options)


def test_step_is_decimal(client):
    client.collect_results("save=8 save=10")
    assert extract_step(client, "0x8").exit_status == 2
    assert extract_step(client, "0010").stdout.startswith("extracted step 10 ")


def test_extracts_a_given_up_checkpoint(client):
    client.collect_results("save=1 save=2")
    client.collect_results("restore", "--resume-from", 1)
    assert extract_step(client, "2").stdout.startswith("extracted step 2 ")


def test_redundancy_is_limited_by_the_commit_records(client):
    client.collect_results("save=1")
    for node_index in (1, 2):
        client.find_files(node_index, "checkpoint-1-1/commit")[0].unlink()
    assert "complete, no redundancy" in client.list_checkpoints().stdout


@pytest.mark.parametrize("script", ["save=3", "save=3 save=4"])
def test_checkpoint_that_a_job_deletes_during_the_listing_is_not_damaged(client, disk_faults, script):
    job = client.start_script(f"save=1 save=2 gate=1 {script}")
    job.wait_for_output("save 2 ok", 3)
    checkpoint_name = "checkpoint-1-1" if script == "save=3" else "checkpoint-1-2"
    disk_faults.hang_calls("read", f"*/{checkpoint_name}/rank-0")
    listing = client.runner.start_command(get_tool_path("libra"), "checkpoints", client.directory)
    disk_faults.wait_for_injection("rank-0")
    client.open_gate(1)
    assert job.wait().exit_status == 0
    disk_faults.clear_rules()
    result = listing.wait()
    assert (result.exit_status, "replaced by a later save" in result.stdout) == (0, True), result


def test_damaged_commit_record_of_the_previous_checkpoint_is_reported(client):
    client.collect_results("save=1 save=2")
    for path in client.directory.glob("node-*/job-*/checkpoint-1-1/commit"):
        corrupt_file(path)
    result = client.list_checkpoints()
    assert (result.exit_status, "checkpoint-1-1/commit is damaged" in result.stdout) == (1, True), result
