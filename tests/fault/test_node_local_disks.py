"""A restart on hosts that share no file system."""

import os
import shutil
import signal
import time

import pytest

from support.join_mode import create_join_options
from support.waiting import wait_until


@pytest.mark.parametrize("has_empty_host", [False, True])
def test_spares_do_not_replace_both_holders_of_a_shard(has_empty_host, checkpoint_client, runner, join_job):
    """With the default redundancy the two spares would suffice."""

    def start_host(host):
        return runner.start_mpiexec(
            *create_join_options(4, host, join_job.rendezvous, join_job.key_file),
            *("-ppn", 1, "--spare-nodes", 2, "--grace-period", 1, "--checkpoint-redundancy", 1),
            *("--checkpoint-dir", checkpoint_client.directory / f"host-{host}"),
            *checkpoint_client.create_program_arguments("restore save=1 sleep"),
        )

    jobs = [start_host(0)]
    wait_until(join_job.is_rendezvous_open, "host 0 to listen")
    jobs += [start_host(host) for host in range(1, 6)]
    for job in jobs[:4]:
        job.wait_for_output("save 1 ok")
    for agent_pid in [jobs[host].find_rank(host).parent_pid for host in (1, 2)]:
        os.kill(agent_pid, signal.SIGKILL)
    if has_empty_host:
        jobs[1].wait()
        shutil.rmtree(checkpoint_client.directory / "host-1")
        jobs.append(start_host(1))
    time.sleep(5)  # Longer than a restart with both spares would take.
    jobs.append(start_host(2))
    wait_until(lambda: sum("restore 1 intact" in job.read_stdout() for job in jobs) == 4, "a restore on all nodes")
