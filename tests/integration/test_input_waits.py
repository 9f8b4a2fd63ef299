"""A rank 0 that waits for input that will never come."""

import socket
import struct

import pytest

from support.paths import get_program_path


@pytest.mark.parametrize("method", ["poll", "epoll", "select", "thread"])
def test_wait_for_unavailable_input_ends_the_job(runner, method):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stdin:
        with server.accept()[0] as writer:
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        result = runner.run_mpiexec(get_program_path("wait_for_input"), method, stdin=stdin)
    assert result.exit_status == 1 and "rank 0 reads stdin" in result.stderr
