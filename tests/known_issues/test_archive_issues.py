"""Open bugs of archives and discards."""

import shutil
from dataclasses import replace

import pytest

from support.known_issues import require_setup
from support.paths import SOURCE_DIRECTORY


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format version 2 records no ancestors")
def test_branch_that_an_earlier_release_has_saved_is_not_deleted(client, archive):
    """D has continued step 1 to step 9, and three jobs on a copy of it have archived steps 2 to 4."""
    with require_setup():
        fixture_directory = SOURCE_DIRECTORY / "tests" / "fixtures" / "checkpoint_format_2_branches"
        shutil.copytree(fixture_directory / "scratch", client.directory)
        shutil.copytree(fixture_directory / "project", archive.directory, dirs_exist_ok=True)
        assert 9 in client.list_kept_steps()
        replace(client, byte_count=100).run_script("restore", "--resume", *archive.options)
    assert 9 in client.list_kept_steps()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backup looks like the remains of the discard")
def test_backup_over_a_discard_of_an_earlier_release_is_not_deleted(client, tmp_path):
    with require_setup():
        client.collect_results("save=1")
        shutil.copytree(client.directory, tmp_path / "backup")
        client.collect_results("restore save=2", "--discard-checkpoints")
        (record_path,) = client.directory.glob("node-0/removed-*")
        record_path.unlink()  # Earlier releases do not write it.
        shutil.copytree(tmp_path / "backup", client.directory, dirs_exist_ok=True)
        client.run_script("restore", "--resume")
    assert len(list(client.directory.glob("node-0/job-*"))) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the archive may be sealed and not mounted")
def test_resume_needs_no_archive_that_an_earlier_release_has_not_written(client):
    """Release 24d291d was interrupted between the commit and the confirmation of its first save."""
    with require_setup():
        shutil.copytree(SOURCE_DIRECTORY / "tests" / "fixtures" / "checkpoint_format_2_unarchived", client.directory)
        result = replace(client, rank_count=2, node_count=2, byte_count=100).run_script("restore", "--resume")
        assert result.exit_status == 0 or "deleted or not mounted" in result.stderr, result
    assert "restore 1 intact" in result.stdout
