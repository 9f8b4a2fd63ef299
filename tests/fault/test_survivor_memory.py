"""The size of a rank that decides whether the survivors can take a lost node's ranks."""

import os
import signal
import sys
from dataclasses import replace

import pytest

from support.image_job import needs_images
from support.paths import get_tool_path, is_sanitized_build
from support.waiting import wait_until

RANK_COUNT = 32
STATE_SIZE = 8_000_000
# A rank needs under half of this. The state of one node, for which a spare reserves memory, exceeds it.
AVAILABLE_KIB_PER_RANK = 80_000
LARGE_RANK_SCRIPT = """
import os, signal
if os.environ["LIBRA_RESTART_COUNT"] == "0":
    data = b"x" * (300_000_000 * int(os.environ["LIBRA_RANK"]))
    print("ready", flush=True)
    signal.pause()
"""

pytestmark = pytest.mark.skipif(
    is_sanitized_build(), reason="a sanitizer's own memory counts towards the size of a rank"
)


def create_memory_prefix(runner, tmp_path, available_kib):
    (tmp_path / "meminfo").write_text(f"MemTotal: {available_kib} kB\nMemAvailable: {available_kib} kB\n")
    prefix = ["unshare", "-Urm", "sh", "-c", f'mount --bind {tmp_path}/meminfo /proc/meminfo && exec "$@"', "sh"]
    if runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    return prefix


def test_a_former_spare_takes_the_ranks_of_a_second_lost_node(checkpoint_client, runner, tmp_path):
    client = replace(checkpoint_client, rank_count=RANK_COUNT, node_count=2, byte_count=STATE_SIZE)
    available_kib = RANK_COUNT * AVAILABLE_KIB_PER_RANK
    prefix = create_memory_prefix(runner, tmp_path, available_kib)
    command = client.create_command("restore save=1 gate=1 save=2", "--spare-nodes", 1)
    job = runner.start_command(*prefix, *command, cwd=tmp_path)
    for attempt_count, rank in enumerate([RANK_COUNT - 1, 0], start=1):
        job.wait_for_output("save 1 ok", attempt_count * RANK_COUNT)
        os.kill(job.find_rank(rank).parent_pid, signal.SIGKILL)
    job.wait_for_output("restore 1 intact", 2 * RANK_COUNT)
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("save 2 ok")) == (0, RANK_COUNT), result.stderr


@needs_images
def test_the_image_of_a_rank_does_not_count_towards_its_size(image_job, runner, tmp_path):
    """One host has the memory for eight ranks of 42 MB, but not for their images too."""
    launcher = [*create_memory_prefix(runner, tmp_path, 400_000), get_tool_path("mpiexec")]
    job = image_job.start("--restart-timeout", 0, features=["large"], ranks=8, nodes=2, interval_s=1, launcher=launcher)
    image_job.wait_for_images(1)
    image_job.kill_rank(0)
    image_job.wait_for_restore()
    os.kill(job.find_rank(7).parent_pid, signal.SIGKILL)
    image_job.wait_for_restore(2)
    image_job.finish()


def test_a_lost_rank_that_exceeds_the_memory_of_the_survivors_is_not_placed(runner, agent_events, tmp_path):
    prefix = create_memory_prefix(runner, tmp_path, 200_000)
    options = ["--virtual-nodes", 2, "--max-restarts", 1, "--grace-period", 1]
    job = runner.start_command(*prefix, get_tool_path("mpiexec"), *options, sys.executable, "-c", LARGE_RANK_SCRIPT)
    job.wait_for_output("ready", 2)
    wait_until(
        lambda: any(int(size) >= 300_000_000 for _, size in agent_events.list_events("rank_size")),
        "the report of the large rank",
    )
    os.kill(job.find_rank(1).parent_pid, signal.SIGKILL)
    assert "lack the memory" in job.wait().stderr
