"""--archive-dir on a file system that works."""

import os
import shutil
import signal

import pytest

from support.checkpoint_client import corrupt_file


def leave_unsealed_archive(checkpoint_client, archive):
    """The archive has step 1, and D has step 1 too."""
    job = checkpoint_client.start_script("save=1 sleep", *archive.options)
    archive.wait_for_commit("checkpoint-1-1")
    job.kill_processes()


@pytest.mark.parametrize(("node_count", "next_node_count"), [(3, 2), (1, 5), (5, 1)])
def test_resumes_without_any_disk_on_another_node_count(checkpoint_client, archive, node_count, next_node_count):
    checkpoint_client.node_count = node_count
    checkpoint_client.collect_results("files run=6", *archive.options)
    assert archive.is_sealed()
    shutil.rmtree(checkpoint_client.directory)
    checkpoint_client.node_count = next_node_count
    results = checkpoint_client.collect_results("files restore save=7", "--resume", *archive.options)
    assert results == ["restore 6 intact", "save 7 ok"]
    listing = archive.list_checkpoints()
    assert (": sealed archive" in listing, listing.count(": complete\n")) == (True, 2)
    assert "step 7" in listing.splitlines()[1]


def test_takes_the_newer_of_both_directories(checkpoint_client, archive, tmp_path):
    checkpoint_client.collect_results("save=1", *archive.options)
    shutil.copytree(checkpoint_client.directory, tmp_path / "old")
    checkpoint_client.collect_results("restore save=2", "--resume", *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    shutil.copytree(tmp_path / "old", checkpoint_client.directory)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]
    checkpoint_client.collect_results("restore save=3", "--resume")
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 3 intact"]


def test_unsealed_archive_alone_needs_an_option(checkpoint_client, archive):
    leave_unsealed_archive(checkpoint_client, archive)
    assert "unsealed archive" in archive.list_checkpoints()
    shutil.rmtree(checkpoint_client.directory)
    for _ in range(2):  # A refusal changes nothing.
        refusal = checkpoint_client.get_refusal("--resume", *archive.options)
        assert "is not sealed" in refusal
        assert "--allow-older-checkpoint or --resume-from 1" in refusal
    results = checkpoint_client.collect_results("restore", "--allow-older-checkpoint", *archive.options)
    assert (results, archive.is_sealed()) == (["restore 1 intact"], True)


def test_unsealed_archive_supplies_shards_of_the_last_checkpoint(checkpoint_client, archive):
    leave_unsealed_archive(checkpoint_client, archive)
    for node_index in range(3):
        for path in checkpoint_client.find_files(node_index, "checkpoint-1-1/[rf]*"):
            corrupt_file(path)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 1 intact"]


def test_unsealed_archive_and_a_replaced_disk_need_an_option(checkpoint_client, archive, tmp_path):
    """The job continues without the disk of node 1, and archives nothing more."""
    checkpoint_client.node_count = 5
    leave_unsealed_archive(checkpoint_client, archive)
    (checkpoint_client.directory / "node-1").rename(tmp_path / "old")
    checkpoint_client.collect_results("restore save=2", "--resume")
    checkpoint_client.erase_disks(*range(5))
    (tmp_path / "old").rename(checkpoint_client.directory / "node-1")
    for _ in range(2):  # A refusal changes nothing.
        assert "is not sealed" in checkpoint_client.get_refusal("--resume", *archive.options)
    results = checkpoint_client.collect_results("restore", "--allow-older-checkpoint", *archive.options)
    assert results == ["restore 1 intact"]


