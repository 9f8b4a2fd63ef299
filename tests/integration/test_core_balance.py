"""mpiexec --balance-cores, inside an inherited mask of two CPUs."""

import os
import re
import signal

import pytest

from support.image_job import needs_images
from support.paths import get_program_path, get_tool_path
from support.waiting import wait_until

CPUS = sorted(os.sched_getaffinity(0))[-2:]
MPIEXEC = ["taskset", "-c", ",".join(map(str, CPUS)), get_tool_path("mpiexec"), "-n", 2]
PROGRAM = get_program_path("uneven_cores")

pytestmark = pytest.mark.skipif(len(CPUS) < 2, reason="needs two CPUs")


def parse_field(result, name):
    assert result.exit_status == 0, result.stderr
    return [int(value) for value in re.findall(rf"{name}=(\d+)", result.stdout)]


def has_balance_thread(job):
    """The agent starts these threads for its first swap."""
    for process in job.list_processes():
        try:
            for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                with open(f"/proc/{process.pid}/task/{thread_id}/comm") as name_file:
                    if name_file.read() == "libra-balance\n":
                        return True
        except OSError:
            continue
    return False


def test_rotation_moves_ranks_and_leaves_them_unbound(runner, tmp_path):
    job = runner.start_command(*MPIEXEC, "--balance-cores", "rotate:5", PROGRAM, 1000, 300, cwd=tmp_path)
    wait_until(lambda: has_balance_thread(job), "the first swap")
    job.wait_for_output("moved many times")
    (tmp_path / "finish").touch()
    assert parse_field(job.wait(), "allowed_cores") == [2, 2]


@pytest.mark.parametrize(
    ("options", "arguments"),
    [
        ("--balance-cores off", [4, 400]),
        ("--balance-cores rotate --bind-to hwthread", [4, 400]),
        ("--balance-cores rotate", [3, 300, "threads"]),
    ],
)
def test_ranks_that_must_stay_get_no_swap(runner, options, arguments):
    job = runner.start_command(*MPIEXEC, *options.split(), PROGRAM, *arguments)

    def has_exited_without_swap():
        assert not has_balance_thread(job)
        return job.process.poll() is not None

    wait_until(has_exited_without_swap, "the job's exit", 120)
    assert len(parse_field(job.wait(), "steps")) == 2


@needs_images
def test_images_taken_during_swaps_restore_unbound_ranks(runner, agent_events, tmp_path):
    options = ["--balance-cores", "rotate:2", "--checkpoint-dir", tmp_path / "saves", "--checkpoint-interval", 1]
    job = runner.start_command(*MPIEXEC, *options, PROGRAM, 1000, 300, cwd=tmp_path)
    wait_until(lambda: has_balance_thread(job), "the first swap")
    image_count = len(agent_events.list_events("checkpoint"))
    wait_until(lambda: len(agent_events.list_events("checkpoint")) >= image_count + 2, "two further images")
    os.kill(job.find_rank(1).pid, signal.SIGKILL)
    job.wait_for_output("resuming from image")
    wait_until(lambda: has_balance_thread(job), "a swap after the restore")
    (tmp_path / "finish").touch()
    assert parse_field(job.wait(), "allowed_cores") == [2, 2]


def test_ranks_of_a_job_with_checkpoints_share_one_stack_offset(runner, tmp_path):
    options = ["-n", 6, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "saves"]
    offsets = parse_field(runner.run_mpiexec(*options, PROGRAM, 1, 0, cwd=tmp_path), "stack_offset")
    assert offsets == offsets[:1] * 6


@pytest.mark.parametrize(
    ("value", "expected"), [("yes", "is not auto, off, rotate, pull or both"), ("auto:1", "has no interval from 2")]
)
def test_invalid_value_is_refused(runner, value, expected):
    result = runner.run_mpiexec("--balance-cores", value, "true")
    assert result.exit_status != 0
    assert f"--balance-cores={value} {expected}" in result.stderr
