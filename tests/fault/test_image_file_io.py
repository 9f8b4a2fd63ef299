"""Images, moves and the file journal cover open MPI files, pending accesses, the shared pointer and locks (P9, P10)."""

import re
from array import array

import pytest

from support.image_job import needs_images
from support.late_truncation import resume_and_check_size, stop_during_truncation
from support.moves import drain_hosts
from support.paths import get_program_path

pytestmark = needs_images
RANK_COUNT = 6


def start_model(image_job, *placement_options):
    placement = ("-n", RANK_COUNT, "--virtual-nodes", 3, *placement_options)
    options = ("--checkpoint-dir", image_job.checkpoint_directory, "--checkpoint-interval", 0.05)
    command = (get_program_path("file_model"), image_job.directory)
    image_job.job = image_job.runner.start_mpiexec(*placement, *options, *command, cwd=image_job.directory)


def finish_and_check_files(image_job):
    result = image_job.finish()
    step_count = int(re.findall(r"finished (\d+) steps", result.stdout)[-1])
    field = array("i", (image_job.directory / "field").read_bytes())
    assert len(field) == 20_000 * RANK_COUNT and set(field) == {step_count}
    log = array("i", (image_job.directory / "log").read_bytes())
    assert sorted(log) == sorted(RANK_COUNT * list(range(step_count)))
    return result


@pytest.mark.usefixtures("each_network")
def test_files_are_exact_after_killed_ranks(image_job):
    start_model(image_job)
    image_job.wait_for_images(3)
    for count, rank in enumerate([0, 3], 1):
        image_job.kill_rank(rank)
        image_job.wait_for_restore(count)
    finish_and_check_files(image_job)


@pytest.mark.usefixtures("each_network")
def test_files_are_exact_after_moves_and_a_later_rollback(image_job):
    start_model(image_job, "--spare-nodes", 1)
    image_job.wait_for_images(3)
    job_id = image_job.find_job_id()
    for node in ("node-0", "node-1"):
        drain_hosts(image_job.runner, job_id, node)
        image_job.wait_for_images(2)
    image_job.kill_rank(1)
    image_job.wait_for_restore(1)
    assert finish_and_check_files(image_job).stderr.count("(libra drain)") == 2


def test_image_is_restorable_if_set_size_truncates_during_the_freeze(image_job):
    stop_during_truncation(image_job, "mpi")
    resume_and_check_size(image_job, "mpi")
