"""Faults between the start of the agents and the first attempt."""

import fcntl
import os
import resource
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from support.job import AGENT_PROCESS_NAME
from support.paths import is_sanitized_build
from support.waiting import wait_until


def wait_for_agents(job, count):
    def list_pids():
        pids = sorted(process.pid for process in job.list_processes() if process.name == AGENT_PROCESS_NAME)
        return pids if len(pids) == count else None

    return wait_until(list_pids, f"{count} agents")


def count_sockets(pid):
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += os.readlink(path).startswith("socket:")
    return count


def test_an_agent_that_is_killed_before_it_has_joined_ends_the_job(runner, tmp_path):
    """The lock delays node 0, so node 1 has a connection but has not joined. A later kill ends the job too."""
    (tmp_path / "node-0").mkdir()
    options = ["--virtual-nodes", 2, "--checkpoint-dir", tmp_path, "--max-restarts", 0, "--grace-period", 1]
    with open(tmp_path / "node-0" / "vote", "w") as vote_file:
        fcntl.flock(vote_file, fcntl.LOCK_SH)
        job = runner.start_mpiexec(*options, "--failure-timeout", 2, "--join-timeout", 1000, "sleep", 1000)
        pid = wait_for_agents(job, 2)[1]
        wait_until(lambda: count_sockets(pid) > 1, "the first connection of node 1")
        os.kill(pid, signal.SIGKILL)
    result = job.wait(60)
    assert result.exit_status != 0 and "failed" in result.stderr, result


@pytest.mark.skipif(is_sanitized_build(), reason="UBSan and LeakSanitizer open descriptors")
def test_an_agent_without_a_free_descriptor_is_named(join_job):
    """Node 1 never starts. Node 0 has completed its own start once it has refused a duplicate of itself."""
    join_job.node_count, join_job.arguments = 2, ["true"]
    join_job.start_host(0)
    wait_until(join_job.is_rendezvous_open, "host 0 to listen")
    join_job.start_host(0, disk=1)
    join_job.jobs[1].wait()
    job = join_job.jobs[0]
    pid = wait_for_agents(job, 1)[0]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3))
    wait_until(lambda: "--node-index 0" in job.read_stderr() and "ulimit -Hn" in job.read_stderr(), "the warning")
