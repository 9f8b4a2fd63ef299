"""Open bugs of process images."""

import pytest

from support.image_job import needs_images
from support.known_issues import require_setup

pytestmark = needs_images


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored process has a new id")
def test_a_stored_process_id_stays_valid(image_job, tmp_path):
    with require_setup():
        script = '"$@"; grep -qz "^LIBRA_RANK=0" /proc/$$/environ && touch found; true'
        image_job.start("bash", "-c", script, "bash", ranks=1, nodes=1)
        image_job.wait_for_images(1)
        image_job.kill_rank(0)
        image_job.wait_for_restore()
        image_job.finish()
    assert (tmp_path / "found").exists()
