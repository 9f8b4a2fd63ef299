"""A job with an archive has finished only once its last checkpoint is archived."""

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
