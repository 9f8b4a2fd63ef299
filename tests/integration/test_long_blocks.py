"""Gathers and scatters whose blocks travel in bundles between the root and the other nodes."""

import pytest

from support.paths import get_program_path


def run_mode(runner, rank_count, node_count, mode):
    return runner.run_mpiexec("-n", rank_count, "--virtual-nodes", node_count, get_program_path("long_blocks"), mode)


# With 36 ranks a node has more than one batch of bundles, and with 18 nodes not all take turns at once.
@pytest.mark.parametrize(("rank_count", "node_count"), [(108, 3), (34, 18)])
def test_blocks_arrive_in_every_layout(runner, rank_count, node_count):
    result = run_mode(runner, rank_count, node_count, "check")
    assert result.exit_status == 0 and "completed=check" in result.stdout, result.stderr


def test_a_wrong_count_in_a_bundle_is_an_error_of_its_receiver(runner):
    result = run_mode(runner, 6, 2, "mismatch")
    assert "completed=mismatch" in result.stdout and "expected" not in result.stderr, result.stderr
