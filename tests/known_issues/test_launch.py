"""Open bugs of the launcher."""

import os
import signal
import socket
import struct
import sys

import pytest


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a wait for stdin alone without a timeout is noticed"
)
def test_a_repeated_poll_of_unavailable_input_ends_the_job(runner):
    """What remains of known_k26_poll_on_stdin_hangs_after_launcher_loss, whose script passes."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stdin:
        with server.accept()[0] as writer:
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        script = "import select\nwhile not select.select([0], [], [], 0.1)[0]: pass"
        job = runner.start_mpiexec(sys.executable, "-c", script, stdin=stdin)
        assert "rank 0 reads stdin" in job.wait(timeout_s=5).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only Slurm's own signals are not forwarded again")
def test_a_signal_to_every_process_reaches_a_rank_once(runner):
    script = "trap 'echo signalled' TERM; echo ready; while :; do sleep 0.02; done"
    job = runner.start_mpiexec("--grace-period", 3, "sh", "-c", script)
    job.wait_for_output("ready")
    rank = job.find_rank(0)
    os.kill(rank.pid, signal.SIGTERM)
    job.wait_for_output("signalled")  # Two pending signals would merge.
    os.kill(rank.parent_pid, signal.SIGTERM)
    job.process.terminate()
    assert job.wait().stdout.count("signalled") == 1
