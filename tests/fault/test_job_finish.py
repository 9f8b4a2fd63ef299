"""A job with an archive has finished only once its last checkpoint is archived."""

import os
import signal

import pytest

from support.waiting import wait_until


@pytest.fixture
def client(checkpoint_client):
    return checkpoint_client


def test_a_job_whose_last_copy_has_failed_is_continued(client, archive):
    options = ["--resume-or-start", *archive.options]
    archive.directory.touch()
    result = client.run_script("restore save=1", *options)
    assert (result.exit_status, "cannot copy the last checkpoint" in result.stderr) == (1, True), result
    archive.directory.unlink()
    assert client.run_script("restore save=1", *options).exit_status == 0
    assert archive.is_sealed()
    assert "a job that has finished" in client.get_refusal(*options, script="restore save=1")
    client.erase_disks(*range(client.node_count))
    assert "a job that has finished" in client.get_refusal(*options, script="restore save=1")


@pytest.mark.parametrize("expected_status", [0, 1])
def test_a_spare_in_join_mode_exits_with_the_status_of_the_last_copy(client, archive, join_job, expected_status):
    if expected_status == 1:
        archive.directory.touch()
    join_job.start_hosts(2, 1, *archive.options, *client.create_program_arguments("save=1 gate=1"))
    join_job.wait_for_output("save 1 ok", 2)
    wait_until((join_job.get_disk_path(2) / "node-2" / "vote").exists, "the spare to become a member")
    client.open_gate(1)
    for job in join_job.jobs.values():
        result = job.wait()
        assert (result.exit_status, result.stderr.count("cannot copy the last checkpoint")) == (expected_status,) * 2


@pytest.mark.parametrize("is_finish_recorded", [False, True])
def test_the_status_agrees_with_the_archive_if_node_0_is_killed_at_the_seal(client, archive, is_finish_recorded):
    options = ["--resume-or-start", "--storage-timeout", 10, *archive.options]
    archive.faults.hang_calls("rename", "*/archive/*seal-1*")
    job = client.start_script("restore save=1 gate=1", *options)
    agent_pid = job.find_rank(0).parent_pid
    client.open_gate(1)
    archive.faults.wait_for_injection("seal-1")
    if is_finish_recorded:
        archive.faults.hang_calls("fsync", "*/archive/*/attempt-1")
        archive.faults.write_rules(archive.faults.rules[1:])
        archive.faults.wait_for_injection("fsync")
    os.kill(agent_pid, signal.SIGKILL)
    result = job.wait()
    archive.faults.clear_rules()
    assert result.exit_status == (0 if is_finish_recorded else 1), result
    resubmission = client.run_script("restore save=1 gate=1", *options)
    assert ("a job that has finished" if is_finish_recorded else "resuming from step 1") in resubmission.stderr
