"""A rank 0 that waits for input that will never come."""

import os
import signal
import socket
import struct

import pytest

from support.paths import get_program_path
from support.processes import read_process_info
from support.waiting import wait_until


@pytest.mark.parametrize("method", ["poll", "epoll", "select", "thread"])
def test_wait_for_unavailable_input_ends_the_job(runner, method):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stdin:
        with server.accept()[0] as writer:
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        result = runner.run_mpiexec(get_program_path("wait_for_input"), method, stdin=stdin)
    assert result.exit_status == 1 and "rank 0 reads stdin" in result.stderr


def test_a_poll_that_continues_after_a_pause_ends_the_job(runner):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stdin:
        with server.accept()[0] as writer:
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            job = runner.start_mpiexec(get_program_path("wait_for_input"), "poll", stdin=stdin)
            pid = job.find_rank(0).pid
            wait_until(lambda: read_process_info(pid).state == "S", "the rank to block")
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: read_process_info(pid).state == "T", "the rank to stop")
            os.kill(pid, signal.SIGCONT)
        result = job.wait()
    assert result.exit_status == 1 and "rank 0 reads stdin" in result.stderr
