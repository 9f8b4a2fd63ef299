"""Files on a host's own disk after a move."""

import os
import random
import signal

import pytest

from rehearsal.events import Events
from rehearsal.hosts import MODEL_PATH, Hosts, Shape
from support.image_job import needs_images
from support.known_issues import require_setup
from support.moving_job import MovingJob, move_there_and_back
from support.namespaces import find_namespace_error
from support.paths import get_tool_path


class DuplicateFileError(Exception):
    """Unlike an AssertionError of a wait, it is the expected failure."""


@needs_images
@pytest.mark.skipif(not MODEL_PATH.exists(), reason="needs gfortran")
@pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")
@pytest.mark.xfail(strict=True, raises=DuplicateFileError, reason="a restart sets aside every file that a move wrote")
def test_a_restart_after_a_move_leaves_no_copy_of_an_unchanged_file(runner, tmp_path):
    options = ["--checkpoint-interval", 3600, "--slow-hosts", "ignore"]
    hosts = Hosts(runner, tmp_path, Shape(3, 1, 1, ["--sweeps", 10_000, "--records-per-file", 1], options))
    events = Events(hosts, random.Random(1), print)
    hosts.start_jobs(hosts.list_remaining_hosts())
    hosts.wait_for_steps(12)
    assert hosts.start_command(0, get_tool_path("libra"), "save").wait().exit_status == 0
    events.drain_hosts(1)
    os.kill(hosts.list_pids(3, MODEL_PATH.name)[0], signal.SIGKILL)
    events.wait_for_recovery(0)
    if paths := list(hosts.get_run_directory(3).glob("history-*-00000.dat.replaced-*")):
        raise DuplicateFileError(paths)


@needs_images
@pytest.mark.skipif(find_namespace_error() is not None, reason="namespaces are unavailable")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the return has replaced the renamed file")
def test_a_restart_undoes_the_rename_of_a_file_that_has_returned(runner, tmp_path, rendezvous, key_file):
    job = MovingJob(runner, tmp_path, rendezvous, key_file)
    with require_setup():
        move_there_and_back(job, ["1:echo 1 > old", "save", "1:mv old log"], "echo 2 >> log; touch new", ["crash"])
        result = job.jobs[0].wait()
        assert result.exit_status == 0 or "old was renamed or removed after it" in result.stderr, result
    assert result.exit_status == 0 and (tmp_path / "host1" / "log").read_text() == "1\n2\n"
