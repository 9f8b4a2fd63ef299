"""Open bugs in the choice between a resume, a start and a refusal."""

import shutil
from dataclasses import replace

import pytest

from support.join_job import JoinJob
from support.known_issues import require_setup


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="--resume-or-start cannot see which files a program reads"
)
def test_resume_or_start_refuses_the_same_command_in_the_directory_of_another_case(checkpoint_client, runner, tmp_path):
    """The remainder of known_k21_resume_or_start_continues_other_run: inputs that no argument names."""
    with require_setup():
        command = checkpoint_client.create_command("restore save=7 kill", "--max-restarts", 0, "--resume-or-start")
        for name in ("a", "b"):
            (tmp_path / name).mkdir()
            (tmp_path / name / "namelist").write_text(name)
        assert "save 7 ok" in runner.run_command(*command, cwd=tmp_path / "a").stdout
    assert "restore 7" not in runner.run_command(*command, cwd=tmp_path / "b").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only nodes serve their checkpoint files")
def test_a_resume_on_fewer_nodes_reads_the_disks_of_spares(checkpoint_client, runner, tmp_path, rendezvous, key_file):
    """resume_on_fewer_nodes_ignores_disks_of_spares"""
    with require_setup():
        hosts = JoinJob(runner, tmp_path, rendezvous, key_file)
        hosts.start_hosts(2, 0, "--checkpoint-redundancy", 0, *checkpoint_client.create_program_arguments("save=1"))
        hosts.wait_for_success()
        hosts.start_hosts(1, 1, "-n", 2, "--resume", *checkpoint_client.create_program_arguments("restore"))
        result = hosts.jobs[0].wait()
        assert result.exit_status == 0 or "2 hosts hold its files, but spares serve none" in result.stderr, result
    assert result.stdout.count("restore 1 intact") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the finish is recorded before the output is written")
def test_a_job_whose_output_is_lost_is_continued(checkpoint_client, runner):
    command = checkpoint_client.create_command("restore save=7", "--resume-or-start")
    with require_setup():
        assert runner.run_command("sh", "-c", 'exec "$@" > /dev/full', "sh", *command).exit_status == 1
    assert "restore 7 intact" in runner.run_command(*command).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the records do not show which came first")
@pytest.mark.parametrize(
    ("old_options", "backup_script"),
    [(["--resume-from", 1], "restore save=3 save=50"), (["--discard-checkpoints"], "restore")],
    ids=["rollback", "discard"],
)
def test_an_old_decision_does_not_delete_a_restored_backup(checkpoint_client, tmp_path, old_options, backup_script):
    """No save follows the rollback, or none follows the discard in the restored run."""
    client = replace(checkpoint_client, rank_count=2, node_count=2)
    backup_client = replace(client, directory=tmp_path / "backup")
    with require_setup():
        client.collect_results("save=1 save=2")
        shutil.copytree(client.directory, backup_client.directory)
        client.collect_results("restore", "--resume")
        client.collect_results("restore", *old_options)
        backup_client.collect_results(backup_script, "--resume")
        last_step = max(backup_client.list_kept_steps())
        backup_client.erase_disks(1)
        shutil.copytree(client.directory / "node-1", backup_client.directory / "node-1")
        backup_client.run_script("restore", "--resume-or-start" if last_step == 2 else "--resume")
    assert f"step {last_step}," in backup_client.list_checkpoints().stdout
