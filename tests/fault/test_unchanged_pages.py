"""A checkpoint stores only the pages that have changed, and is still complete in itself."""

import contextlib
import errno
import os
import random
import re
import shutil
from pathlib import Path

import pytest

from support.image_job import ImageJob, needs_images
from support.moves import start_drain
from support.partly_constant_model import MEBIBYTE, RANK_COUNT, each_mode, save_next_step, start_model
from support.paths import get_tool_path
from support.waiting import wait_until


def list_sizes_by_inode(directory: Path, checkpoint_name: str) -> dict[int, int]:
    return {path.stat().st_ino: path.stat().st_size for path in directory.glob(f"*/job-*/{checkpoint_name}/*")}


def count_new_bytes(directory: Path, sequence: int) -> int:
    previous = list_sizes_by_inode(directory, f"checkpoint-1-{sequence - 1}")
    sizes = list_sizes_by_inode(directory, f"checkpoint-1-{sequence}")
    return sum(size for inode, size in sizes.items() if inode not in previous)


def find_last_checkpoint_name(directory: Path) -> str:
    names = [path.parent.name for path in directory.glob("*/job-*/checkpoint-*/commit")]
    return max(names, key=lambda name: [int(number) for number in name.split("-")[1:]])


def stop_with_base_layers(forecast: ImageJob) -> str:
    forecast.wait_for_images(3)
    forecast.run_tool("stop")
    assert forecast.job.wait().exit_status == 75
    name = find_last_checkpoint_name(forecast.checkpoint_directory)
    assert len(list(forecast.checkpoint_directory.glob(f"*/*/{name}/base-1-rank-*"))) == RANK_COUNT
    return name


