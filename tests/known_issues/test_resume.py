"""Open bugs in the choice between a resume, a start and a refusal."""

import shlex
import shutil
from dataclasses import replace

import pytest

from support.join_job import JoinJob
from support.known_issues import require_setup
from support.paths import get_program_path, is_sanitized_build

FAST_CLOCK_SOURCE = """
#include <time.h>
time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result) *result = now.tv_sec + 600;
  return now.tv_sec + 600;
}
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="--resume-or-start compares only small inputs")
def test_resume_or_start_refuses_the_same_command_in_the_directory_of_another_case(checkpoint_client, runner, tmp_path):
    """The remainder of known_k21_resume_or_start_continues_other_run: large inputs that no argument names."""
    with require_setup():
        command = checkpoint_client.create_command("restore save=7 kill", "--max-restarts", 0, "--resume-or-start")
        index = command.index(get_program_path("checkpoint_client"))
        command[index:index] = ["sh", "-c", 'cat forcing >/dev/null; exec "$@"', "sh"]
        for name in ("a", "b"):
            (tmp_path / name).mkdir()
            (tmp_path / name / "forcing").write_text(name * (2 << 20))
        assert "save 7 ok" in runner.run_command(*command, cwd=tmp_path / "a").stdout
    assert "restore 7" not in runner.run_command(*command, cwd=tmp_path / "b").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only nodes serve their checkpoint files")
def test_a_resume_on_fewer_nodes_reads_the_disks_of_spares(checkpoint_client, runner, tmp_path, rendezvous, key_file):
    """resume_on_fewer_nodes_ignores_disks_of_spares"""
    with require_setup():
        hosts = JoinJob(runner, tmp_path, rendezvous, key_file)
        hosts.start_hosts(2, 0, "--checkpoint-redundancy", 0, *checkpoint_client.create_program_arguments("save=1"))
        hosts.wait_for_success()
        hosts.start_hosts(1, 1, "-n", 2, "--resume", *checkpoint_client.create_program_arguments("restore"))
        result = hosts.jobs[0].wait()
        assert result.exit_status == 0 or "2 hosts hold its files, but spares serve none" in result.stderr, result
    assert result.stdout.count("restore 1 intact") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the finish is recorded before the output is written")
def test_a_job_whose_output_is_lost_is_continued(checkpoint_client, runner):
    command = checkpoint_client.create_command("restore save=7", "--resume-or-start")
    with require_setup():
        assert runner.run_command("sh", "-c", 'exec "$@" > /dev/full', "sh", *command).exit_status == 1
    assert "restore 7 intact" in runner.run_command(*command).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disks are those of hosts that missed the discard")
def test_an_old_discard_does_not_delete_a_backup_that_was_only_copied(checkpoint_client, tmp_path):
    client = replace(checkpoint_client, rank_count=2, node_count=2)
    backup_client = replace(client, directory=tmp_path / "backup")
    with require_setup():
        client.collect_results("save=1 save=2")
        shutil.copytree(client.directory, backup_client.directory)
        client.collect_results("restore", "--discard-checkpoints")
        backup_client.erase_disks(1)
        shutil.copytree(client.directory / "node-1", backup_client.directory / "node-1")
        backup_client.run_script("restore", "--resume-or-start")
    assert "step 2," in backup_client.list_checkpoints().stdout


def run_without_first_disk(client, run_job):
    """Node 0 has an empty disk during `run_job`, and its old one afterwards."""
    disk = client.directory / "node-0"
    old_disk = disk.rename(client.directory.parent / "old-disk")
    run_job()
    client.erase_disks(0)
    old_disk.rename(disk)


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer must be the first library")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the times of two hosts order a save and a rollback")
def test_a_given_up_save_of_a_host_with_a_fast_clock_is_no_conflict(checkpoint_client, runner, tmp_path):
    client = checkpoint_client
    with require_setup():
        (tmp_path / "clock.c").write_text(FAST_CLOCK_SOURCE)
        assert runner.run_command("cc", "-shared", "-fPIC", "clock.c", "-o", "clock.so", cwd=tmp_path).exit_status == 0
        environment = {"LD_PRELOAD": str(tmp_path / "clock.so")}
        client.get_results(runner.run_command(*client.create_command("save=2 save=3"), environment=environment))
        run_without_first_disk(client, lambda: client.collect_results("restore save=4", "--resume-from", 2))
    assert "restore 4 intact" in client.run_script("restore", "--resume").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the directories of two cases can link to one input too")
def test_resume_or_start_accepts_another_path_to_an_input_outside_the_working_directory(
    checkpoint_client, runner, tmp_path
):
    def run_with_input(name):
        program = shlex.join(map(str, checkpoint_client.create_program_arguments("restore save=7 kill")))
        options = ["--checkpoint-dir", checkpoint_client.directory, "--max-restarts", 0, "--resume-or-start"]
        return runner.run_mpiexec(*options, "sh", "-c", f"exec {program}", "sh", tmp_path / name / "namelist")

    with require_setup():
        (tmp_path / "case").mkdir()
        (tmp_path / "case" / "namelist").touch()
        (tmp_path / "link").symlink_to("case")
        assert "save 7 ok" in run_with_input("link").stdout
    assert "restore 7 intact" in run_with_input("case").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a spare does not record a discard")
def test_a_former_spare_may_be_the_node_after_a_discard(checkpoint_client, runner, tmp_path, rendezvous, key_file):
    """present_spare_keeps_discarded_run_and_blocks_resume"""
    hosts = JoinJob(runner, tmp_path, rendezvous, key_file)

    def run_hosts(script, *options):
        hosts.start_hosts(1, 1, *options, *checkpoint_client.create_program_arguments(script))
        return "".join(job.wait().stdout for job in hosts.jobs.values())

    with require_setup():
        assert "save 1 ok" in run_hosts("save=1")
        hosts.swap_disks(0, 1)
        assert "save 9 ok" in run_hosts("save=9", "--discard-checkpoints")
        hosts.swap_disks(0, 1)
    assert "restore 9 intact" in run_hosts("restore", "--resume")


NO_REDUNDANCY = ("--checkpoint-redundancy", 0)


@pytest.fixture
def large_client(checkpoint_client):
    """One checkpoint without redundancy takes 8 MiB."""
    return replace(checkpoint_client, rank_count=4, node_count=4, byte_count=2 << 20)


def resume_with_space_for_three_checkpoints(client, node_count):
    copy = client.directory.rename(client.directory.with_name("copy"))
    client.directory.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "size=26m", "tmpfs", client.directory]
    if client.runner.run_command("unshare", "-Urm", *mount).exit_status != 0:
        pytest.skip("this file system cannot be mounted")
    resume = replace(client, node_count=node_count).create_command("restore", "--resume", *NO_REDUNDANCY)
    commands = (mount, ["cp", "-a", f"{copy}/.", client.directory], resume)
    script = "\n".join(shlex.join(map(str, command)) for command in commands)
    result = client.runner.run_command("unshare", "-Urm", "sh", "-ec", script)
    with require_setup():
        assert result.exit_status == 0 or "cannot repair" in result.stderr, result
    return result.stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an absent host may have committed the interrupted save")
def test_a_resume_evicts_the_interrupted_first_save_of_a_resumed_job(large_client):
    """A copy stands for the files of that save."""
    with require_setup():
        large_client.collect_results("save=1 save=2", *NO_REDUNDANCY)
        large_client.collect_results("restore", "--resume", *NO_REDUNDANCY)
        for path in list(large_client.directory.glob("*/*/checkpoint-1-2")):
            shutil.copytree(path, path.with_name("checkpoint-2-1"), ignore=shutil.ignore_patterns("co*"))
    assert "restore 2 intact" in resume_with_space_for_three_checkpoints(large_client, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a save evicts the copies of moved shards")
def test_a_resume_evicts_the_copies_of_shards_that_have_moved(large_client):
    """second_node_count_change_without_save_lacks_space"""
    with require_setup():
        large_client.collect_results("save=1 save=2", *NO_REDUNDANCY)
        replace(large_client, node_count=2).collect_results("restore", "--resume", *NO_REDUNDANCY)
    assert "restore 2 intact" in resume_with_space_for_three_checkpoints(large_client, 1)
