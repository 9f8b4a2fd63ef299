"""A node whose memory cannot hold a second copy of its ranks still saves, and is not killed for it."""

import contextlib
import uuid
from pathlib import Path

import pytest

from support.image_job import needs_images
from support.partly_constant_model import MEBIBYTE, RANK_COUNT, start_model
from support.waiting import wait_until

pytestmark = needs_images

RANK_MEBIBYTES = 48
STATE_SIZE = RANK_COUNT * RANK_MEBIBYTES * MEBIBYTE


@pytest.fixture
def limit_path(runner):
    """The file that limits the memory of a new cgroup below the one of this process."""
    entries = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    hierarchy, name = ("memory", "memory.limit_in_bytes") if "memory" in entries else ("", "memory.max")
    directory = Path("/sys/fs/cgroup", hierarchy, entries[hierarchy].lstrip("/"), f"libra-test-{uuid.uuid4().hex}")
    with contextlib.suppress(OSError):
        directory.mkdir()

    def try_removal() -> bool:
        with contextlib.suppress(OSError):
            directory.rmdir()
        return not directory.exists()

    try:
        if not (directory / name).exists():
            pytest.skip("cannot create a cgroup with a memory limit")
        yield directory / name
    finally:
        runner.kill_jobs()
        wait_until(try_removal, f"the removal of {directory}")


@pytest.mark.parametrize(("features", "limit_factor"), [((), 1.5), (("peaks",), 2.5)], ids=["steady", "peaks"])
def test_job_saves_and_restores_under_a_memory_limit(image_job, limit_path, features, limit_factor):
    limit_path.write_text(str(int(limit_factor * STATE_SIZE)))
    prefix = ("sh", "-c", f'echo $$ >{limit_path.parent}/cgroup.procs && exec "$@"', "sh")
    options = {"features": features, "mebibytes": RANK_MEBIBYTES, "nodes": 1, "interval_s": 1000, "prefix": prefix}
    job = start_model(image_job, **options)
    for step in (4, 8, 12):
        job.wait_for_output(f"step {step}\n")
        assert image_job.run_tool("save").exit_status == 0, job.read_stderr()
    assert "restarting" not in job.read_stderr()
    image_job.kill_rank(1)
    job.wait_for_output("resuming from image 3")
    assert image_job.run_tool("save").exit_status == 0, job.read_stderr()
    assert image_job.finish().stderr.count("restarting") == 1
