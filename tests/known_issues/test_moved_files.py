"""Files on a host's own disk after a move."""

import os
import random
import signal

import pytest

from rehearsal.events import Events
from rehearsal.hosts import MODEL_PATH, Hosts, Shape
from support.image_job import needs_images, read_job_id
from support.known_issues import require_setup
from support.moves import drain_hosts
from support.moving_job import MovingJob, mount_private_directories, move_there_and_back
from support.namespaces import find_namespace_error
from support.paths import get_program_path, get_tool_path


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


@needs_images
@pytest.mark.skipif(find_namespace_error() is not None, reason="namespaces are unavailable")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new job does not read the lists of moved files")
def test_a_repeated_job_undoes_the_files_that_a_move_has_written(runner, tmp_path, rendezvous, key_file, agent_events):
    job = MovingJob(runner, tmp_path, rendezvous, key_file)
    mount_private_directories(job, 3, "work")
    steps = ["1:echo 1 >> log", f"gate={tmp_path / 'gate'}", f"0:test -e {tmp_path / 'continue'}"]
    command = ["-ppn", 1, "--resume-or-start", "env", "NO_CHECKPOINTS=1", get_program_path("scripted_saves"), *steps]
    with require_setup():
        job.start_hosts(2, 1, *command)
        job.wait_for_output("waiting at the gate", 2)
        agent_events.wait_for_members(3)
        drain_hosts(runner, read_job_id(job.jobs[0].find_rank(0).parent_pid), "node-1")
        (tmp_path / "gate").touch()
        assert [job.jobs[host].wait().exit_status for host in range(3)] == [3, 75, 3]
        (tmp_path / "continue").touch()
        job.mounts[1] = job.mounts[2]
        job.get_disk_path = lambda host: tmp_path / f"disk{2 * host}"
        job.start_hosts(2, 0, *command)
        job.wait_for_success([0, 1])
    assert (tmp_path / "host2" / "log").read_text() == "1\n"
