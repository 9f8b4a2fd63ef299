"""The promises cover windows: failures (P4), deadlocks (P5), memory (P7) and images (P10)."""

import os
import random
import re
import signal
import time
from pathlib import Path

import pytest

from support.image_job import needs_images
from support.moves import drain_hosts
from support.paths import get_program_path, is_sanitized_build


def start_scenario(runner, directory, scenario, rank_count=4, node_count=2, options=()):
    placement = ("-n", rank_count, "--virtual-nodes", node_count, *options)
    return runner.start_mpiexec(*placement, get_program_path("window_scenarios"), scenario, cwd=directory)


def pause_rank(job, rank, directory, duration_s):
    """Lets the other ranks continue while `rank` is stopped."""
    job.wait_for_output("ready")
    pid = job.find_rank(rank).pid
    os.kill(pid, signal.SIGSTOP)
    (directory / "continue").touch()
    time.sleep(duration_s)
    os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize(
    ("scenario", "cycle", "detail"),
    [
        ("opposite_locks", (0, 1, 0), "rank 0 in MPI_Win_lock: the shared lock of rank 3, on window 'field'"),
        ("lock_in_barrier", (0, 3, 0), "rank 3 in MPI_Win_lock: the exclusive lock of rank 0, on window 'field'"),
        ("missing_post", (0, 3, 1, 0), "rank 3 in MPI_Win_wait: MPI_Win_complete of rank 1, on window 'field'"),
        ("missing_fence", (0, 1, 0), "rank 1 in MPI_Win_fence"),
    ],
)
def test_waits_for_locks_and_epochs_are_in_deadlock_cycles(runner, tmp_path, scenario, cycle, detail):
    result = start_scenario(runner, tmp_path, scenario).wait()
    assert result.exit_status == 1 and detail in result.stderr, result
    listed_cycle = re.search(r"deadlock: (.*)", result.stderr)[1]
    assert set(cycle) <= set(map(int, re.findall(r"rank (\d)", listed_cycle))), result


def test_a_wait_for_a_running_holder_is_no_deadlock(runner, tmp_path):
    result = start_scenario(runner, tmp_path, "running_holder").wait()
    assert (result.exit_status, result.stderr) == (0, "")


def test_a_wait_for_a_paused_target_is_no_deadlock(runner, tmp_path):
    job = start_scenario(runner, tmp_path, "stopped_target")
    pause_rank(job, 3, tmp_path, 5)
    result = job.wait()
    assert result.exit_status == 0 and "deadlock" not in result.stderr, result


@pytest.mark.usefixtures("each_network")
def test_blocked_calls_get_the_failure(runner, tmp_path):
    job = start_scenario(runner, tmp_path, "blocked_calls", rank_count=8)
    job.wait_for_output("ready", 8)
    os.kill(job.find_rank(7).pid, signal.SIGKILL)
    result = job.wait()
    assert len(re.findall(r"^error: .*rank 7", result.stdout, re.MULTILINE)) == 7, result


def read_peak_memory_kib(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.skipif(is_sanitized_build(), reason="the sanitizer keeps freed memory")
@pytest.mark.parametrize(("network", "fabric"), [("agent", "none"), ("direct", "none"), ("direct", "tcp")])
def test_unflushed_accesses_to_a_paused_target_take_bounded_memory(runner, tmp_path, monkeypatch, network, fabric):
    monkeypatch.setenv("LIBRA_NETWORK", network)
    monkeypatch.setenv("LIBRA_FABRIC", fabric)
    job = start_scenario(runner, tmp_path, "flood", rank_count=6, node_count=3)
    job.wait_for_output("ready")
    agent_pid = job.find_rank(0).parent_pid
    initial_kib = read_peak_memory_kib(agent_pid)
    pause_rank(job, 0, tmp_path, 1)
    job.wait_for_output("flooded")
    agent_growth_kib = read_peak_memory_kib(agent_pid) - initial_kib
    (tmp_path / "finish").touch()
    result = job.wait()
    growths_kib = [int(text) for text in re.findall(r"growth: (\d+)", result.stdout)]
    assert result.exit_status == 0 and len(growths_kib) == 6, result
    assert max(*growths_kib, agent_growth_kib) < 16 * 1024


def test_an_access_must_not_cross_a_save(runner, tmp_path):
    result = start_scenario(runner, tmp_path, "save", options=("--checkpoint-dir", tmp_path / "checkpoints")).wait()
    assert result.exit_status == 0 and result.stdout.count("saves: 0 1") == 4, result


def start_model(image_job, *options):
    placement = ("-n", 6, "--virtual-nodes", 3, *options)
    saves = ("--checkpoint-dir", image_job.checkpoint_directory, "--checkpoint-interval", 0.05)
    command = (get_program_path("window_model"), image_job.directory)
    image_job.job = image_job.runner.start_mpiexec(*placement, *saves, *command, cwd=image_job.directory)
    image_job.wait_for_images(3)


@needs_images
@pytest.mark.usefixtures("each_network")
def test_open_epochs_survive_restores_at_random_moments(image_job):
    start_model(image_job, "--max-restarts", 10)
    for count in range(1, 4):
        image_job.kill_rank(random.randrange(6))
        image_job.wait_for_restore(count)
    assert "wrong value" not in image_job.finish().stderr


@needs_images
@pytest.mark.usefixtures("each_network")
def test_open_epochs_survive_moves_to_a_spare_and_to_a_member(image_job):
    start_model(image_job, "--spare-nodes", 1)
    job_id = image_job.find_job_id()
    for node in ("node-0", "node-1"):
        drain_hosts(image_job.runner, job_id, node)
        image_job.wait_for_images(2)
    stderr = image_job.finish().stderr
    assert stderr.count("(libra drain)") == 2 and "restart" not in stderr
