"""SIGTERM to the agent of one host, between the end of an attempt and the vote on the next one."""

import signal

import pytest

from support.image_job import needs_images
from support.job import AGENT_PROCESS_NAME
from support.known_issues import require_setup
from support.moving_job import MovingJob
from support.processes import send_signal_if_alive

DRAINED_STATUS = 75
TERMINATED_STATUS = 128 + signal.SIGTERM


@needs_images
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only a running attempt can drain a host")
def test_a_sigterm_before_the_vote_on_a_restart_drains_the_host(runner, tmp_path, rendezvous, key_file, agent_events):
    job = MovingJob(runner, tmp_path, rendezvous, key_file, events=agent_events)
    with require_setup():
        job.start_model(4, 2)
        for process in job.jobs[3].list_processes():
            send_signal_if_alive(process.pid, signal.SIGSTOP)
        # The vote on the restart waits for the paused host, for longer than an agent takes to classify a signal.
        job.kill_rank_on(2)
        (agent,) = [process for process in job.jobs[2].list_processes() if process.name == AGENT_PROCESS_NAME]
        send_signal_if_alive(agent.pid, signal.SIGTERM)
        exit_status = job.jobs[2].process.wait(60)
        assert exit_status in (DRAINED_STATUS, TERMINATED_STATUS)
    assert exit_status == DRAINED_STATUS
