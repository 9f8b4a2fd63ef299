"""A model without checkpoint calls continues from its images after a failure (P10)."""

import os
import re
import shutil
import signal

import pytest

from support.image_job import needs_images
from support.paths import get_tool_path
from support.processes import read_process_info
from support.waiting import wait_until

pytestmark = needs_images


def assert_started_once(*results):
    assert sum(result.stdout.count("started\n") for result in results) == 1


@pytest.mark.usefixtures("each_network")
def test_killed_ranks_continue_from_the_image(image_job):
    image_job.start(features=["files"])
    image_job.wait_for_images(3)
    for count, rank in enumerate([4, 0, 3], 1):
        image_job.kill_rank(rank)
        image_job.wait_for_restore(count)
    assert_started_once(image_job.finish())


def test_job_of_one_node_continues_from_the_image(image_job):
    image_job.start(nodes=1, ranks=3)
    image_job.wait_for_images(2)
    image_job.kill_rank(1)
    image_job.wait_for_restore()
    assert_started_once(image_job.finish())


@pytest.mark.usefixtures("each_network")
def test_spare_takes_over_a_lost_node_and_its_disk(image_job):
    image_job.start("--spare-nodes", 1, features=["files"])
    image_job.events.wait_for_connections(3, 1)
    image_job.wait_for_images(2)
    image_job.kill_node_of(2)
    shutil.rmtree(image_job.checkpoint_directory / "node-1", ignore_errors=True)
    image_job.wait_for_restore()
    assert_started_once(image_job.finish())


@pytest.mark.usefixtures("each_network")
def test_lost_node_joins_a_surviving_host(image_job):
    image_job.start(features=["files"], ranks=7)
    image_job.events.wait_for_connections(3, 0)
    image_job.wait_for_images(2)
    image_job.kill_node_of(3)
    shutil.rmtree(image_job.checkpoint_directory / "node-1", ignore_errors=True)
    image_job.wait_for_restore()
    agent_pids = image_job.list_agents_by_rank()
    assert len(set(agent_pids)) == 2 and agent_pids[3] == agent_pids[4]
    image_job.kill_rank(4)
    image_job.wait_for_restore(2)
    result = image_job.finish()
    assert "no spare is left" in result.stderr
    assert_started_once(result)


@pytest.mark.parametrize("host_count", [1, 2, 4, 6])
def test_image_resumes_on_another_number_of_hosts(image_job, host_count):
    image_job.start(features=["files"], ranks=7, interval_s=1000).wait_for_output("started")
    image_job.run_tool("stop")
    first_result = image_job.job.wait()
    image_job.start("--resume", features=["files"], ranks=7, nodes=host_count)
    image_job.wait_for_restore()
    assert len(set(image_job.list_agents_by_rank())) == min(host_count, 3)
    assert_started_once(first_result, image_job.finish())


@pytest.mark.usefixtures("each_network")
def test_new_mpiexec_resumes_after_the_loss_of_all_nodes(image_job):
    first_job = image_job.start(features=["files"])
    image_job.wait_for_images(2)
    first_job.kill_processes()
    first_result = first_job.wait()
    image_job.start("--resume", features=["files"])
    image_job.wait_for_restore()
    assert_started_once(first_result, image_job.finish())


def test_refused_start_names_the_image(image_job):
    image_job.start(features=["lines"], interval_s=1000).wait_for_output("step 1\n")
    image_job.run_tool("stop")
    assert image_job.job.wait().exit_status == 75
    assert "already holds a checkpoint (image 1 in" in image_job.start(features=["lines"]).wait().stderr


def test_stopped_job_resumes_from_the_archive_alone(image_job, tmp_path):
    archive_options = ("--archive-dir", tmp_path / "archive")
    image_job.start(*archive_options, features=["files", "lines"], interval_s=1000).wait_for_output("step 20\n")
    assert "stopping at image 1" in image_job.run_tool("stop").stdout
    first_result = image_job.job.wait()
    assert first_result.exit_status == 75 and "stopped at image 1\n" in first_result.stderr
    assert "to resume, run: " in first_result.stderr
    listing = image_job.runner.run_command(get_tool_path("libra"), "checkpoints", tmp_path / "archive")
    assert "sealed archive" in listing.stdout and "image 1, 6 ranks" in listing.stdout
    shutil.rmtree(image_job.checkpoint_directory)

    image_job.start(*archive_options, "--resume-or-start", features=["files", "lines"])
    image_job.wait_for_restore()
    steps = re.findall(r"step (\d+)\n", first_result.stdout + image_job.finish().stdout)
    assert steps == [str(step) for step in range(len(steps))]


