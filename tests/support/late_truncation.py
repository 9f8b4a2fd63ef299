"""Runs tests/programs/late_truncation.c."""

from support.image_job import ImageJob
from support.job import Job
from support.paths import get_program_path

TRUNCATED_SIZE = 100


def start_program(image_job: ImageJob, interface: str, *options: str) -> Job:
    placement = ("-n", 2, "--virtual-nodes", 2)
    checkpoint_options = ("--checkpoint-dir", image_job.checkpoint_directory, "--checkpoint-interval", 3600)
    command = (get_program_path("late_truncation"), interface)
    return image_job.runner.start_mpiexec(*placement, *checkpoint_options, *options, *command, cwd=image_job.directory)


def stop_during_truncation(image_job: ImageJob, interface: str) -> None:
    image_job.job = start_program(image_job, interface)
    image_job.job.wait_for_output("waiting for a freeze")
    assert image_job.run_tool("stop").exit_status == 0
    assert image_job.job.wait().exit_status == 75


def resume_and_check_size(image_job: ImageJob, interface: str) -> None:
    (image_job.directory / "finish").touch()
    result = start_program(image_job, interface, "--resume").wait()
    assert result.exit_status == 0, result.stderr
    assert (image_job.directory / "data").stat().st_size == TRUNCATED_SIZE
