"""Open limits of image checkpoints."""

import pytest

from support.image_job import create_other_build, needs_images
from support.known_issues import require_setup


@needs_images
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an image does not hold the agent that saved it")
def test_an_image_resumes_after_an_upgrade(image_job, tmp_path):
    with require_setup():
        image_job.start(interval_s=1000).wait_for_output("started")
        assert image_job.run_tool("stop").exit_status == 0
        image_job.job.wait()
        launcher = create_other_build(tmp_path / "upgrade")
    image_job.start("--resume", launcher=[launcher])
    image_job.finish()
