"""Failures that coincide with another failure or an interrupt."""

import os
import signal
from dataclasses import replace

import pytest

from support.supervised import SUPERVISED, assert_survivor_errors

SCRIPT = "restore save=1 gate=1 save=2"


@pytest.mark.parametrize("target", ["pid", "parent_pid"], ids=["ranks", "agents"])
def test_two_crashes_on_different_nodes_are_both_named(runner, tmp_path, target):
    """The ranks linger after their error, so it does not matter whether the second is killed before it gets one."""
    job = runner.start_mpiexec("--virtual-nodes", 5, "--grace-period", 1000, SUPERVISED, "linger", 0, tmp_path / "stop")
    job.wait_for_output("ready", 5)
    ranks = job.list_ranks()
    os.kill(getattr(ranks[1], target), signal.SIGKILL)
    job.wait_for_output("error on", 4)
    os.kill(getattr(ranks[3], target), signal.SIGKILL)
    for rank in (0, 2, 4):
        os.kill(ranks[rank].pid, signal.SIGTERM)
    stderr = job.wait().stderr
    assert "rank 1 failed: " in stderr and "rank 3 failed before the job had stopped" in stderr, stderr


def test_a_crash_after_an_interrupt_is_an_error_on_all_nodes(runner, tmp_path):
    script = f"trap '' TERM; exec {SUPERVISED} run 0 {tmp_path / 'stop'}"
    # The subshell tells when the signal has arrived.
    script = f"(trap 'echo interrupted; exit' TERM; echo armed; while :; do sleep 0.1; done) & {script}"
    job = runner.start_mpiexec("--virtual-nodes", 3, "--grace-period", 1000, "sh", "-c", script)
    job.wait_for_output("ready", 3)
    job.wait_for_output("armed", 3)
    job.process.terminate()
    job.wait_for_output("interrupted", 3)
    os.kill(job.find_rank(2).pid, signal.SIGKILL)
    result = job.wait(timeout_s=60)
    assert_survivor_errors(result.stdout, [0, 1], "rank 2 failed")
    assert result.exit_status == 128 + signal.SIGTERM and "rank 2 failed" in result.stderr


def test_a_stalled_disk_fails_its_node_although_another_node_is_lost(checkpoint_client, disk_faults):
    client = replace(checkpoint_client, rank_count=3)
    job = client.start_script(SCRIPT, "--storage-timeout", 4, "--restart-timeout", 1, "--grace-period", 1)
    job.wait_for_output("save 1 ok", 3)
    disk_faults.hang_calls("fsync", "checkpoints/node-1/*")
    os.kill(job.find_rank(2).parent_pid, signal.SIGKILL)
    job.wait_for_output("the disk of node 1", timeout_s=90)


def test_a_rerun_with_a_failed_disk_does_not_use_up_the_restarts(checkpoint_client, join_job, disk_faults):
    join_job.start_hosts(3, 0, "--restart-timeout", 1, *checkpoint_client.create_program_arguments(SCRIPT))
    join_job.wait_for_output("save 1 ok", 3)
    join_job.kill_hosts(2)
    disk_faults.fail_calls("fsync", "disk2/*")
    join_job.start_host(2)
    assert "cannot join the running job, since its disk returns errors" in join_job.jobs[2].wait().stderr
    join_job.wait_for_output("restore 1 intact", 3)
    checkpoint_client.open_gate(1)
    join_job.wait_for_success([0, 1])
