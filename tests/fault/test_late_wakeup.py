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


def test_replaced_nodes_do_not_outvote_the_last_attempt(runner, tmp_path):
    stop_path = tmp_path / "stop"
    options = ["-n", 2, "--virtual-nodes", 2, "--spare-nodes", 2, "--max-restarts", 2, "--failure-timeout", 3]
    job = runner.start_mpiexec(*options, "sh", "-c", f"{SUPERVISED} run 0 {stop_path} && exit 7")
    job.wait_for_output("ready", 2)
    agent_pids = [job.find_rank(rank).parent_pid for rank in range(2)]
    for restart_count, agent_pid in enumerate(agent_pids, 1):
        os.kill(agent_pid, signal.SIGSTOP)
        job.wait_for_output("ready", 2 * (restart_count + 1))
    stop_path.touch()
    job.wait_for_output("done", 2)
    for agent_pid in agent_pids:
        send_signal_if_alive(agent_pid, signal.SIGCONT)
    assert job.wait(timeout_s=30).exit_status == 7
