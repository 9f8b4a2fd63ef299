"""Images of a job with a large file on its host's own disk."""

from support.image_job import needs_images
from support.known_issues import mark_timing_dependent_bug
from support.partly_constant_model import MEBIBYTE, start_model


@needs_images
@mark_timing_dependent_bug("on a loaded host a later image is sometimes whole; the cause is not known")
def test_the_last_image_does_not_store_a_large_host_file_again(image_job, tmp_path):
    with (tmp_path / "history").open("wb") as file:
        file.truncate(261 * MEBIBYTE)
    job = start_model(image_job, "--archive-dir", tmp_path / "archive", features=["history"], nodes=1)
    job.wait_for_output("\nstep ")
    image_job.wait_for_images(6)
    image_job.run_tool("stop")
    job.wait()
    last_path = max(
        image_job.checkpoint_directory.glob("*/*/checkpoint-*/rank-0"), key=lambda path: path.stat().st_mtime_ns
    )
    assert last_path.stat().st_size < 128 * MEBIBYTE