@pytest.mark.parametrize("interval_s", [0.01, 1000])
def test_sigterm_stops_the_job_at_an_image(image_job, interval_s):
    image_job.start("--spare-nodes", 1, features=["files", "lines"], interval_s=interval_s).wait_for_output("step 20\n")
    image_job.job.process.terminate()
    first_result = image_job.job.wait()
    assert first_result.exit_status == 75 and "stopped at image" in first_result.stderr
    image_job.start("--resume", features=["files", "lines"])
    image_job.wait_for_restore()
    steps = re.findall(r"step (\d+)\n", first_result.stdout + image_job.finish().stdout)
    assert steps == [str(step) for step in range(len(steps))]


def test_sigterm_reaches_ranks_that_cannot_be_saved(image_job):
    image_job.start(features=["socket"], interval_s=1000).wait_for_output("started")
    image_job.job.process.terminate()
    assert image_job.job.wait().exit_status == 128 + signal.SIGTERM


@pytest.mark.parametrize("restart_counts", [(0, 3), (3, 0)])
def test_resume_may_add_or_drop_the_leases(image_job, restart_counts):
    first_job = image_job.start("--max-restarts", restart_counts[0])
    image_job.wait_for_images()
    first_job.kill_processes()
    image_job.start("--resume", "--max-restarts", restart_counts[1])
    image_job.wait_for_restore()
    image_job.finish()


def test_no_line_of_output_is_lost(image_job):
    image_job.start("--spare-nodes", 1, features=["lines"])
    image_job.events.wait_for_connections(3, 1)
    image_job.wait_for_images(3)
    image_job.kill_node_of(0)
    image_job.wait_for_restore()
    steps = {int(step) for step in re.findall(r"step (\d+)\n", image_job.finish().stdout)}
    assert steps == set(range(len(steps)))


def test_rank_0_continues_in_its_stdin(image_job, tmp_path):
    (tmp_path / "input").write_text("".join(f"{step:07}\n" for step in range(200_000)))
    with (tmp_path / "input").open() as stdin:
        image_job.start(features=["stdin", "lines"], stdin=stdin).wait_for_output("step 10\n")
    image_job.wait_for_images(2)
    image_job.kill_rank(5)
    image_job.wait_for_restore()
    assert_started_once(image_job.finish())


# With the shortest interval, a job is nearly always in a freeze or in the storing of an image.
@pytest.mark.usefixtures("each_network")
def test_faults_during_saves_and_restores_cost_only_time(image_job):
    job = image_job.start("--max-restarts", 10, features=["files"], interval_s=0.01)
    for count in (1, 3):
        image_job.wait_for_images(2)
        old_pids = {process.pid for process in job.list_ranks().values()}
        image_job.kill_rank(count)
        new_pids = wait_until(lambda: {rank.pid for rank in job.list_ranks().values()} - old_pids, "a restorer")  # noqa: B023
        os.kill(min(new_pids), signal.SIGKILL)
        # Node 0 prints no resume if another node's restorer has been killed before its own recovery ended.
        job.wait_for_output(f"(restart {count + 1})\nmpiexec: resuming from image")
        image_job.wait_for_images(2)
    assert_started_once(image_job.finish())


def test_rank_that_cannot_freeze_fails_the_image_and_not_the_job(image_job):
    job = image_job.start("--failure-timeout", 0, interval_s=1000)
    job.wait_for_output("started")
    assert "saved image 1" in image_job.run_tool("save").stdout
    pid = job.find_rank(3).pid
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: read_process_info(pid).state == "T", "the rank to stop")
    refusal = image_job.run_tool("save")
    assert refusal.exit_status == 1 and "rank 3 has not stopped within" in refusal.stderr
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: "saved image 2" in image_job.run_tool("save").stdout, "the next image")
    assert "restarting" not in image_job.finish().stderr


def test_paused_rank_is_a_failure_although_images_excuse_heartbeats(image_job):
    job = image_job.start()
    image_job.wait_for_images(2)
    os.kill(job.find_rank(3).pid, signal.SIGSTOP)
    image_job.wait_for_restore()
    assert "rank 3 failed: no heartbeat" in image_job.finish().stderr
