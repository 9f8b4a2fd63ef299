"""A disk that fails, stalls or loses its contents during the I/O that the library does in a rank."""

import pytest

from support.checkpoint_client import corrupt_file
from support.checkpoint_commands import CommandJob


@pytest.fixture
def job(runner, tmp_path):
    return CommandJob(runner, tmp_path / "checkpoints", rank_count=4)


def start_gated_job(job, tmp_path, later_commands, *options):
    """The first attempt saves a file, changes it, and runs `later_commands` once the file `gate` exists."""
    first_attempt = '[ "$LIBRA_RESTART_COUNT" != 0 ] ||'
    gate = f"shell={first_attempt} {{ echo later > a; echo ready; until [ -e {tmp_path}/gate ]; do sleep 0.01; done; }}"
    commands = ["fatal", "restore", "directory", f"shell={first_attempt} echo saved > a", "save=1", gate]
    mpiexec, *arguments = job.create_command(*commands, *later_commands, "shell=cat a")
    process = job.runner.start_command(mpiexec, *options, *arguments)
    process.wait_for_output("ready", job.rank_count)
    return process


def finish_job(job, process, tmp_path):
    (tmp_path / "gate").touch()
    result = process.wait()
    assert result.exit_status == 0 and result.stdout.splitlines()[-1] == "saved", result
    return result.stderr


@pytest.mark.parametrize("call", ["restore", "save=2"])
def test_a_lost_disk_restarts_the_job(job, tmp_path, call):
    process = start_gated_job(job, tmp_path, [call])
    job.runner.run_command("sh", "-c", f"rm -r {job.directory}/node-2/job-*")
    assert "rank 2 failed: cannot " in finish_job(job, process, tmp_path)


def test_a_shard_that_is_damaged_after_the_start_is_rebuilt(job, tmp_path):
    process = start_gated_job(job, tmp_path, ["restore"])
    (path,) = job.directory.glob("node-2/job-*/checkpoint-*/rank-2")
    corrupt_file(path)
    assert f"rank 2 failed: {path} is damaged" in finish_job(job, process, tmp_path)


def test_disk_errors_in_a_restore_fail_the_node(job, tmp_path, disk_faults):
    process = start_gated_job(job, tmp_path, ["restore"])
    disk_faults.fail_calls("open*", "checkpoints/node-2/*")
    assert "the disk of node 2" in finish_job(job, process, tmp_path)


@pytest.mark.parametrize("call", ["restore", "save=2"])
def test_a_stall_in_the_io_of_a_rank_fails_the_node(job, tmp_path, disk_faults, call):
    process = start_gated_job(job, tmp_path, [call], "--storage-timeout", 5, "--checkpoint-redundancy", 0)
    disk_faults.hang_calls("open_new", "checkpoints/node-2/*")
    disk_faults.hang_calls("read", "checkpoints/node-2/*/files-2/a")
    if call == "restore":
        disk_faults.hang_calls("read", "checkpoints/node-2/*/rank-2")
    (tmp_path / "gate").touch()
    process.wait_for_output("has stalled for")
    assert "the disk of node 2" in process.read_stderr()
