"""The agent allocates the memory for the first image before the ranks are frozen."""

import contextlib
import os
from pathlib import Path

from support.image_job import needs_images
from support.partly_constant_model import MEBIBYTE, RANK_COUNT, start_model
from support.waiting import wait_until


def measure_image_memory(agent_pid: int) -> int:
    sizes = {}
    for path in Path(f"/proc/{agent_pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).startswith("/memfd:libra-image"):
                sizes[path.stat().st_ino] = 512 * path.stat().st_blocks
    return sum(sizes.values())


@needs_images
def test_first_image_uses_memory_that_was_allocated_ahead(image_job):
    job = start_model(image_job, mebibytes=16, nodes=1, interval_s=1000)
    job.wait_for_output("\nstep ")
    agent_pid = image_job.list_agents_by_rank()[0]
    (image_job.directory / "idle").touch()
    wait_until(lambda: measure_image_memory(agent_pid) > RANK_COUNT * 16 * MEBIBYTE, "the allocation", 120)
    assert image_job.run_tool("save").exit_status == 0
    assert measure_image_memory(agent_pid) < 1.5 * RANK_COUNT * 16 * MEBIBYTE
    (image_job.directory / "idle").unlink()
    image_job.kill_rank(1)
    job.wait_for_output("resuming from")
    assert image_job.finish().stdout.count("started at step 0") == 1
