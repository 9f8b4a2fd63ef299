"""--archive-dir on a file system that is full, fails or hangs."""

import os
import shlex
import shutil
import signal

import pytest

from support.join_mode import create_join_options
from support.processes import send_signal_if_alive
from support.waiting import wait_until

FAULT_TEXTS = {"full": "No space left on device", "failing": "Input/output error", "hung": "has stalled for"}


def wait_until_stopped(job):
    wait_until(lambda: job.find_rank(0).state == "T", "rank 0 to stop")


def continue_job(job):
    wait_until_stopped(job)
    os.kill(job.find_rank(0).pid, signal.SIGCONT)


def start_paused_job(checkpoint_client, script, *options):
    """Returns a job whose rank 0 has stopped itself before `script`."""
    job = checkpoint_client.start_script(f"pause@0 barrier {script}", "--failure-timeout", 0, *options)
    wait_until_stopped(job)
    return job


@pytest.mark.parametrize("fault_name", FAULT_TEXTS)
def test_fault_only_fails_the_last_copy(checkpoint_client, archive, fault_name):
    options = ("--storage-timeout", 5, "--spare-nodes", 1, *archive.options)
    job = start_paused_job(checkpoint_client, "run=5 pause@0", *options)
    with archive.inject_fault(fault_name):
        continue_job(job)
        job.wait_for_output("save 5 ok", 5)
        job.wait_for_output("warning: cannot copy a checkpoint")
        continue_job(job)
        result = job.wait()
    assert (result.exit_status, result.stdout.count("save 5 ok")) == (1, 5)
    assert result.stderr.count("warning: cannot copy a checkpoint") == 1
    assert "restarting" not in result.stderr
    error_line = result.stderr.splitlines()[-1]
    assert "cannot copy the last checkpoint to --archive-dir" in error_line
    assert FAULT_TEXTS[fault_name] in error_line
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 5 intact"]
    assert archive.is_sealed()


def test_saves_and_a_restart_do_not_wait_for_a_hung_archive(checkpoint_client, archive):
    script = "restore save=1 save=2 save=3 barrier crash@1 barrier save=4"
    job = start_paused_job(checkpoint_client, script, "--storage-timeout", 0, *archive.options)
    with archive.inject_fault("hung"):
        continue_job(job)
        job.wait_for_output("restarting the job")
        continue_job(job)
        job.wait_for_output("save 4 ok", 5)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("restore 3 intact")) == (0, 5)
    shutil.rmtree(checkpoint_client.directory)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 4 intact"]


def test_full_archive_loses_its_seal(checkpoint_client, archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    with archive.inject_fault("full"):
        result = checkpoint_client.run_script("restore save=2", "--resume", *archive.options)
    assert (result.exit_status, result.stdout.count("save 2 ok")) == (1, 5)
    shutil.rmtree(checkpoint_client.directory)
    assert "is not sealed" in checkpoint_client.get_refusal("--resume", *archive.options)


def test_full_archive_forgets_a_checkpoint_that_is_given_up(checkpoint_client, archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    checkpoint_client.collect_results("restore save=2", "--resume", *archive.options)
    with archive.inject_fault("full"):
        checkpoint_client.run_script("restore", "--resume-from", 1, *archive.options)
    shutil.rmtree(checkpoint_client.directory)
    results = checkpoint_client.collect_results("restore", "--allow-older-checkpoint", *archive.options)
    assert results == ["restore 1 intact"]


@pytest.mark.parametrize("fault_name", ["failing", "hung"])
@pytest.mark.parametrize("names_archive", [False, True])
def test_unreadable_archive_needs_an_option(checkpoint_client, archive, fault_name, names_archive):
    checkpoint_client.collect_results("save=1", *archive.options)
    options = ("--storage-timeout", 3, *(archive.options if names_archive else ()))
    with archive.inject_fault(fault_name):
        refusal = checkpoint_client.get_refusal("--resume", *options)
        result = checkpoint_client.run_script("restore", "--allow-older-checkpoint", *options)
    assert FAULT_TEXTS[fault_name] in refusal
    assert "pass --allow-older-checkpoint" in refusal
    assert result.stdout.count("restore 1 intact") == 5
    assert "warning: cannot use --archive-dir" in result.stderr


def test_replaced_node_does_not_fail_the_last_copy(checkpoint_client, archive, runner):
    command = shlex.join(map(str, checkpoint_client.create_program_arguments("restore")))
    script = f'[ "$LIBRA_RESTART_COUNT" = 0 ] && exec {command} save=1 sleep; exec {command} save=2'
    job = runner.start_mpiexec(
        *("-n", 5, "--virtual-nodes", 3, "--spare-nodes", 1, "--failure-timeout", 3, "--grace-period", 1),
        *("--checkpoint-dir", checkpoint_client.directory, *archive.options, "sh", "-c", script),
    )
    job.wait_for_output("save 1 ok", 5)
    agent_pid = job.find_rank(0).parent_pid
    os.kill(agent_pid, signal.SIGSTOP)
    job.wait_for_output("restarting the job")
    send_signal_if_alive(agent_pid, signal.SIGCONT)
    result = job.wait()
    assert (result.exit_status, "cannot copy" in result.stderr) == (0, False), result.stderr
    shutil.rmtree(checkpoint_client.directory)
    assert checkpoint_client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]


def test_replaced_host_reports_no_failed_copy_after_an_interrupt(
    checkpoint_client, archive, runner, key_file, rendezvous
):
    jobs = [
        runner.start_mpiexec(
            *create_join_options(2, host, rendezvous, key_file),
            *("-ppn", 1, "--spare-nodes", 1, "--failure-timeout", 3, *archive.options),
            *("--checkpoint-dir", checkpoint_client.directory / f"host-{host}"),
            *checkpoint_client.create_program_arguments("restore save=1 sleep"),
        )
        for host in range(3)
    ]
    jobs[1].wait_for_output("save 1 ok")
    rank = jobs[1].find_rank(1)
    os.kill(rank.parent_pid, signal.SIGSTOP)
    jobs[2].wait_for_output("save 1 ok")
    os.kill(rank.parent_pid, signal.SIGCONT)
    wait_until(lambda: not os.path.exists(f"/proc/{rank.pid}"), "the replaced agent to end its rank")
    jobs[0].process.send_signal(signal.SIGINT)
    for job in jobs:
        assert "cannot copy" not in job.wait().stderr
    assert archive.is_sealed()
