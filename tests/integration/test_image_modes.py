"""When a job takes images, and what it says if it cannot."""

import os
import re
import stat

import pytest

from support.image_job import create_other_build, needs_images
from support.paths import get_tool_path


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        (["--checkpoint-mode", "full"], "--checkpoint-mode=full is not auto, image or application"),
        (["--checkpoint-mode", "image"], "--checkpoint-mode=image needs --checkpoint-dir"),
        (["--checkpoint-interval", "5"], "--checkpoint-interval needs --checkpoint-dir"),
        (["--checkpoint-interval", "-1"], "--checkpoint-interval=-1 is not 0 or a number of seconds"),
        (["--node-mtbf", "0"], "--node-mtbf=0 is not a positive number of days"),
        (
            ["--checkpoint-dir", "D", "--checkpoint-mode", "application", "--checkpoint-interval", "5"],
            "--checkpoint-interval contradicts --checkpoint-mode=application",
        ),
    ],
)
def test_bad_option_is_refused(runner, tmp_path, options, expected_error):
    result = runner.run_mpiexec(*options, "true", cwd=tmp_path)
    assert result.exit_status != 0 and expected_error in result.stderr


@needs_images
def test_images_are_listed_and_private(image_job, runner, tmp_path):
    image_job.start(interval_s=1000).wait_for_output("started")
    assert re.search(r"saved image 1: the ranks stood still for [\d.]+ s", image_job.run_tool("save").stdout)
    assert image_job.finish().stderr == ""
    listing = runner.run_command(get_tool_path("libra"), "checkpoints", image_job.checkpoint_directory)
    assert listing.exit_status == 0 and re.search(r"image 1, 6 ranks, \d+ bytes: complete", listing.stdout)
    paths = list(image_job.checkpoint_directory.glob("node-*/job-*/checkpoint-*/*"))
    assert paths and all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in paths)
    extraction = runner.run_command(
        get_tool_path("libra"), "checkpoints", image_job.checkpoint_directory, "--extract", tmp_path / "regions"
    )
    assert extraction.exit_status == 1 and "image 1 holds processes" in extraction.stderr


@needs_images
def test_report_counts_the_stall_as_checkpoint_time(image_job):
    image_job.start("--report", interval_s=1000).wait_for_output("started")
    stall_s = float(re.search(r"stood still for ([\d.]+) s", image_job.run_tool("save").stdout)[1])
    report = image_job.finish().stderr
    assert stall_s > 0 and float(re.search(r"checkpoints +([\d.]+) s", report)[1]) > 0, report


@needs_images
def test_socket_postpones_images_by_name(image_job, tmp_path):
    job = image_job.start(features=["socket"])
    job.wait_for_output("warning: images are postponed: rank 1: ")
    assert "socket" in job.read_stderr() and image_job.get_last_image() == 0
    (tmp_path / "release").touch()
    image_job.wait_for_images()
    assert image_job.finish().stderr.count("warning") == 1


@needs_images
def test_pipes_of_the_caller_do_not_prevent_images(image_job):
    descriptors = os.pipe()
    first_job = image_job.start(pass_fds=descriptors)
    for descriptor in descriptors:
        os.close(descriptor)
    image_job.wait_for_images(2)
    image_job.kill_rank(1)
    image_job.wait_for_restore()
    first_job.kill_processes()
    image_job.start("--resume")
    image_job.wait_for_restore()
    assert "warning" not in image_job.finish().stderr


@needs_images
def test_late_checkpoint_call_ends_the_images(image_job, tmp_path):
    job = image_job.start(features=["late_save"])
    image_job.wait_for_images(2)
    image_job.kill_rank(1)
    image_job.wait_for_restore()
    (tmp_path / "release").touch()
    job.wait_for_output("saved by the program, found=0")
    refusal = image_job.run_tool("save")
    assert refusal.exit_status == 1 and "the program saves its own checkpoints" in refusal.stderr
    image_job.kill_rank(1)
    job.wait_for_output("saved by the program, found=1")
    assert re.findall(r"resuming from (\w+)", image_job.finish().stderr) == ["image", "step"]


@needs_images
def test_image_mode_ignores_checkpoint_calls(image_job, tmp_path):
    (tmp_path / "release").touch()
    image_job.start("--checkpoint-mode", "image", features=["late_save"]).wait_for_output("found=0")
    image_job.wait_for_images(2)
    image_job.kill_rank(1)
    image_job.wait_for_restore()
    assert image_job.finish().stdout.count("saved by the program") == 1


def test_application_mode_takes_no_image_and_stops_after_a_save(image_job, tmp_path):
    job = image_job.start("--checkpoint-mode", "application", features=["late_save"], interval_s=0)
    job.wait_for_output("started")
    assert "the program saves its own checkpoints" in image_job.run_tool("save").stderr
    stop_command = image_job.start_tool("stop")
    job.wait_for_output("the job will stop after the program's next save")
    (tmp_path / "release").touch()
    assert "stopping at step" in stop_command.wait().stdout
    result = job.wait()
    assert result.exit_status == 75 and "stopped at step" in result.stderr


@needs_images
def test_image_of_another_build_is_refused_without_its_stored_agent(image_job, tmp_path):
    image_job.start(interval_s=1000).wait_for_output("started")
    image_job.run_tool("stop")
    image_job.job.wait()
    for path in image_job.checkpoint_directory.glob("*/job-*/program-files/mpiexec-*"):
        path.unlink()
    result = image_job.start("--resume", launcher=[create_other_build(tmp_path / "other")]).wait()
    assert result.exit_status == 1 and "cannot restore image 1: it was saved by Libra" in result.stderr


@needs_images
def test_image_of_another_rank_count_or_command_is_refused(image_job):
    image_job.start(interval_s=1000).wait_for_output("started")
    image_job.run_tool("stop")
    image_job.job.wait()
    result = image_job.start("--resume", ranks=9).wait()
    assert result.exit_status == 1 and "image 1 has 6 ranks" in result.stderr and "started" not in result.stdout
    result = image_job.start("--resume", features=["lines"]).wait()
    assert result.exit_status == 1 and "continues with its own program and arguments" in result.stderr
    image_job.start("--resume")
    image_job.wait_for_restore()
    image_job.finish()
