"""The memory that agents allocate ahead of a restart."""

import contextlib
import os
import re
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from support.job import AGENT_PROCESS_NAME
from support.paths import is_sanitized_build
from support.waiting import wait_until

BYTE_COUNT = 20_000_000


def list_staging_sizes(agent_pid):
    sizes = []
    for path in Path(f"/proc/{agent_pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "libra-checkpoint" in str(path.readlink()):
                sizes.append(path.stat().st_blocks * 512)
    return sizes


def read_reserve_size(agent_pid):
    """Returns the resident bytes of the mappings that have the reserve's flags: huge pages, and no core dump."""
    mappings = re.findall(
        r"^Rss: +(\d+) kB.*?^VmFlags: (.*?)$", Path(f"/proc/{agent_pid}/smaps").read_text(), re.M | re.S
    )
    return sum(1024 * int(size) for size, flags in mappings if {"hg", "dd"} <= set(flags.split()))


def read_private_byte_count(pid):
    return 1024 * int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.skipif(not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the reserve has no hg flag")
def test_a_spare_holds_the_memory_of_its_ranks_until_they_start(checkpoint_client):
    client = replace(checkpoint_client, rank_count=6, byte_count=BYTE_COUNT)
    job = client.start_script("restore save=1 save=2 sleep", "--spare-nodes", 1, "--grace-period", 1)
    job.wait_for_output("save 2 ok", client.rank_count)
    agent_pids = {process.pid for process in job.list_processes() if process.name == AGENT_PROCESS_NAME}
    (spare_pid,) = agent_pids - {process.parent_pid for process in job.list_ranks().values()}
    wait_until(
        lambda: [size >= BYTE_COUNT for size in list_staging_sizes(spare_pid)] == [True, True],
        "the staging files of two ranks",
    )
    wait_until(lambda: read_reserve_size(spare_pid) >= 2 * BYTE_COUNT, "the reserve for two ranks")

    os.kill(job.find_rank(2).parent_pid, signal.SIGKILL)
    job.wait_for_output("restore 2 intact", client.rank_count)
    job.wait_for_output("save 2 ok", 2 * client.rank_count)
    ranks = job.list_ranks()
    assert ranks[2].parent_pid == spare_pid
    wait_until(
        lambda: all(read_reserve_size(rank.parent_pid) == 0 for rank in ranks.values()), "the reserves to be freed", 10
    )
    if not is_sanitized_build():  # A sanitizer's own memory reaches this bound.
        assert all(read_private_byte_count(rank.parent_pid) < 2 * BYTE_COUNT for rank in ranks.values())

    # This checkpoint has passed through the staging files that the spare allocated.
    os.kill(ranks[0].pid, signal.SIGKILL)
    job.wait_for_output("restore 2 intact", 2 * client.rank_count)
