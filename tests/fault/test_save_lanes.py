"""A large save runs in several threads per node, each with a fragment set of its own."""

import errno
import os
import shutil

import pytest

from support.image_job import needs_images
from support.partly_constant_model import save_next_step, start_model

# Two ranks of this size give a node two lanes.
MODEL_OPTIONS = {"mebibytes": 98, "constant_percent": 0, "nodes": 2, "interval_s": 1000}
# The second lane of node 1 writes it.
LANE_FILE = "checkpoints/node-1/job-*/attempt-*/fragment-1-*"

pytestmark = [
    needs_images,
    pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="it needs two cores for each of two nodes"),
]


def start_and_save(image_job, *options):
    job = start_model(image_job, *options, **MODEL_OPTIONS)
    save_next_step(image_job)
    job.wait_for_output("\nstep ", job.read_stdout().count("\nstep ") + 2)
    return job


def test_job_survives_an_interrupted_save_and_a_lost_disk(disk_faults, image_job):
    directory = image_job.checkpoint_directory
    job = start_and_save(image_job)
    disk_faults.delay_calls("write", LANE_FILE, 200)
    image_job.start_tool("save")
    disk_faults.wait_for_injection()
    image_job.kill_rank(1)
    job.wait_for_output("resuming from image 1")
    disk_faults.clear_rules()
    job.wait_for_output("\nstep ", job.read_stdout().count("\nstep ") + 1)
    image_job.run_tool("stop")
    assert job.wait().exit_status == 75
    assert {path.name.split("-")[1] for path in directory.glob("*/*/checkpoint-2-1/fragment-*")} == set("0123")
    shutil.rmtree(directory / "node-0")
    (image_job.directory / "finish").touch()
    start_model(image_job, "--resume", **MODEL_OPTIONS)
    assert "started at step 0" not in image_job.finish().stdout


def test_error_in_a_lane_fails_one_save(disk_faults, image_job):
    start_and_save(image_job, "--max-restarts", 0)
    disk_faults.fail_calls("write", LANE_FILE, errno.ENOSPC)
    result = image_job.run_tool("save")
    assert result.exit_status == 1 and "No space left on device" in result.stderr
    disk_faults.clear_rules()
    save_next_step(image_job)
    assert not list(image_job.checkpoint_directory.glob("*/*/attempt-*/fragment-*"))
    image_job.finish()


def test_hung_write_in_a_lane_is_a_stall_of_the_disk(disk_faults, image_job):
    job = start_and_save(image_job, "--spare-nodes", 1, "--storage-timeout", 10)
    disk_faults.hang_calls("write", LANE_FILE)
    image_job.start_tool("save")
    job.wait_for_output("has stalled for")
    disk_faults.clear_rules()
    job.wait_for_output("resuming from image 1")
    assert image_job.finish().stdout.count("started at step 0") == 1
