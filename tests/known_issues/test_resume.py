"""Open bugs in the choice between a resume, a start and a refusal."""

import shutil
from dataclasses import replace

import pytest

from support.paths import SOURCE_DIRECTORY


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="--resume-or-start cannot see which files a program reads"
)
def test_resume_or_start_refuses_the_same_command_in_the_directory_of_another_case(checkpoint_client, runner, tmp_path):
    """The remainder of known_k21_resume_or_start_continues_other_run: inputs that no argument names."""
    command = checkpoint_client.create_command("restore save=7 kill", "--max-restarts", 0, "--resume-or-start")
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "namelist").write_text(name)
        result = runner.run_command(*command, cwd=tmp_path / name)
    assert "restore 7" not in result.stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format version 1 does not record a save's confirmation")
def test_resume_or_start_starts_after_an_interrupted_first_save_of_format_version_1(checkpoint_client):
    """interrupted_first_save_of_previous_release_is_refused"""
    directory = checkpoint_client.directory
    shutil.copytree(SOURCE_DIRECTORY / "tests" / "fixtures" / "checkpoint_format_1_three_nodes", directory)
    for series_path in directory.glob("node-*/job-*"):
        shutil.rmtree(series_path / "checkpoint-1-2")
        (series_path / "checkpoint-1-1" / "commit").rename(series_path / "attempt-1" / "commit.tmp")
    assert replace(checkpoint_client, rank_count=4).collect_results("restore", "--resume-or-start") == ["restore none"]
