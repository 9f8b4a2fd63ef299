"""A restart prepares itself while the lost node is only suspected, and while its lease runs out."""

import os
import shutil
import signal

import pytest

from support.image_job import needs_images
from support.paths import get_program_path
from support.waiting import wait_until

NODE_COUNT = 4
LOST_HOST = 2


@pytest.fixture
def phase_log(tmp_path, monkeypatch):
    path = tmp_path / "phases"
    path.touch()
    monkeypatch.setenv("LIBRA_PHASE_LOG", str(path))
    return path


def list_phases(path):
    return [line.split()[2] for line in path.read_text().split("\n")[:-1]]


def start_model(join_job, agent_events, spare_count, features):
    program = (get_program_path("partly_constant_model"), join_job.directory, 4, 50, *features)
    join_job.start_hosts(NODE_COUNT, spare_count, "-ppn", 2, "--checkpoint-interval", 0.2, *program)
    join_job.wait_for_output("step 2\n")
    agent_events.wait_for_checkpoint(NODE_COUNT + spare_count, 3)


def finish_model(join_job, hosts):
    (join_job.directory / "finish").touch()
    join_job.wait_for_success(hosts)
    assert not list(join_job.directory.glob("disk*/*/early-shards"))


@pytest.mark.parametrize(("features", "spare_count"), [pytest.param((), 1, marks=needs_images), (["saves"], 0)])
def test_the_successors_fetch_the_shards_before_the_verdict(join_job, agent_events, phase_log, features, spare_count):
    start_model(join_job, agent_events, spare_count, features)
    join_job.signal_host(LOST_HOST, signal.SIGSTOP)
    join_job.wait_for_output("restarting the job")
    join_job.wait_for_output("resuming from")
    join_job.kill_hosts(LOST_HOST)
    shutil.rmtree(join_job.get_disk_path(LOST_HOST))
    finish_model(join_job, set(join_job.jobs) - {LOST_HOST})
    phases = list_phases(phase_log)
    assert {"verified_early", "fetched_early"} <= set(phases)
    assert join_job.read_stdout().count("started at step 0") == 1


@needs_images
def test_ranks_are_restored_only_once_the_lease_of_every_node_has_started(image_job, phase_log):
    image_job.start("--spare-nodes", 1, "--failure-timeout", 4, features=["files"])
    image_job.events.wait_for_connections(3, 1)
    image_job.wait_for_images(2)
    rank = image_job.job.find_rank(2)
    os.kill(rank.parent_pid, signal.SIGSTOP)
    image_job.wait_for_restore()
    os.kill(rank.parent_pid, signal.SIGCONT)
    image_job.finish()
    phases = list_phases(phase_log)
    assert phases[: phases.index("restored")].count("lease_started") == 2 * 3


@needs_images
def test_the_loss_of_a_node_ends_ranks_with_an_image_before_the_grace_period(image_job):
    image_job.start("--spare-nodes", 1, "--failure-timeout", 0, "--grace-period", 1000, interval_s=1000)
    image_job.events.wait_for_connections(3, 1)
    wait_until(lambda: len(image_job.job.list_ranks()) == 6, "the ranks to start")
    wait_until(lambda: image_job.run_tool("save").exit_status == 0, "an image")
    image_job.events.wait_for_checkpoint(4, 1)
    os.kill(image_job.job.find_rank(0).pid, signal.SIGSTOP)
    image_job.kill_node_of(2)
    image_job.job.wait_for_output("resuming from image 1")
    image_job.finish()
