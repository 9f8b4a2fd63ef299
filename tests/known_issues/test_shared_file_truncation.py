"""Open bugs of images with files that several ranks have open."""

import pytest

from support.image_job import needs_images
from support.known_issues import require_setup
from support.late_truncation import resume_and_check_size, stop_during_truncation

pytestmark = needs_images


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rank records file sizes before all ranks are frozen")
def test_an_image_is_restorable_if_ftruncate_runs_during_the_freeze(image_job):
    with require_setup():
        stop_during_truncation(image_job, "posix")
    resume_and_check_size(image_job, "posix")
