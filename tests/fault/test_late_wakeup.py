"""A replaced agent wakes between the job's end and the launcher's next check for silent agents."""

import os
import signal

from support.processes import send_signal_if_alive
from support.supervised import SUPERVISED


def run_job_with_late_wakeup(runner, stop_path, *command):
    """Returns the exit status."""
    job = runner.start_mpiexec("-n", 6, "--virtual-nodes", 3, "--spare-nodes", 1, "--max-restarts", 1, *command)
    job.wait_for_output("ready", 6)
    agent_pid = job.find_rank(4).parent_pid
    os.kill(agent_pid, signal.SIGSTOP)
    job.wait_for_output("ready", 12)
    stop_path.touch()
    job.wait_for_output("done", 6)
    send_signal_if_alive(agent_pid, signal.SIGCONT)
    return job.wait(timeout_s=30).exit_status


def test_replaced_node_that_wakes_as_the_job_ends_does_not_delay_the_exit(runner, tmp_path):
    stop_path = tmp_path / "stop"
    assert run_job_with_late_wakeup(runner, stop_path, SUPERVISED, "run", 0, stop_path) == 0


def test_replaced_node_that_wakes_as_the_job_fails_changes_neither_exit_time_nor_status(runner, tmp_path):
    stop_path = tmp_path / "stop"
    assert run_job_with_late_wakeup(runner, stop_path, "sh", "-c", f"{SUPERVISED} run 0 {stop_path} && exit 7") == 7
