"""--time-limit, its default from a batch system, and SIGUSR1 stop a job at a checkpoint."""

import os
import re
import signal
import time

import pytest

from support.image_job import needs_images
from support.paths import get_program_path, get_tool_path
from support.remote_shell import create_remote_shell, format_hosts

LIMIT_S = 12


def list_steps(result):
    return [int(step) for step in re.findall(r"^step (\d+)$", result.stdout, re.MULTILINE)]


def create_paced_job(directory, *options):
    layout = [*create_remote_shell(directory), "--hosts", format_hosts(2), "--checkpoint-dir", directory / "scratch"]
    return [*layout, "--resume-or-start", *options, get_program_path("paced_model"), 1000]


@needs_images
def test_job_stops_at_an_archived_image_and_repeats_no_step(runner, archive, tmp_path):
    command = create_paced_job(tmp_path, *archive.options, "--time-limit", LIMIT_S)
    first = runner.run_mpiexec(*command, cwd=tmp_path)
    assert first.exit_status == 75, first
    assert re.search(r"stopping at a checkpoint, \d s before the time limit\n.*stopped at image 1", first.stderr)
    assert archive.is_sealed()
    (tmp_path / "no-delay").touch()
    second = runner.run_mpiexec(*create_paced_job(tmp_path, *archive.options), cwd=tmp_path)
    assert (second.exit_status, list_steps(first) + list_steps(second)) == (0, list(range(1000)))


@needs_images
def test_slow_archive_advances_the_stop(runner, archive, tmp_path):
    """The limit alone would reserve 4 s."""
    options = [*archive.options, "--time-limit", 40, "--checkpoint-interval", 1]
    job = runner.start_mpiexec(*create_paced_job(tmp_path, *options), cwd=tmp_path)
    job.wait_for_output("step 0")
    with archive.inject_fault("hung"):
        archive.faults.wait_for_injection()
        time.sleep(6)
    result = job.wait()
    assert result.exit_status == 75, result
    assert int(re.search(r"(\d+) s before the time limit", result.stderr)[1]) >= 10


def test_program_that_saves_by_itself_stops_after_a_save(runner, archive, tmp_path):
    model = [get_program_path("paced_model"), 10**6, "save"]
    options = ["-n", 2, "--virtual-nodes", 2, "--checkpoint-dir", "scratch", *archive.options, "--time-limit", LIMIT_S]
    result = runner.run_mpiexec(*options, *model, cwd=tmp_path)
    assert result.exit_status == 75, result
    assert "before the time limit" in result.stderr
    assert archive.is_sealed()


def test_program_that_misses_its_next_save_is_interrupted_with_a_sealed_archive(checkpoint_client, archive):
    options = [*archive.options, "--time-limit", LIMIT_S, "--resume-or-start"]
    result = checkpoint_client.run_script("restore save=1 gate=1", *options)
    assert result.exit_status == 75, result
    assert "interrupted by the time limit; the job can continue" in result.stderr
    assert archive.is_sealed()


def test_job_without_progress_does_not_ask_for_a_resubmission(checkpoint_client):
    checkpoint_client.collect_results("save=1")
    result = checkpoint_client.run_script("restore gate=1", "--resume", "--time-limit", 3)
    assert (result.exit_status, "interrupted by the time limit" in result.stderr) == (143, True), result


def test_explicit_limit_ends_a_job_without_checkpoints(runner):
    result = runner.run_mpiexec("--time-limit", "0:00:01", "sleep", 1000)
    assert (result.exit_status, result.stderr) == (143, "mpiexec: interrupted by the time limit\n")
    assert result.elapsed_s >= 1


def create_batch_system(directory, name):
    """Returns the variables of a job that has a few seconds left, or under LSF less than a minute."""
    outputs = {
        "squeue": "7 0:05" if name == "slurm" else "",
        "qstat": "hard resource_list:         h_vmem=1G,h_rt=3605,s_rt=7200"
        if name == "sge"
        else "Job Id: 7.server\n    resources_used.walltime = 05:59:55\n    Resource_List.walltime = 06:00:00",
        "bjobs": "0:00 L",
    }
    for command, output in outputs.items():
        (directory / command).write_text(f"#!/bin/sh\necho '{output}'\n")
        (directory / command).chmod(0o700)
    (directory / "config").touch()
    os.utime(directory / "config", 2 * (time.time() - 3600,))
    variables = {
        "slurm": {"SLURM_JOB_ID": "7"},
        "slurm_variable": {"SLURM_JOB_ID": "7", "SLURM_JOB_END_TIME": str(int(time.time()) + 15)},
        "pbs": {"PBS_JOBID": "7.server"},
        "lsf": {"LSB_JOBID": "7"},
        "sge": {"JOB_ID": "7", "SGE_JOB_SPOOL_DIR": str(directory)},
    }
    return {**variables[name], "PATH": f"{directory}:{os.environ['PATH']}"}


@pytest.mark.parametrize("name", ["slurm", "slurm_variable", "pbs", "lsf", "sge"])
def test_default_limit_is_that_of_the_allocation(runner, checkpoint_client, tmp_path, name):
    checkpoint_client.collect_results("save=1")
    command = checkpoint_client.create_command("restore gate=1", "--resume")
    result = runner.run_command(*command, environment=create_batch_system(tmp_path, name), cwd=tmp_path)
    assert "interrupted by the time limit" in result.stderr


@pytest.mark.parametrize("options", [[], ["--time-limit", 0]], ids=["default", "disabled"])
def test_allocation_does_not_end_a_job_that_has_no_checkpoint(runner, tmp_path, options):
    command = [get_tool_path("mpiexec"), "--checkpoint-dir", tmp_path / "scratch", *options, "sleep", 2]
    result = runner.run_command(*command, environment=create_batch_system(tmp_path, "lsf"))
    assert (result.exit_status, result.stderr) == (0, "")


@needs_images
def test_sigusr1_without_a_handler_stops_the_job_at_an_image(image_job):
    job = image_job.start(features=["files"], interval_s=1000)
    job.wait_for_output("started")
    job.process.send_signal(signal.SIGUSR1)
    result = job.wait()
    assert (result.exit_status, "stopped at image 1" in result.stderr) == (75, True), result
    assert result.stderr.count("after signal 10, which no rank handles") == 1
    image_job.start("--resume", features=["files"]).wait_for_output("resuming from image 1")
    image_job.finish()


def test_sigusr1_without_a_handler_stops_a_program_after_its_next_save(checkpoint_client):
    job = checkpoint_client.start_script("save=1 gate=1 save=2 gate=2")
    job.wait_for_output("save 1 ok", 5)
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("will stop after the program's next save")
    checkpoint_client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, "stopped at step 2" in result.stderr) == (75, True), result


def test_second_sigusr1_ends_the_job_at_once(checkpoint_client):
    job = checkpoint_client.start_script("save=1 gate=1")
    job.wait_for_output("save 1 ok", 5)
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("will stop after the program's next save")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait().exit_status == 128 + signal.SIGUSR1


def test_program_that_saves_and_returns_0_at_sigusr1_has_not_finished(runner, archive, tmp_path):
    options = ["-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "scratch", *archive.options]
    command = [*options, "--resume-or-start", get_program_path("save_on_signal")]
    job = runner.start_mpiexec(*command)
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait().exit_status == 0
    result = runner.run_mpiexec(*command)
    assert (result.exit_status, result.stdout.count("restored ")) == (0, 1), result
    assert "a job that has finished" in runner.run_mpiexec(*command).stderr
