"""Both nodes of a job die without TCP resets and rejoin, while its two spares keep running (P6)."""

import shutil
import signal
import time

import pytest

from support.halo_cluster import RANKS_PER_NODE, HaloCluster
from support.namespaces import find_namespace_error
from support.waiting import wait_until

NAMESPACE_ERROR = find_namespace_error()
pytestmark = [
    pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR)),
    pytest.mark.parametrize("rendezvous_host", [0, 2], ids=["rendezvous_on_node", "rendezvous_on_spare"]),
]

NODES = (0, 1)


def start_cluster(runner, directory, rendezvous_host, *options):
    options = ("--failure-timeout", 3, "--grace-period", 1, *options)
    return HaloCluster(runner, directory, len(NODES), 2, *options, rendezvous_host=rendezvous_host)


def let_spares_learn_a_later_save(cluster, agent_events):
    for _ in range(2):
        cluster.wait_for_save()
    agent_events.wait_for_checkpoint(len(cluster.jobs), cluster.get_saved_step())


@pytest.mark.parametrize(
    ("disks", "options"),
    [("empty", ()), pytest.param("empty", ("--resume-or-start",), marks=pytest.mark.large), ("old", ("--resume",))],
    ids=lambda value: "".join(value),
)
def test_hosts_without_the_last_checkpoint_start_no_rank(
    runner, tmp_path, agent_events, rendezvous_host, disks, options
):
    cluster = start_cluster(runner, tmp_path, rendezvous_host, "--restart-timeout", 8, "--join-timeout", 12)
    for host in NODES:
        cluster.signal_host(host, signal.SIGSTOP)
    for host in NODES:
        shutil.copytree(cluster.get_disk_path(host), tmp_path / f"old{host}")
    for host in NODES:
        cluster.signal_host(host, signal.SIGCONT)
    let_spares_learn_a_later_save(cluster, agent_events)
    cluster.cut_power(*NODES)
    start_count = len(cluster.list_steps("started"))
    cluster.network.heal()
    cluster.options += options
    for host in NODES:
        cluster.erase_disk(host)
        if disks == "old":
            (tmp_path / f"old{host}").rename(cluster.get_disk_path(host))
        cluster.start_host(host)

    def have_all_hosts_exited():
        assert len(cluster.list_steps("started")) == start_count, cluster.list_steps("started")
        return all(job.process.poll() is not None for job in cluster.jobs.values())

    wait_until(have_all_hosts_exited, "the job to give up")
    assert all(job.wait().exit_status != 0 for job in cluster.jobs.values())


@pytest.mark.parametrize("empty_hosts", [[], [0], pytest.param([1], marks=pytest.mark.large)], ids=str)
def test_the_job_continues_from_an_intact_disk(runner, tmp_path, agent_events, rendezvous_host, empty_hosts):
    """An empty host returns first."""
    cluster = start_cluster(runner, tmp_path, rendezvous_host)
    let_spares_learn_a_later_save(cluster, agent_events)
    saved_step = cluster.get_saved_step()
    cluster.cut_power(*NODES)
    cluster.network.heal()
    for host in empty_hosts:
        cluster.erase_disk(host)
        cluster.start_host(host)
        time.sleep(5)  # Longer than a restart with this host would take.
    for host in set(NODES) - set(empty_hosts):
        cluster.start_host(host)
    cluster.wait_for_restart(saved_step)
    cluster.finish(list(cluster.jobs))
    assert cluster.list_steps("started").count(0) == len(NODES) * RANKS_PER_NODE