def test_damaged_archive_is_refused_or_passed_over(checkpoint_client, archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    checkpoint_client.collect_results("restore save=2", "--resume", *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    corrupt_file(next(archive.directory.glob("archive/job-*/checkpoint-2-1/rank-4")))
    result = checkpoint_client.run_script("restore", "--resume", *archive.options)
    assert (result.exit_status != 0, result.stdout) == (True, "")
    assert "rank-4 is damaged" in result.stderr
    assert "--allow-older-checkpoint" in result.stderr
    results = checkpoint_client.collect_results("restore", "--allow-older-checkpoint", *archive.options)
    assert results == ["restore 1 intact"]


@pytest.mark.parametrize("has_other_archive", [False, True])
def test_resume_without_the_archive_unseals_it(checkpoint_client, archive, tmp_path, has_other_archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    other_options = ("--archive-dir", tmp_path / "other") if has_other_archive else ()
    checkpoint_client.collect_results("restore save=2", "--resume", *other_options)
    shutil.rmtree(checkpoint_client.directory)
    assert "is not sealed" in checkpoint_client.get_refusal("--resume", *archive.options)


def test_resume_without_the_archive_does_not_pass_over_its_later_checkpoint(checkpoint_client, archive, tmp_path):
    checkpoint_client.collect_results("save=1", *archive.options)
    checkpoint_client.directory.rename(tmp_path / "old")
    checkpoint_client.collect_results("restore save=2", "--resume", *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    (tmp_path / "old").rename(checkpoint_client.directory)
    for _ in range(2):  # The second job has a higher generation than the archive.
        assert "later checkpoint of step 2" in checkpoint_client.get_refusal("--resume")
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]


def test_seal_of_a_replaced_agent_does_not_count(checkpoint_client, archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    (seal,) = archive.directory.glob("archive/job-*/checkpoint-1-1/seal-1")
    checkpoint_client.collect_results("restore save=2", "--resume")
    seal.touch(exist_ok=False)
    assert not archive.is_sealed()


def test_start_options_apply_to_the_archive(checkpoint_client, archive):
    assert "holds no checkpoint" in checkpoint_client.get_refusal("--resume", *archive.options)
    checkpoint_client.collect_results("save=1", *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    assert f"--archive-dir {archive.directory} already holds" in checkpoint_client.get_refusal(*archive.options)
    options = ("--resume-or-start", *archive.options)
    assert "a job that has finished" in checkpoint_client.get_refusal(*options, script="save=1")
    assert "another command" in checkpoint_client.get_refusal(*options)
    results = checkpoint_client.collect_results("restore save=9", "--discard-checkpoints", *archive.options)
    assert results == ["restore none", "save 9 ok"]
    assert len(list(archive.directory.glob("archive/job-*"))) == 1
    shutil.rmtree(checkpoint_client.directory)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 9 intact"]


def test_another_rank_count_leaves_the_seal(checkpoint_client, archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    checkpoint_client.rank_count = 4
    result = checkpoint_client.run_script("restore", "--resume", *archive.options)
    assert "has 5 ranks, but this job has 4" in result.stdout
    assert archive.is_sealed()


def test_seals_after_an_interrupt(checkpoint_client, archive):
    job = checkpoint_client.start_script("save=1 save=2 sleep", *archive.options)
    job.wait_for_output("save 2 ok", 5)
    job.process.send_signal(signal.SIGINT)
    assert job.wait().exit_status == 128 + signal.SIGINT
    shutil.rmtree(checkpoint_client.directory)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]


@pytest.mark.parametrize("ending", ["crash@1", "abort@1"])
def test_seals_after_giving_up_or_an_abort(checkpoint_client, archive, ending):
    options = ("--max-restarts", 0, "--grace-period", 1, *archive.options)
    assert checkpoint_client.run_script(f"save=1 save=2 barrier {ending} sleep", *options).exit_status != 0
    shutil.rmtree(checkpoint_client.directory)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]


def test_lost_node_leaves_the_archive_unsealed(checkpoint_client, archive):
    options = ("--max-restarts", 0, "--grace-period", 1, "--failure-timeout", 3, *archive.options)
    job = checkpoint_client.start_script("save=1 sleep", *options)
    archive.wait_for_commit("checkpoint-1-1")
    os.kill(job.find_rank(4).parent_pid, signal.SIGKILL)
    result = job.wait()
    assert "cannot copy the last checkpoint" in result.stderr
    assert "to resume, run:" in result.stderr.splitlines()[-1]
    assert not archive.is_sealed()


def test_restart_takes_lost_shards_from_the_archive(checkpoint_client, archive):
    job = checkpoint_client.start_script("restore save=1 sleep", "--grace-period", 1, *archive.options)
    archive.wait_for_commit("checkpoint-1-1")
    for path in checkpoint_client.directory.glob("node-*/job-*/checkpoint-1-1"):
        shutil.rmtree(path)
    os.kill(job.find_rank(1).pid, signal.SIGKILL)
    job.wait_for_output("restore 1 intact", 5)


@pytest.mark.parametrize("path", ["checkpoints", "checkpoints/", "checkpoints/a/../b", "link/b", "."])
def test_overlapping_directories_are_refused(checkpoint_client, tmp_path, path):
    checkpoint_client.directory.mkdir()
    (tmp_path / "link").symlink_to(checkpoint_client.directory)
    assert "overlaps --checkpoint-dir" in checkpoint_client.get_refusal("--archive-dir", f"{tmp_path}/{path}")
