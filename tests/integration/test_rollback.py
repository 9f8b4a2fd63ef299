"""--resume-from and --allow-older-checkpoint."""

import shlex
import shutil

import pytest

from support.checkpoint_client import corrupt_file


@pytest.mark.parametrize("pattern", ["[rf]*", "commit"])
@pytest.mark.parametrize("options", [["--allow-older-checkpoint"], ["--resume-from", 1]])
def test_damaged_last_checkpoint_needs_an_option(checkpoint_client, pattern, options):
    checkpoint_client.collect_results("save=1 save=2")
    for path in checkpoint_client.directory.glob(f"node-*/job-*/checkpoint-1-2/{pattern}"):
        corrupt_file(path)
    result = checkpoint_client.run_script("restore", "--resume")
    assert (result.exit_status != 0, result.stdout) == (True, "")
    assert "to go back to step 1, pass --allow-older-checkpoint or --resume-from 1" in result.stderr
    assert checkpoint_client.collect_results("restore", *options) == ["restore 1 intact"]
    assert checkpoint_client.collect_results("restore", "--resume") == ["restore 1 intact"]


def test_intact_last_checkpoint_is_preferred(checkpoint_client):
    checkpoint_client.collect_results("save=1 save=2")
    assert checkpoint_client.collect_results("restore", "--allow-older-checkpoint") == ["restore 2 intact"]


def test_mistyped_step_loses_nothing_until_the_next_save(checkpoint_client):
    checkpoint_client.collect_results("save=1 save=2")
    assert "is not the step of a kept checkpoint; those are: 1, 2" in checkpoint_client.get_refusal("--resume-from=7")
    assert checkpoint_client.collect_results("restore", "--resume-from", 1) == ["restore 1 intact"]
    assert checkpoint_client.collect_results("restore", "--resume") == ["restore 1 intact"]
    assert "step 2, given up" in checkpoint_client.list_checkpoints().stdout
    assert checkpoint_client.collect_results("restore", "--resume-from", 2) == ["restore 2 intact"]
    assert checkpoint_client.collect_results("restore", "--resume") == ["restore 2 intact"]


def test_later_checkpoint_never_returns(checkpoint_client, archive, tmp_path):
    checkpoint_client.collect_results("save=1", *archive.options)
    checkpoint_client.collect_results("restore save=2", "--resume", *archive.options)
    shutil.copytree(checkpoint_client.directory, tmp_path / "old")
    checkpoint_client.collect_results("restore", "--resume-from", 1, *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    shutil.copytree(tmp_path / "old", checkpoint_client.directory)
    results = checkpoint_client.collect_results("restore save=3", "--resume", *archive.options)
    assert results == ["restore 1 intact", "save 3 ok"]
    checkpoint_client.collect_results("restore", "--resume", *archive.options)
    shutil.copytree(tmp_path / "old", checkpoint_client.directory, dirs_exist_ok=True)
    assert "those are: 1, 3" in checkpoint_client.get_refusal("--resume-from", 2, *archive.options)


def test_checkpoint_that_the_archive_never_knew_does_not_return(checkpoint_client, archive, tmp_path):
    checkpoint_client.collect_results("save=1", *archive.options)
    for step in (2, 3, 4):
        checkpoint_client.collect_results(f"restore save={step}", "--resume")
    checkpoint_client.directory.rename(tmp_path / "old")
    checkpoint_client.collect_results("restore", "--allow-older-checkpoint", *archive.options)
    shutil.copytree(tmp_path / "old", checkpoint_client.directory, dirs_exist_ok=True)
    assert checkpoint_client.collect_results("restore", "--resume") == ["restore 1 intact"]


def test_restart_does_not_go_back_again(checkpoint_client):
    checkpoint_client.collect_results("save=1 save=2")
    result = checkpoint_client.run_script("restore save=3 barrier crash@1 barrier", "--resume-from", 1)
    assert result.exit_status == 0, result.stderr
    assert (result.stdout.count("restore 1 intact"), result.stdout.count("restore 3 intact")) == (5, 5)


@pytest.mark.parametrize("options", [["--resume-from", 1], ["-resume-from=1"], ["--allow-older-checkpoint"]])
def test_resume_command_omits_the_option(checkpoint_client, runner, options):
    checkpoint_client.collect_results("save=1")
    result = checkpoint_client.run_script("restore barrier crash@1 barrier", "--max-restarts", 0, *options)
    command = shlex.split(result.stderr.split("to resume, run: ")[1])
    layout = ["-n", "5", "--virtual-nodes", "3", "--checkpoint-dir", str(checkpoint_client.directory)]
    assert command[1:-5] == ["--resume", *layout, "--max-restarts", "0", command[-6]]
    assert checkpoint_client.get_results(runner.run_command(*command[:-3])) == ["restore 1 intact"]


@pytest.mark.parametrize(
    ("options", "text"),
    [
        (["--resume-from", "x"], "is not a step number"),
        (["--resume-from", 1, "--resume-or-start"], "--resume-from contradicts --resume-or-start"),
        (["--resume-from", 1, "--allow-older-checkpoint"], "--resume-from contradicts --allow-older-checkpoint"),
        (["--allow-older-checkpoint", "--discard-checkpoints"], "contradicts --discard-checkpoints"),
    ],
)
def test_invalid_options_are_refused(checkpoint_client, options, text):
    assert text in checkpoint_client.get_refusal(*options)
