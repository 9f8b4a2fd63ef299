"""Half of the disks and an unsealed archive resume a job, unless the other half may have continued."""

import errno

import pytest

from support.archive import Archive

KEPT_HOSTS = (1, 3, 5)


@pytest.mark.parametrize("has_continued", [False, True])
def test_a_resume_from_half_of_the_disks(join_job, checkpoint_client, runner, tmp_path, monkeypatch, has_continued):
    archive = Archive(runner, tmp_path / "shared")
    archive.enable_faults(monkeypatch)
    spare_count = 3 if has_continued else 0
    program = checkpoint_client.create_program_arguments("random restore save=1 gate=1 save=2 gate=2")
    join_job.start_hosts(6, spare_count, *archive.options, *program)
    archive.wait_for_commit("checkpoint-1-1")
    if has_continued:
        archive.faults.fail_calls("open_new", "shared/*rank-*", errno.ENOSPC)
        join_job.kill_hosts(*KEPT_HOSTS)
        checkpoint_client.open_gate(1)
        join_job.wait_for_output("save 2 ok", 6)
    join_job.kill_hosts(*(host for host, job in join_job.jobs.items() if job.process.poll() is None))
    archive.faults.clear_rules()
    for host in set(join_job.jobs) - set(KEPT_HOSTS):
        join_job.erase_disk(host)
    join_job.start_hosts(
        6, 0, "--resume", *archive.options, *checkpoint_client.create_program_arguments("random restore")
    )
    if has_continued:
        assert "is not sealed" in join_job.jobs[0].wait().stderr
    else:
        join_job.wait_for_success()
        assert join_job.read_stdout().count("restore 1 intact") == 6
