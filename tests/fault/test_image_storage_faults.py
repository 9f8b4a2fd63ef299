"""An image that fails or takes long leaves the job running, and the last checkpoint intact."""

import errno
import os
import re
import signal
from pathlib import Path

import pytest

from support.image_job import needs_images
from support.paths import get_program_path, get_tool_path
from support.processes import list_wait_channels
from support.waiting import wait_until

pytestmark = needs_images

SHARD_PATTERN = "checkpoints/node-1/*/rank-2.tmp"


def test_full_disk_fails_the_image_and_keeps_the_last_one(image_job, disk_faults):
    job = image_job.start("--rollback-exclude", "injections", interval_s=1000)
    job.wait_for_output("started")
    assert "saved image 1" in image_job.run_tool("save").stdout
    disk_faults.fail_calls("open_new", SHARD_PATTERN, errno.ENOSPC)
    refusal = image_job.run_tool("stop")
    assert refusal.exit_status == 1 and "No space left" in refusal.stderr
    job.wait_for_output("warning: an image has failed, and the job continues")
    disk_faults.clear_rules()
    image_job.kill_rank(3)
    job.wait_for_output("resuming from image 1")
    assert image_job.finish().stdout.count("started") == 1


def test_ranks_that_are_frozen_beyond_the_failure_timeout_have_not_failed(image_job, disk_faults):
    image_job.start(interval_s=1000).wait_for_output("started")
    disk_faults.delay_calls("open_new", SHARD_PATTERN, 12_000)
    assert "stopping at image 1" in image_job.run_tool("stop").stdout
    result = image_job.job.wait()
    assert result.exit_status == 75 and "failed" not in result.stderr


def test_final_image_may_outlast_the_grace_period(image_job, disk_faults):
    job = image_job.start("--grace-period", 1, interval_s=1000)
    job.wait_for_output("started")
    disk_faults.delay_calls("open_new", SHARD_PATTERN, 5000)
    job.process.terminate()
    result = job.wait()
    assert result.exit_status == 75 and "stopped at image 1" in result.stderr


def test_second_signal_ends_the_wait_for_the_final_image(image_job, disk_faults):
    job = image_job.start(interval_s=1000)
    job.wait_for_output("started")
    disk_faults.hang_calls("open_new", SHARD_PATTERN)
    job.process.terminate()
    disk_faults.wait_for_injection("rank-2")
    job.process.send_signal(signal.SIGINT)
    assert job.wait(timeout_s=20).exit_status == 128 + signal.SIGTERM


def test_save_request_during_the_recovery_waits_for_the_restore(image_job, disk_faults):
    job = image_job.start("--rollback-exclude", "injections", interval_s=1000)
    job.wait_for_output("started")
    image_job.run_tool("save")
    job_id = image_job.find_job_id()
    disk_faults.hang_calls("open", "checkpoints/node-1/*/checkpoint-*/rank-2")
    image_job.kill_rank(0)
    disk_faults.wait_for_injection("rank-2")
    command = image_job.runner.start_command(get_tool_path("libra"), "save", job_id)
    wait_until(lambda: "poll" in "".join(list_wait_channels(command.process.pid)), "libra save to wait for its reply")
    disk_faults.clear_rules()
    assert "saved image 2" in command.wait().stdout
    assert image_job.finish().stdout.count("started") == 1


def test_node_without_memory_for_a_copy_saves_through_its_disk(image_job, runner, tmp_path):
    (tmp_path / "meminfo").write_text("MemTotal: 1000000 kB\nMemAvailable: 100 kB\n")
    prefix = ["unshare", "-Urm", "sh", "-c", f'mount --bind {tmp_path}/meminfo /proc/meminfo && exec "$@"', "sh"]
    if runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    job = image_job.start(launcher=[*prefix, get_tool_path("mpiexec")], features=["files"])
    image_job.wait_for_images(2)
    image_job.kill_rank(3)
    image_job.wait_for_restore()
    descriptors = Path(f"/proc/{job.find_rank(0).parent_pid}/fd")
    sizes = []
    for path in descriptors.iterdir():
        try:
            sizes += [path.stat().st_blocks] if "memfd:libra-image" in os.readlink(path) else []
        except FileNotFoundError:
            continue
    assert sizes == [0, 0, 0]  # of the segment and of two ranks
    image_job.finish()


def test_spare_rebuilds_the_image_of_a_host_with_a_disk_of_its_own(join_job, agent_events, tmp_path):
    join_job.start_hosts(3, 1, "-n", 6, "--checkpoint-interval", 0.05, get_program_path("unported_model"), tmp_path)
    agent_events.wait_for_connections(3, 1)
    agent_events.wait_for_checkpoint(4, 2)
    join_job.kill_hosts(0)
    join_job.erase_disk(0)
    join_job.wait_for_output("resuming from image")
    agent_events.wait_for_checkpoint(3, int(re.findall(r"resuming from image (\d+)", join_job.read_stderr())[0]) + 1)
    (tmp_path / "finish").touch()
    join_job.wait_for_success([1, 2, 3])
    assert join_job.read_stdout().count("started") == 1 and "finished" in join_job.read_stdout()
