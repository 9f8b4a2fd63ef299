"""Reads the output of tests/programs/supervised.c."""

import re
import socket
from collections.abc import Iterable

from support.job import JobResult
from support.paths import get_program_path

SUPERVISED = get_program_path("supervised")
# Outlives SIGTERM, and returns the status of its program.
TRAPPING_WRAPPER = ("sh", "-c", 'trap : TERM; "$@"; exit $?', "sh")
HOST_NAME = socket.gethostname()


def assert_identities(result: JobResult, local_counts: list[int]) -> None:
    """Checks the `identity` scenario of a single program with `local_counts` ranks on each node."""
    size = sum(local_counts)
    counts = [count for count in local_counts for _ in range(count)]
    expected = [
        f"rank={rank} size={size} program=0 sum={sum(range(size))} local={counts[rank]}" for rank in range(size)
    ]
    assert (result.exit_status, sorted(result.stdout.splitlines())) == (0, sorted(expected)), result.stderr


def assert_survivor_errors(stdout: str, survivors: Iterable[int], pattern: str) -> None:
    """Checks that exactly `survivors` got MPI_ERR_PROC_ABORTED, with a text that starts with `pattern`."""
    errors = {int(rank): text for rank, text in re.findall(r"^error on (\d+): (.*)$", stdout, re.MULTILINE)}
    assert sorted(errors) == sorted(survivors), stdout
    for text in errors.values():
        assert re.match(f"aborted: {pattern}", text), text


def format_node(node_index: int) -> str:
    """Returns a regular expression."""
    return re.escape(f"node {node_index} ({HOST_NAME})")
