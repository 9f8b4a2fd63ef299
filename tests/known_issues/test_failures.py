"""Open bugs of failure detection."""

import contextlib
import os
import signal

import pytest

from support.child_fencing import release_child_processes, replace_node_with_child_process
from support.freezer import check_frozen_rank_without_cgroup_files
from support.known_issues import mark_timing_dependent_bug, require_setup
from support.paths import get_program_path, is_sanitized_build
from support.processes import read_process_info
from support.supervised import SUPERVISED
from support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="in cgroup v1 only the cgroup files show a frozen sleep")
def test_a_rank_that_is_frozen_in_cgroup_v1_is_named_without_the_cgroup_files(runner):
    check_frozen_rank_without_cgroup_files(runner, 1)


@pytest.mark.skipif(is_sanitized_build(), reason="UBSan and LeakSanitizer open descriptors")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a direct link cannot return to the agent's path")
def test_a_rank_that_lowers_its_hard_descriptor_limit_survives_a_reset(runner):
    options = ["-n", 2, "--virtual-nodes", 2, "--network", "direct"]
    result = runner.run_mpiexec(*options, get_program_path("direct_links"), "lowered_descriptor_limit", "reset")
    if result.exit_status != 0 and "has no free file descriptor" not in result.stderr:
        pytest.fail(f"the job failed for another reason: {result.stderr}")
    assert result.exit_status == 0


@mark_timing_dependent_bug("the exit looks like the usual reaction to an interrupt")
def test_a_rank_that_ends_at_an_interrupt_is_an_error_on_other_nodes(runner, tmp_path):
    """The remainder of crash_after_interrupt_unreported_on_other_nodes"""
    script = f"""[ "$LIBRA_RANK" = 1 ] || trap '' TERM; exec {SUPERVISED} run 0 {tmp_path / "stop"}"""
    job = runner.start_mpiexec("--virtual-nodes", 2, "--grace-period", 3, "sh", "-c", script)
    job.wait_for_output("ready", 2)
    os.kill(job.process.pid, signal.SIGTERM)
    assert "error on 0" in job.wait().stdout


@mark_timing_dependent_bug("a process without the library has no lease timer")
def test_a_child_process_that_is_resumed_first_is_fenced(runner, tmp_path):
    """The launcher, the agent and the rank stay paused, and the wrapper's child is resumed."""
    with require_setup():
        job, child_pid = replace_node_with_child_process(runner, tmp_path)
        os.kill(job.process.pid, signal.SIGSTOP)
        wait_until(lambda: read_process_info(job.process.pid).state == "T", "the launcher to stop")
        os.kill(child_pid, signal.SIGCONT)
        release_child_processes(tmp_path)
    with contextlib.suppress(AssertionError):
        wait_until((tmp_path / "output-0").exists, "the output of the first attempt", 5)
    assert not (tmp_path / "output-0").exists()
