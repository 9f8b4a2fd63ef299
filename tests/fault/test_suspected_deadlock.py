"""P5: a cycle without a verdict gets one warning, unless its ranks compute or complete operations."""

import re

import pytest

from support.paths import get_program_path


def list_warned_scenarios(runner, duration_s, scenarios):
    """Runs each scenario on its own pair of ranks."""
    placement = ("-n", 2 * len(scenarios), "--virtual-nodes", min(3, 2 * len(scenarios)))
    result = runner.run_mpiexec(*placement, get_program_path("waiting_pairs"), duration_s, *scenarios)
    assert result.exit_status == 0, result.stderr
    first_ranks = re.findall(r"warning: suspected deadlock: rank (\d+)", result.stderr)
    return [scenarios[rank // 2] for rank in sorted(map(int, first_ranks))]


@pytest.mark.parametrize(
    "scenarios",
    [
        ["test:100000:0", "test:50:0", "test:1000:50000", "test:3000000:0"],
        ["probe:200:0", "test_bursts:100000:0", "test_threads:1000:10000"],
        ["completions:0:1000", "listener:100000:0", "listener_beside_tests:5000:20000", "source:0:0"],
    ],
    ids=["duty_cycles", "other_loops", "other_progress"],
)
def test_ranks_that_compute_or_complete_operations_get_no_warning(runner, scenarios):
    assert list_warned_scenarios(runner, 25, scenarios) == []


@pytest.mark.parametrize(
    "scenarios",
    [
        ["test:0:0", "test:0:1", "test:0:100000", "test:0:4000000"],
        ["probe:0:0", "probe:0:1000", "blocked_thread:0:1000", "listener:0:100000"],
        ["test_threads:0:0", "listener_beside_tests:0:0", "listener_beside_tests:0:1000"],
        ["probe:0:1000"],
    ],
    ids=["tests", "probes_and_blocked_threads", "testing_threads", "probes_from_the_start"],
)
def test_stalled_cycle_gets_one_warning_within_30_s(runner, scenarios):
    assert list_warned_scenarios(runner, 30, scenarios) == scenarios
