"""Crashes, exits and pauses of ranks: every survivor's error names the rank, and a pause is not always a failure."""

import os
import re
import signal
import subprocess
import time

import pytest

from support.supervised import SUPERVISED, assert_survivor_errors, format_node

THREE_NODES = ["-n", 6, "--virtual-nodes", 3]


def list_survivors(failed_rank):
    return [rank for rank in range(6) if rank != failed_rank]


def start_running_job(runner, tmp_path, *options, scenario="run", **popen_options):
    job = runner.start_mpiexec(*THREE_NODES, *options, SUPERVISED, scenario, 0, tmp_path / "stop", **popen_options)
    job.wait_for_output("ready", 6)
    return job


def assert_job_completes(job, tmp_path, stderr_pattern=""):
    (tmp_path / "stop").touch()
    result = job.wait()
    assert result.exit_status == 0 and re.fullmatch(stderr_pattern, result.stderr), result


@pytest.mark.parametrize("rank", [0, 5])
@pytest.mark.parametrize(
    ("scenario", "reason", "exit_status"),
    [
        ("crash", "killed by signal 9", 137),
        ("exit", "exited with status 0 without MPI_Finalize", 1),
        ("early_exit", "exited with status 0 before MPI_Init", 1),
        ("early_stop", r"no heartbeat for \d+\.\d s", 1),
    ],
)
def test_survivors_name_the_failed_rank(runner, scenario, reason, exit_status, rank):
    options = ["--failure-timeout", 2] if scenario == "early_stop" else []
    result = runner.run_mpiexec(*THREE_NODES, *options, SUPERVISED, scenario, rank)
    pattern = f"rank {rank} failed: {reason} on {format_node(rank // 2)}"
    assert_survivor_errors(result.stdout, list_survivors(rank), pattern)
    assert result.exit_status == exit_status
    assert len(re.findall(pattern, result.stderr)) == 1


def test_early_exit_is_a_failure_on_a_node_without_other_ranks(runner):
    result = runner.run_mpiexec("--virtual-nodes", 3, SUPERVISED, "early_exit", 2)
    assert_survivor_errors(result.stdout, [0, 1], "rank 2 failed: exited with status 0 before MPI_Init")


@pytest.mark.parametrize(("rank", "options"), [(0, []), (3, ["--failure-timeout", 2])])
def test_paused_rank_is_named(runner, tmp_path, rank, options):
    job = start_running_job(runner, tmp_path, *options)
    os.kill(job.find_rank(rank).pid, signal.SIGSTOP)
    result = job.wait(timeout_s=30)
    pattern = rf"rank {rank} failed: no heartbeat for \d+\.\d s on {format_node(rank // 2)}"
    assert_survivor_errors(result.stdout, list_survivors(rank), pattern)
    assert result.exit_status != 0


def test_fatal_handler_prints_the_error_once(runner, tmp_path):
    job = start_running_job(runner, tmp_path, scenario="run_fatal")
    os.kill(job.find_rank(2).pid, signal.SIGKILL)
    result = job.wait()
    assert result.exit_status == 137
    assert result.stderr.count("rank 2 failed: killed by signal 9") == 1
    assert "ranks 0-1,3-5" in result.stderr


def test_survivors_are_killed_after_the_grace_period(runner, tmp_path):
    job = start_running_job(runner, tmp_path, "--grace-period", 2, scenario="linger")
    os.kill(job.find_rank(1).pid, signal.SIGKILL)
    result = job.wait()
    assert_survivor_errors(result.stdout, list_survivors(1), "rank 1 failed")
    assert result.exit_status == 137


def test_failure_restarts_the_job(runner):
    result = runner.run_mpiexec(*THREE_NODES, "--max-restarts", 1, SUPERVISED, "crash_once", 4)
    assert (result.exit_status, result.stdout.count("done")) == (0, 6)
    assert result.stderr.count("rank 4 failed: killed by signal 9") == 1
    assert result.stderr.count("restarting the job") == 1


def test_restarts_end_with_the_resume_command(runner, tmp_path):
    result = runner.run_mpiexec("-n", 2, "--checkpoint-dir", tmp_path, "--discard-checkpoints", SUPERVISED, "crash", 1)
    assert (result.exit_status, result.stdout.count("ready 1")) == (137, 4)
    assert f"--resume -n 2 --checkpoint-dir {tmp_path} {SUPERVISED} crash 1" in result.stderr


def test_abort_ends_the_job_without_a_restart(runner):
    result = runner.run_mpiexec(*THREE_NODES, "--max-restarts", 1, SUPERVISED, "abort", 3)
    assert (result.exit_status, result.stdout.count("ready 3")) == (42, 1)
    assert result.stderr == "mpiexec: rank 3: MPI_Abort was called with errorcode 42\n"


def test_pause_of_8_seconds_is_no_failure(runner, tmp_path):
    job = start_running_job(runner, tmp_path)
    pid = job.find_rank(3).pid
    os.kill(pid, signal.SIGSTOP)
    time.sleep(8)
    os.kill(pid, signal.SIGCONT)
    assert_job_completes(job, tmp_path)


def test_computing_rank_is_no_failure(runner, tmp_path):
    job = start_running_job(runner, tmp_path, "--failure-timeout", 2, scenario="compute")
    time.sleep(4)
    assert_job_completes(job, tmp_path)


@pytest.mark.large
def test_10_minutes_without_an_mpi_call_are_no_failure(runner, tmp_path):
    job = start_running_job(runner, tmp_path, scenario="compute")
    time.sleep(600)
    assert_job_completes(
        job, tmp_path, r"mpiexec: note: the job has waited \d+ s for rank 0 on node 0 .*, outside MPI; .*\n"
    )


def test_suspension_of_the_whole_job_is_no_failure(runner, tmp_path):
    job = start_running_job(runner, tmp_path, "--failure-timeout", 2)
    pids = [process.pid for process in job.list_processes()]
    for signal_number, delay_s in ((signal.SIGSTOP, 5), (signal.SIGCONT, 1)):
        for pid in pids:
            os.kill(pid, signal_number)
        time.sleep(delay_s)
    assert_job_completes(job, tmp_path)


def test_blocked_stdout_is_no_failure_and_hides_none(runner, tmp_path):
    script = f"yes & exec {SUPERVISED} run 0 {tmp_path / 'stop'} >&2"
    job = runner.start_mpiexec(*THREE_NODES, "--failure-timeout", 2, "sh", "-c", script, stdout=subprocess.PIPE)
    job.wait_for_output("ready", 6)
    time.sleep(4)
    assert "error" not in job.read_stderr()
    os.kill(job.find_rank(4).pid, signal.SIGKILL)
    job.wait_for_output("error on", 5)
    job.process.communicate()
    assert_survivor_errors(job.wait().stderr, list_survivors(4), "rank 4 failed: killed by signal 9")


def test_128_ranks_on_one_core_are_no_failure(runner, tmp_path):
    core = max(os.sched_getaffinity(0))
    arguments = ["-n", 128, "--virtual-nodes", 4, SUPERVISED, "run", 0, tmp_path / "stop"]
    job = runner.start_mpiexec(*arguments, preexec_fn=lambda: os.sched_setaffinity(0, {core}))
    job.wait_for_output("ready", 128, timeout_s=120)
    time.sleep(11)
    assert_job_completes(job, tmp_path)
