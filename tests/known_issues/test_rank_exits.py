"""Open bugs of what an agent learns from ranks that end."""

import os
import signal
import sys

import pytest

from support.known_issues import mark_timing_dependent_bug
from support.paths import get_tool_path, is_sanitized_build
from support.supervised import SUPERVISED

LARGE_RANK_SCRIPT = """
import os, signal
if os.environ["LIBRA_RESTART_COUNT"] == "0":
    data = b"x" * (300_000_000 * int(os.environ["LIBRA_RANK"]))
    print("ready", flush=True)
    signal.pause()
"""


@mark_timing_dependent_bug("a later exit looks like the reaction to the first one")
def test_simultaneous_exits_without_finalize_are_all_named(runner):
    stderr = runner.run_mpiexec("-n", 2, "sh", "-c", f"exec {SUPERVISED} exit $LIBRA_RANK").stderr
    assert "ranks 0-1 failed" in stderr or ("rank 0 failed" in stderr and "rank 1 failed" in stderr)


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer's own memory counts towards the size of a rank")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node reports the size of its ranks only at their end")
def test_a_lost_rank_that_exceeds_the_memory_of_the_survivors_is_not_placed(runner, tmp_path):
    (tmp_path / "meminfo").write_text("MemTotal: 200000 kB\nMemAvailable: 200000 kB\n")
    prefix = ["unshare", "-Urm", "sh", "-c", f'mount --bind {tmp_path}/meminfo /proc/meminfo && exec "$@"', "sh"]
    if runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    options = ["--virtual-nodes", 2, "--max-restarts", 1, "--grace-period", 1]
    job = runner.start_command(*prefix, get_tool_path("mpiexec"), *options, sys.executable, "-c", LARGE_RANK_SCRIPT)
    job.wait_for_output("ready", 2)
    os.kill(job.find_rank(1).parent_pid, signal.SIGKILL)
    assert "lack the memory" in job.wait().stderr
