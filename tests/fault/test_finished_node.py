"""The loss of a node whose ranks have returned 0 leaves status 0 only if nothing is lost with it."""

import os
import signal
import time
from pathlib import Path

from support.paths import get_program_path, get_tool_path
from support.waiting import wait_until

PROGRAM = get_program_path("finished_node")
SEGMENT_HEADER_SIZE = 4096  # an upper bound


def has_published_failure(agent_pid):
    """mpiexec prints a failure only at its exit, and no call returns one after MPI_Finalize."""
    for path in Path(f"/proc/{agent_pid}/fd").iterdir():
        if os.readlink(path).startswith("/memfd:libra-node"):
            with path.open("rb") as segment:
                return b"rank 1 failed" in segment.read(SEGMENT_HEADER_SIZE)
    return False


def kill_finished_node(job, directory):
    path = directory / "pids"
    wait_until(
        lambda: (directory / "finalized").exists() and path.exists() and path.read_text(), "the ranks to finalize"
    )
    rank_pid, agent_pid = map(int, path.read_text().split())
    wait_until(lambda: not Path(f"/proc/{rank_pid}").exists(), "rank 1 to be reaped")
    time.sleep(0.5)  # Without the node's result the job fails anyway.
    os.kill(agent_pid, signal.SIGKILL)
    first_agent_pid = job.find_rank(0).parent_pid
    wait_until(lambda: has_published_failure(first_agent_pid), "node 0 to learn of the failure")
    (directory / "release").touch()


def test_output_that_is_lost_with_a_finished_node_fails_the_job(runner, tmp_path):
    script = 'set -o pipefail; "$@" | { until [ -e release ]; do sleep 0.05; done; wc -l; }'
    command = [get_tool_path("mpiexec"), "--virtual-nodes", 2, PROGRAM, 30000]
    job = runner.start_command("bash", "-c", script, "bash", *command, cwd=tmp_path)
    kill_finished_node(job, tmp_path)
    result = job.wait()
    assert int(result.stdout) < 30000
    assert result.exit_status == 1 and "node 1" in result.stderr, result


def test_the_loss_of_a_finished_node_fails_a_job_with_an_archive_and_no_restart(runner, tmp_path):
    options = ["--virtual-nodes", 2, "--checkpoint-dir", "scratch", "--archive-dir", "archive", "--max-restarts", 0]
    job = runner.start_mpiexec(*options, PROGRAM, 0, cwd=tmp_path)
    kill_finished_node(job, tmp_path)
    result = job.wait()
    assert result.exit_status == 1 and "node 1" in result.stderr, result
