"""A save waits for idle cores, but only until its deadline."""

import os
import shutil

from support.paths import get_program_path, get_tool_path

# The deadline of this state is 3 s, and a node without idle time gives up after a third of that.
BYTE_COUNT = 16 * 2**20 + 39_000_000
MIN_PAUSE_S = 1
# Three quarters of the time since the start limit the deadline too.
DELAY_S = 4


def measure_pauses_s(runner, tmp_path, *delays_s):
    directory = tmp_path / "checkpoints"
    first, second = (
        ("-n", 1, get_program_path("busy_save"), directory / f"node-{index}", BYTE_COUNT, delay_s)
        for index, delay_s in enumerate(delays_s)
    )
    result = runner.run_command(
        *("taskset", "-c", max(os.sched_getaffinity(0)), get_tool_path("mpiexec")),
        *("--virtual-nodes", 2, "--checkpoint-dir", directory, *first, ":", *second),
        cwd=tmp_path,
    )
    assert (result.exit_status, result.stderr) == (0, "")
    stored_times_s = [float(line) for line in result.stdout.split()]
    assert len(stored_times_s) == 2
    return stored_times_s


def test_save_stays_off_a_busy_core_and_is_still_confirmed(runner, tmp_path):
    assert min(measure_pauses_s(runner, tmp_path, DELAY_S, DELAY_S)) >= 0.9 * MIN_PAUSE_S


def test_node_that_has_had_idle_time_waits_for_more_until_the_deadline(runner, tmp_path):
    assert max(measure_pauses_s(runner, tmp_path, 10, 0)) >= 0.9 * 3 * MIN_PAUSE_S


def test_busiest_node_holds_no_fragment_and_two_disks_can_be_lost(runner, tmp_path):
    """A node with more cores than ranks is never busy."""
    directory = tmp_path / "checkpoints"
    launcher = ("taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:10])), get_tool_path("mpiexec"))
    options = ("-n", 10, "--virtual-nodes", 10, "--checkpoint-dir", directory)
    result = runner.run_command(*launcher, *options, get_program_path("busy_holder"), directory, 17 * 2**20)
    assert (result.exit_status, result.stderr) == (0, "")
    assert [len(list(directory.glob(f"node-{index}/*/*/fragment-*"))) for index in range(10)] == [0] + [9] * 9
    for index in (0, 4):
        shutil.rmtree(directory / f"node-{index}")
    listing = runner.run_command(get_tool_path("libra"), "checkpoints", directory, "--extract", tmp_path / "shards")
    assert listing.exit_status == 0
    for rank in (0, 4):
        assert (tmp_path / f"shards/rank-{rank}/regions/state").read_bytes() == b"\1" * (17 * 2**20)


def test_negative_pacing_time_is_refused(runner):
    result = runner.run_mpiexec("-n", 1, "--checkpoint-pacing=-1", "true")
    assert result.exit_status != 0
    assert "--checkpoint-pacing=-1 is not a number of seconds" in result.stderr
