"""Ranks under wrappers, real-time policies and suspension, and ranks or agents that cannot start."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.paths import get_program_path
from support.supervised import SUPERVISED, assert_survivor_errors
from support.waiting import wait_until

MAIN_THREAD_EXIT = get_program_path("main_thread_exit")
SCRIPT = "restore save=1 gate=1 save=2"


def test_a_rank_exits_with_its_last_thread_after_pthread_exit_in_main(runner, tmp_path):
    options = ["-n", 3, "--virtual-nodes", 3, "--checkpoint-dir", tmp_path]
    result = runner.run_mpiexec(*options, MAIN_THREAD_EXIT, "finalized", timeout_s=60)
    assert (result.exit_status, result.stdout) == (0, "worker done\n" * 3), result.stderr


def test_pthread_exit_before_finalize_is_a_failure(runner):
    result = runner.run_mpiexec("-n", 2, MAIN_THREAD_EXIT, "unfinalized", timeout_s=60)
    assert "rank 1 failed: exited with status 0 without MPI_Finalize" in result.stderr


@pytest.mark.parametrize(
    "pipeline", ["{} | cat", "yes | {} | cat | cat", "sleep 1000 & {}", "{} | bash -c 'tee >(wc)'"]
)
def test_a_stopped_program_in_a_pipeline_is_named(runner, pipeline):
    script = pipeline.format(f"{SUPERVISED} early_stop 1")
    result = runner.run_mpiexec("-n", 2, "--failure-timeout", 2, "sh", "-c", script)
    assert_survivor_errors(result.stdout, [0], "rank 1 failed: no heartbeat")


@pytest.mark.parametrize("command", ["sleep 4", "sleep 4 | cat"])
def test_a_stopped_helper_does_not_fail_a_sleeping_rank(runner, command):
    script = f"sleep 1000 & kill -STOP $!; {command}; kill -KILL $!"
    result = runner.run_mpiexec("-n", 1, "--failure-timeout", 2, "sh", "-c", script)
    assert result.exit_status == 0, result.stderr


def test_a_crash_under_a_lingering_wrapper_is_reported_without_the_failure_timeout(runner):
    script = f'{SUPERVISED} crash 1; [ "$LIBRA_RANK" = 0 ] || sleep 1000'
    result = runner.run_mpiexec("-n", 2, "--failure-timeout", 0, "sh", "-c", script, timeout_s=60)
    # The agent learns the signal only if it finds the process before the wrapper has reaped it.
    assert_survivor_errors(result.stdout, [0], "rank 1 failed: (ended without MPI_Finalize|killed by signal 9) on node")


def test_a_real_time_rank_cannot_starve_its_heartbeat(runner, tmp_path):
    """The rank sleeps, since one that computed would starve other tests."""
    if not shutil.which("chrt") or subprocess.run(["chrt", "-f", "2", "true"], capture_output=True).returncode != 0:
        pytest.skip("real-time priorities are unavailable")
    job = runner.start_mpiexec("-n", 1, "chrt", "-f", 1, SUPERVISED, "compute", 0, tmp_path / "stop")
    job.wait_for_output("ready")
    pid = job.find_rank(0).pid
    priorities = {
        int(path.name): os.sched_getparam(int(path.name)).sched_priority for path in Path(f"/proc/{pid}/task").iterdir()
    }
    assert (priorities.pop(pid), set(priorities.values())) == (1, {2})


def test_a_restart_waits_for_the_end_of_a_suspension(runner, tmp_path):
    options = ["-n", 2, "--max-restarts", 1, "--grace-period", 0]
    job = runner.start_mpiexec(*options, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    job.process.send_signal(signal.SIGTSTP)
    wait_until(lambda: {rank.state for rank in job.list_ranks().values()} == {"T"}, "the ranks to stop")
    os.kill(job.find_rank(1).pid, signal.SIGKILL)
    wait_until(lambda: not job.list_ranks(), "the first attempt to end")
    with pytest.raises(AssertionError, match="expired"):
        wait_until(job.list_ranks, "a rank to start", timeout_s=1)
    (tmp_path / "stop").touch()
    job.process.send_signal(signal.SIGCONT)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("done")) == (0, 2), result.stderr


def test_suspending_every_host_in_join_mode_is_no_failure(join_job, tmp_path):
    def list_states():
        return {process.state for job in join_job.jobs.values() for process in job.list_processes()}

    join_job.start_hosts(3, 0, SUPERVISED, "run", 0, tmp_path / "stop")
    join_job.wait_for_output("ready", 3)
    for job in join_job.jobs.values():
        job.process.send_signal(signal.SIGTSTP)
    wait_until(lambda: list_states() == {"T"}, "the launchers, the agents and the ranks to stop")
    time.sleep(11)  # past the default --failure-timeout
    (tmp_path / "stop").touch()
    for job in join_job.jobs.values():
        job.process.send_signal(signal.SIGCONT)
    assert [result.stderr for result in join_job.wait_for_success()] == [""] * 3


def test_a_program_that_is_gone_at_a_restart_ends_the_job_with_the_resume_command(checkpoint_client, runner, tmp_path):
    original, *arguments = checkpoint_client.create_program_arguments(SCRIPT)
    program = tmp_path / "program"
    program.symlink_to(original)
    job = runner.start_mpiexec("-n", 2, "--checkpoint-dir", tmp_path / "D", program, *arguments, cwd=tmp_path)
    job.wait_for_output("save 1 ok", 2)
    program.unlink()
    os.kill(job.find_rank(1).pid, signal.SIGKILL)
    result = job.wait()
    assert result.exit_status == 127 and "to resume, run: " in result.stderr, result.stderr


def test_the_job_continues_without_a_spare_that_lacks_the_program(checkpoint_client, join_job, tmp_path):
    original, *arguments = checkpoint_client.create_program_arguments(SCRIPT)
    join_job.node_count = 3
    for host in range(4):
        (tmp_path / f"program{host}").symlink_to(original)
        join_job.arguments = ["--spare-nodes", 1, "--restart-timeout", 1, tmp_path / f"program{host}", *arguments]
        join_job.start_host(host)
        wait_until(join_job.is_rendezvous_open, "host 0 to listen")
    join_job.wait_for_output("save 1 ok", 3)
    (tmp_path / "program3").unlink()
    join_job.kill_hosts(1)
    join_job.wait_for_output("restore 1 intact", 3)
    checkpoint_client.open_gate(1)
    join_job.wait_for_success([0, 2])
    assert "cannot start the program" in join_job.jobs[3].wait().stderr


def test_an_agent_that_exits_before_it_joins_ends_the_job_at_once(checkpoint_client, disk_faults):
    checkpoint_client.collect_results("restore save=1")
    disk_faults.hang_calls("open", "checkpoints/node-1/vote")
    job = checkpoint_client.start_script("restore", "--resume", "--join-timeout", 1000, "--storage-timeout", 2)
    result = job.wait(timeout_s=60)
    assert result.exit_status == 1 and "node 1" in result.stderr, result.stderr
