"""Open bugs of archives and discards."""

import shutil
from dataclasses import replace

import pytest

from support.known_issues import require_setup


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=1, node_count=1, byte_count=1000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job cannot unseal an archive that it cannot reach")
def test_override_of_an_unmounted_archive_leaves_no_stale_seal(client, archive, tmp_path):
    """known_k9_unmounted_archive_keeps_stale_seal, with SECOND_OPTIONS"""
    with require_setup():
        client.collect_results("save=1", *archive.options)
        archive.directory.rename(tmp_path / "unmounted")
        client.collect_results("restore save=2", "--allow-older-checkpoint")
        (tmp_path / "unmounted").rename(archive.directory)
        shutil.rmtree(client.directory)
    assert "restore 1 intact" not in client.run_script("restore", "--resume", *archive.options).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backup looks like the remains of the discard")
def test_backup_that_is_copied_over_its_discard_is_not_deleted(client, tmp_path):
    """backup_restored_after_discard_is_deleted, in the form without an archive"""
    with require_setup():
        client.collect_results("save=1")
        shutil.copytree(client.directory, tmp_path / "backup")
        client.collect_results("restore save=2", "--discard-checkpoints")
        shutil.copytree(tmp_path / "backup", client.directory, dirs_exist_ok=True)
        assert len(client.find_files(0, "attempt-1")) == 2
        client.run_script("restore", "--resume")
    assert len(list(client.directory.glob("node-0/job-*"))) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="D has the only copies of both given-up checkpoints")
def test_going_back_to_an_old_archive_keeps_two_checkpoints(client, archive):
    """going_back_to_archived_step_needs_space_for_four_checkpoints, if the archive has no later step"""
    with require_setup():
        client.collect_results("save=1", *archive.options)
        client.collect_results("restore save=2 save=3", "--resume")
        client.collect_results("restore", "--resume-from", 1, *archive.options)
        checkpoint_paths = client.find_files(0, "checkpoint-*")
    assert len(checkpoint_paths) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the records do not show which jobs a save descends from")
def test_branch_with_an_earlier_save_is_not_deleted(client, archive, tmp_path):
    """restored_backup_loses_confirmed_steps_to_abandoned_archive, if the branches share no kept generation"""
    with require_setup():
        other_client = replace(client, directory=tmp_path / "other-checkpoints")
        client.collect_results("save=1")
        shutil.copytree(client.directory, other_client.directory)
        client.collect_results("restore save=9", "--resume")
        for step in (2, 3, 4):
            other_client.collect_results(f"restore save={step}", "--resume", *archive.options)
        assert 9 in client.list_kept_steps()
        client.run_script("restore", "--resume", *archive.options)
    assert 9 in client.list_kept_steps()
