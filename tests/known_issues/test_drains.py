"""Open bugs of drains."""

import os
import shutil

import pytest

from support.image_job import needs_images, read_job_id
from support.known_issues import mark_timing_dependent_bug, require_setup
from support.moves import start_drain
from support.paths import get_program_path, get_tool_path

pytestmark = needs_images

HOST_COUNT = 4
FREE_BYTE_COUNT = 125 << 20


@mark_timing_dependent_bug("a move does not compare the next image with the free space")
def test_a_drain_leaves_space_for_the_next_image_or_is_refused(join_job, runner, tmp_path):
    """Each disk has space for the files of the drained host, but not for another image of two nodes."""
    for host in range(HOST_COUNT):
        join_job.get_disk_path(host).mkdir()
        script = f'mount -t tmpfs -o size=400m tmpfs {join_job.get_disk_path(host)} && exec "$@"'
        join_job.prefixes[host] = ["unshare", "-Urm", "sh", "-c", script, "sh"]
    if runner.run_command(*join_job.prefixes[0], "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    with require_setup():
        model = (get_program_path("unported_model"), tmp_path, "lines", "large")
        join_job.start_hosts(HOST_COUNT, 0, "-ppn", 1, "--checkpoint-interval", 3600, *model)
        join_job.wait_for_output("step 3\n")
        job_id = read_job_id(join_job.jobs[0].find_rank(0).parent_pid)
        assert runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
        for host, job in join_job.jobs.items():
            disk_path = f"/proc/{job.process.pid}/root{join_job.get_disk_path(host)}"
            with open(f"{disk_path}/filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk_path).free - FREE_BYTE_COUNT)
        start_drain(runner, job_id, "node-3").wait()
    assert runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0