def has_large_base(directory: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(path.stat().st_size > 128 * MEBIBYTE for path in directory.glob("*/*/checkpoint-*/base-1-rank-0"))
    return False


def resume_to_end(forecast: ImageJob, *options, **model_options) -> None:
    (forecast.directory / "finish").touch()
    start_model(forecast, "--resume", *options, **model_options)
    assert "started at step 0" not in forecast.finish().stdout


def archive_next_step(forecast: ImageJob, archive: Path, sequence: int) -> dict[int, int]:
    save_next_step(forecast)
    wait_until(lambda: list(archive.glob(f"*/*/checkpoint-1-{sequence}/commit")), f"copy {sequence}")
    return list_sizes_by_inode(archive, f"checkpoint-1-{sequence}")


@needs_images
def test_later_images_of_a_half_constant_state_store_about_half(image_job, tmp_path):
    archive, directory = tmp_path / "archive", image_job.checkpoint_directory
    start_model(image_job, "--archive-dir", archive, mebibytes=16, interval_s=1000)
    first_sizes = archive_next_step(image_job, archive, 1)
    # The extra names keep the inode numbers from being reused.
    shutil.copytree(next(archive.glob("*/*/checkpoint-1-1")), tmp_path / "links", copy_function=os.link)
    archive_next_step(image_job, archive, 2)
    assert 0.4 < count_new_bytes(directory, 2) / count_new_bytes(directory, 1) < 0.55
    third_sizes = archive_next_step(image_job, archive, 3)
    new_byte_count = sum(size for inode, size in third_sizes.items() if inode not in first_sizes)
    assert 0.4 < new_byte_count / sum(first_sizes.values()) < 0.55
    assert sum(first_sizes.values()) < 1.1 * RANK_COUNT * 16 * MEBIBYTE + RANK_COUNT * MEBIBYTE
    image_job.finish()


@each_mode
def test_a_damaged_base_in_the_archive_leaves_the_other_checkpoint(image_job, features, tmp_path):
    archive = tmp_path / "archive"
    start_model(image_job, "--archive-dir", archive, features=features)
    wait_until(lambda: len(list(archive.glob("*/*/checkpoint-*/commit"))) >= 2, "two copies")
    stop_with_base_layers(image_job)
    shutil.rmtree(image_job.checkpoint_directory)
    (base,) = archive.glob(f"*/*/{find_last_checkpoint_name(archive)}/base-1-rank-2")
    with base.open("r+b") as file:
        file.seek(MEBIBYTE)
        file.write(b"damage")
    resume_to_end(image_job, "--archive-dir", archive, "--allow-older-checkpoint", features=features)
    assert "warning: going back" in image_job.job.read_stderr()


@each_mode
def test_job_continues_after_a_killed_rank_and_a_lost_node(image_job, features):
    job = start_model(image_job, "--spare-nodes", 1, features=features)
    image_job.wait_for_images(3)
    image_job.kill_rank(1)
    job.wait_for_output("resuming from")
    image_job.wait_for_images(3)
    image_job.kill_node_of(2)
    job.wait_for_output("resuming from", 2)
    image_job.wait_for_images(2)
    assert image_job.finish().stdout.count("started at step 0") == 1


@each_mode
def test_last_checkpoint_alone_survives_two_lost_disks_and_another_node_count(image_job, features):
    start_model(image_job, features=features)
    name = stop_with_base_layers(image_job)
    directory = image_job.checkpoint_directory
    for path in [directory / "node-1", directory / "node-2"]:
        shutil.rmtree(path)
    for path in directory.glob("*/*/checkpoint-*"):
        if path.name != name:
            shutil.rmtree(path)
    resume_to_end(image_job, features=features, nodes=2)


@each_mode
def test_archive_alone_resumes(image_job, features, tmp_path):
    options = ("--archive-dir", tmp_path / "archive")
    start_model(image_job, *options, features=features)
    stop_with_base_layers(image_job)
    shutil.rmtree(image_job.checkpoint_directory)
    resume_to_end(image_job, *options, features=features)


def test_tool_names_a_damaged_base_and_extracts_from_its_fragments(image_job, runner, tmp_path):
    start_model(image_job, features=["saves"])
    name = stop_with_base_layers(image_job)
    command = (get_tool_path("libra"), "checkpoints", image_job.checkpoint_directory)
    listing = runner.run_command(*command)
    # The stop may precede the deletion of the third checkpoint.
    assert listing.stdout.count("survives the loss of 2 disks") == listing.stdout.count(": complete") >= 2
    assert runner.run_command(*command, "--extract", tmp_path / "intact").exit_status == 0
    (base,) = image_job.checkpoint_directory.glob(f"*/*/{name}/base-1-rank-2")
    with base.open("r+b") as file:
        file.seek(MEBIBYTE)
        file.write(b"damage")
    listing = runner.run_command(*command)
    assert listing.exit_status == 1 and f"{base} is damaged" in listing.stdout
    assert "survives the loss of 1 disk" in listing.stdout
    assert runner.run_command(*command, "--extract", tmp_path / "rebuilt").exit_status == 0
    intact, rebuilt = ((tmp_path / copy / "rank-2/regions/constant").read_bytes() for copy in ("intact", "rebuilt"))
    assert intact == rebuilt and len(intact) == 2 * MEBIBYTE


@needs_images
@pytest.mark.parametrize("pattern", ["node-1/*/*/rank-1", "node-2/*/*/fragment-1-*"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_save_does_not_keep_a_file_that_was_changed_while_the_job_ran(image_job, runner, pattern, is_deleted):
    start_model(image_job, interval_s=1000)
    save_next_step(image_job)
    (path,) = image_job.checkpoint_directory.glob(pattern)
    wait_until(lambda: (path.parent / "confirmed").exists(), "the confirmation")
    commit_time_ns = (path.parent / "commit").stat().st_mtime_ns
    wait_until(
        lambda: path.write_bytes(bytes(path.stat().st_size)) and path.stat().st_mtime_ns > commit_time_ns, "a tick"
    )
    if is_deleted:
        path.unlink()
    save_next_step(image_job)
    image_job.finish()
    listing = runner.run_command(get_tool_path("libra"), "checkpoints", image_job.checkpoint_directory).stdout
    (line,) = (line for line in listing.splitlines() if "checkpoint-1-2: " in line)
    assert line.endswith("survives the loss of 2 disks")
    bases = image_job.checkpoint_directory.glob("*/*/checkpoint-1-2/base-1-rank-*")
    assert sorted(base.name for base in bases) == ["base-1-rank-0", "base-1-rank-2", "base-1-rank-3"]


@needs_images
def test_failed_save_leaves_the_base_of_the_next_one(image_job, disk_faults):
    job = start_model(image_job, "--rollback-exclude", "injections", interval_s=1000)
    save_next_step(image_job)
    disk_faults.fail_calls("open_new", "checkpoints/node-1/*/rank-1.tmp", errno.ENOSPC)
    assert image_job.run_tool("save").exit_status == 1
    disk_faults.clear_rules()
    save_next_step(image_job)
    assert len(list(image_job.checkpoint_directory.glob("*/*/checkpoint-1-3/base-1-rank-*"))) == RANK_COUNT
    image_job.kill_rank(1)
    job.wait_for_output("resuming from image 2")
    image_job.finish()


@pytest.mark.slow
@each_mode
def test_host_file_beyond_the_memory_limit_is_carried_and_stored_once(image_job, features, tmp_path):
    image_job.directory = tmp_path / "work"
    image_job.directory.mkdir()
    history, tail = image_job.directory / "history", random.Random(1).randbytes(MEBIBYTE)
    with history.open("wb") as file:
        file.seek(260 * MEBIBYTE)
        file.write(tail)
    options = ("--archive-dir", tmp_path / "archive")
    model_options = {"features": (*features, "history"), "nodes": 1}
    job = start_model(image_job, *options, **model_options)
    # An early image lacks the file, and the two after it are whole.
    wait_until(lambda: has_large_base(image_job.checkpoint_directory), "a base with the file", 120)
    name = stop_with_base_layers(image_job)
    assert "does not survive" not in job.read_stderr()
    directory = image_job.checkpoint_directory
    assert count_new_bytes(directory, int(name.split("-")[-1])) < 128 * MEBIBYTE
    assert not list(directory.glob("*/*/*/snapshots.tmp"))
    shutil.rmtree(directory)
    shutil.rmtree(image_job.directory)
    image_job.directory.mkdir()
    resume_to_end(image_job, *options, **model_options)
    with history.open("rb") as file:
        file.seek(260 * MEBIBYTE)
        assert file.read(MEBIBYTE) == tail
        step_count = int(re.search(r"finished (\d+) steps", image_job.job.read_stdout())[1])
        assert len(file.read()) == step_count * 4096


@pytest.mark.parametrize("event", ["change", "restart"])
def test_space_for_three_states_suffices(image_job, runner, event):
    """Shared files hold unused bytes, and either event leads to whole saves."""
    directory = image_job.checkpoint_directory
    directory.mkdir()
    script = f'mount -t tmpfs -o size={int(3.08 * RANK_COUNT * 16 * MEBIBYTE)} tmpfs {directory} && exec "$@"'
    prefix = ("unshare", "-Urm", "sh", "-c", script, "sh")
    if runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    job = start_model(image_job, features=["saves"], mebibytes=16, constant_percent=42, nodes=1, prefix=prefix)
    image_job.wait_for_images(3)
    if event == "change":
        (image_job.directory / "change").touch()
    else:
        image_job.kill_rank(1)
        job.wait_for_output("resuming from")
    image_job.wait_for_images(5)
    assert image_job.finish().stderr.count("restarting") == (event == "restart")


@needs_images
def test_move_on_one_disk_leaves_a_large_host_file_in_place(image_job, runner, tmp_path):
    history = tmp_path / "history"
    with history.open("wb") as file:
        file.truncate(260 * MEBIBYTE)
    options = ("--archive-dir", tmp_path / "archive", "--spare-nodes", 1)
    start_model(image_job, *options, features=["history"], nodes=2, interval_s=1000).wait_for_output("step 2\n")
    inode = history.stat().st_ino
    result = start_drain(runner, image_job.find_job_id(), "node-0").wait()
    assert result.exit_status == 0, result.stderr
    stderr = image_job.finish().stderr
    assert "restarting" not in stderr and "warning" not in stderr
    assert [path.stat().st_ino for path in tmp_path.glob("history*")] == [inode]
