"""A large save runs in several threads per node, each with a fragment set of its own."""

import os
import shutil

import pytest

from support.partly_constant_model import each_mode, start_model

# Two ranks of this size give a node two lanes.
MODEL_OPTIONS = {"mebibytes": 98, "constant_percent": 0, "nodes": 2}

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="it needs two cores for each of two nodes")


@each_mode
def test_save_in_lanes_survives_an_interrupted_save_and_a_lost_disk(image_job, features):
    directory = image_job.checkpoint_directory
    job = start_model(image_job, features=features, **MODEL_OPTIONS)
    image_job.wait_for_images(1)
    image_job.kill_rank(1)
    job.wait_for_output("resuming from")
    image_job.wait_for_images(1)
    image_job.run_tool("stop")
    assert job.wait().exit_status == 75
    first_ranks = {path.name.split("-")[1] for path in directory.glob("*/*/checkpoint-2-*/fragment-*")}
    assert first_ranks == {"0", "1", "2", "3"}
    shutil.rmtree(directory / "node-0")
    (image_job.directory / "finish").touch()
    start_model(image_job, "--resume", features=features, **MODEL_OPTIONS)
    assert "started at step 0" not in image_job.finish().stdout
