"""Kills and pauses of agents and of mpiexec. Job.wait checks that no process stays behind."""

import os
import signal
from dataclasses import replace

import pytest

from support.supervised import SUPERVISED, assert_survivor_errors, format_node


def start_wrapped_job(runner, tmp_path, node_count, *options):
    """Each rank is a shell with a background process in another session."""
    script = f"setsid sleep 1000 & {SUPERVISED} run 0 {tmp_path / 'stop'}; exit $?"
    job = runner.start_mpiexec("-ppn", 2, "--virtual-nodes", node_count, *options, "sh", "-c", script)
    job.wait_for_output("ready", 2 * node_count)
    return job


def test_job_has_no_shared_memory_file_and_ends_its_background_processes(runner, tmp_path):
    job = start_wrapped_job(runner, tmp_path, 2)
    for process in job.list_processes():
        with open(f"/proc/{process.pid}/maps") as maps:
            assert "/dev/shm" not in maps.read()
    (tmp_path / "stop").touch()
    assert job.wait().exit_status == 0


def test_killed_launcher_leaves_no_process(runner, tmp_path):
    job = start_wrapped_job(runner, tmp_path, 3)
    os.kill(job.find_rank(2).parent_pid, signal.SIGSTOP)
    job.process.kill()
    assert job.wait().exit_status == -signal.SIGKILL


def test_killed_agent_of_the_only_node_is_reported(runner, tmp_path):
    job = start_wrapped_job(runner, tmp_path, 1)
    os.kill(job.find_rank(0).parent_pid, signal.SIGKILL)
    result = job.wait()
    assert result.exit_status == 137
    assert "failed: agent killed by signal 9" in result.stderr


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("restore sleep", "mpiexec: this job may have saved no checkpoint; to resume or else start afresh, run: "),
        ("save=7 sleep", "mpiexec: to resume, run: "),
    ],
    ids=["without_save", "after_save"],
)
def test_resume_hint_after_a_killed_agent_reflects_a_confirmed_save(checkpoint_client, script, expected):
    job = replace(checkpoint_client, rank_count=1, node_count=1).start_script(script)
    job.wait_for_output("rank 0: ")
    os.kill(job.find_rank(0).parent_pid, signal.SIGKILL)
    assert expected in job.wait().stderr


@pytest.mark.parametrize("node_index", [0, 2])
def test_killed_agent_is_a_lost_node(runner, tmp_path, node_index):
    job = start_wrapped_job(runner, tmp_path, 3)
    os.kill(job.find_rank(2 * node_index).parent_pid, signal.SIGKILL)
    result = job.wait()
    pattern = f"ranks {2 * node_index}-{2 * node_index + 1} failed: {format_node(node_index)} unreachable"
    assert_survivor_errors(result.stdout, [rank for rank in range(6) if rank // 2 != node_index], pattern)
    assert result.exit_status != 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_spare_replaces_node_0(runner, tmp_path, signal_number):
    job = start_wrapped_job(runner, tmp_path, 3, "--spare-nodes", 1, "--max-restarts", 1, "--failure-timeout", 2)
    os.kill(job.find_rank(0).parent_pid, signal_number)
    job.wait_for_output("ready", 12)
    (tmp_path / "stop").touch()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("done")) == (0, 6)
