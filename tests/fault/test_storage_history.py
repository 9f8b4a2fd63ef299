"""Resumes and listings after a history of jobs that have changed hosts, paths or node counts."""

import shlex
import shutil
import time
from dataclasses import replace

import pytest

from support.checkpoint_client import corrupt_file
from support.join_job import JoinJob
from support.waiting import wait_until


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=1, node_count=1, byte_count=1000)


@pytest.fixture
def hosts(runner, tmp_path, rendezvous, key_file):
    return JoinJob(runner, tmp_path, rendezvous, key_file)


def test_a_discard_covers_a_run_that_only_a_spare_holds(client, hosts):
    def run_hosts(script, *options):
        hosts.start_hosts(1, 1, *options, *client.create_program_arguments(script))
        return [job.wait() for job in hosts.jobs.values()][0]

    assert "save 1 ok" in run_hosts("restore save=1").stdout
    hosts.swap_disks(0, 1)
    assert "save 9 ok" in run_hosts("restore save=9", "--discard-checkpoints").stdout
    hosts.swap_disks(0, 1)
    assert "conflicting job ids: another job has discarded" in run_hosts("restore", "--resume").stderr
    hosts.swap_disks(0, 1)
    assert "restore 9 intact" in run_hosts("restore", "--resume").stdout


def test_a_damaged_record_of_a_rollback_does_not_revive_the_given_up_checkpoint(client):
    client.collect_results("save=1 save=2")
    client.collect_results("restore", "--resume-from", 1)
    corrupt_file(client.find_files(0, "attempt-2/record")[0])
    listing = client.list_checkpoints()
    assert (listing.exit_status, "attempt-2/record" in listing.stdout) == (1, True)
    for option in ("--resume", "--allow-older-checkpoint"):
        assert "pass --resume-from 2 or --resume-from 1" in client.get_refusal(option)
    for options in (["--resume-from", 1], ["--resume"]):
        assert client.collect_results("restore", *options) == ["restore 1 intact"]
    assert client.list_checkpoints().exit_status == 0


@pytest.mark.parametrize("keeps_directory", [True, False])
def test_a_deleted_record_of_a_rollback_does_not_revive_the_given_up_checkpoint(client, keeps_directory):
    client.collect_results("save=1 save=2")
    client.collect_results("restore", "--resume-from", 1)
    (path,) = client.find_files(0, "attempt-2/record")
    path.unlink() if keeps_directory else shutil.rmtree(path.parent)
    assert "pass --resume-from 2 or --resume-from 1" in client.get_refusal("--resume")
    for options in (["--resume-from", 2], ["--resume"]):
        assert client.collect_results("restore", *options) == ["restore 2 intact"]


@pytest.mark.parametrize(("node_count", "script"), [(2, "restore"), (1, "save=2")], ids=["other_copy", "later_save"])
def test_a_damaged_attempt_record_that_hides_no_rollback_is_ignored(client, node_count, script):
    client = replace(client, rank_count=node_count, node_count=node_count)
    client.collect_results("save=1 save=2")
    client.collect_results(script, "--resume")
    corrupt_file(client.find_files(0, "attempt-2/record")[0])
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


def test_a_rollback_that_only_a_spare_has_recorded_counts(client, hosts):
    hosts.start_hosts(2, 0, *client.create_program_arguments("save=1 save=2"))
    hosts.wait_for_success()
    for options in (["--resume-from", 1], ["--resume"]):
        hosts.start_hosts(1, 1, "-n", 2, *options, *client.create_program_arguments("restore"))
        hosts.wait_for_success()
        assert hosts.read_stdout().count("restore 1 intact") == 2
        hosts.swap_disks(0, 1)


def test_a_job_with_another_rank_count_does_not_finish_the_job(client, tmp_path):
    def run_wrapper(rank_count, script):
        program = " ".join(map(str, client.create_program_arguments("$SCRIPT")))
        options = ["-n", rank_count, "--checkpoint-dir", client.directory, "--max-restarts", 0, "--resume-or-start"]
        return client.runner.run_mpiexec(
            *options, "sh", "-c", f"exec {program}", cwd=tmp_path, environment={"SCRIPT": script}
        )

    for rank_count, script, expected_text in ((1, "save=1 kill", "save 1 ok"), (2, "grid", "grid rank 1")):
        assert expected_text in run_wrapper(rank_count, script).stdout
    assert "restore 1 intact" in run_wrapper(1, "restore").stdout


def test_the_listing_counts_one_file_of_a_rank_per_disk(client):
    client = replace(client, rank_count=3, node_count=3)
    client.collect_results("save=1")
    assert "survives the loss of 2 disks" in client.list_checkpoints().stdout
    (destination,) = client.find_files(0, "checkpoint-1-1")
    for path in client.find_files(1, "checkpoint-1-1/*"):
        if path.name != "commit":
            path.rename(destination / path.name)
    assert "survives the loss of 1 disk" in client.list_checkpoints().stdout


def test_a_job_says_that_a_resume_of_a_copy_keeps_it_from_sealing(client, archive, tmp_path):
    client.collect_results("save=1", *archive.options)
    copy_client = replace(client, directory=shutil.copytree(client.directory, tmp_path / "copy"))
    job = client.start_script("restore gate=1 save=2", "--resume", *archive.options)
    job.wait_for_output("restore 1 intact")
    copy_client.collect_results("restore", "--resume")
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, "stays unsealed, since another job has resumed" in result.stderr) == (1, True), result
    assert client.collect_results("restore", "--allow-older-checkpoint", *archive.options) == ["restore 2 intact"]
    assert archive.is_sealed()


def test_an_old_disk_that_names_a_deleted_archive_does_not_refuse_a_resume(client, archive, tmp_path):
    client = replace(client, rank_count=2, node_count=2)
    client.collect_results("save=1", *archive.options)
    shutil.copytree(client.directory / "node-1", tmp_path / "old")
    client.collect_results("restore save=2", "--resume")
    shutil.rmtree(archive.directory)
    client.erase_disks(1)
    (tmp_path / "old").rename(client.directory / "node-1")
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


def test_hosts_may_name_the_archive_by_different_paths(client, hosts, archive, tmp_path):
    def run_hosts(script, directories, *options):
        hosts.node_count, hosts.all_jobs = 2, []
        for host, directory in enumerate(directories):
            archive_options = ["--archive-dir", directory] if directory else []
            hosts.arguments = [*options, *archive_options, *client.create_program_arguments(script)]
            hosts.start_host(host)
        hosts.wait_for_success()
        return hosts.read_stdout()

    other_path = tmp_path / "mount"
    other_path.symlink_to(archive.directory)
    run_hosts("save=1", [archive.directory] * 2)
    assert "save 2 ok" in run_hosts("restore save=2", [archive.directory, other_path], "--resume")
    other_path.unlink()  # Node 0 does not see the mount of host 1.
    assert "restore 2 intact" in run_hosts("restore", [None] * 2, "--resume")
    assert not archive.is_sealed()


def test_a_discard_on_a_full_archive_outlasts_a_kill_before_the_first_copy(client, archive, monkeypatch):
    archive.enable_faults(monkeypatch)
    client.collect_results("save=1", *archive.options)
    with archive.inject_fault("full"):
        result = client.run_script("restore save=9", "--discard-checkpoints", *archive.options)
        assert "save 9 ok" in result.stdout and "step 1," in archive.list_checkpoints()
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 9 intact"]
    assert "step 1," not in archive.list_checkpoints()


def test_a_conflict_names_the_run_that_was_discarded(client, archive, tmp_path):
    client.collect_results("save=1", *archive.options)
    (series_path,) = client.directory.glob("node-0/job-*")
    other_client = replace(client, directory=tmp_path / "other")
    other_client.collect_results("restore save=9", "--discard-checkpoints", *archive.options)
    refusal = client.get_refusal("--resume", *archive.options)
    assert f"--archive-dir records that {series_path.name} was discarded" in refusal


def run_on_disks(hosts, client, script, *options):
    hosts.start_hosts(2, 0, *options, *client.create_program_arguments(script))
    return [job.wait() for job in hosts.jobs.values()][0]


def wait_for_next_second():
    """Records have times in seconds, from a clock that can lag by a tick."""
    end_time_s = int(time.time()) + 1.05
    wait_until(lambda: time.time() > end_time_s, "the next second")


def restore_backup_beside_old_host(hosts, client, old_jobs):
    """A backup continues to step 50 on two new hosts. Then one of them is exchanged for an old one."""
    run_on_disks(hosts, client, "save=3")
    for host in range(2):
        shutil.copytree(hosts.get_disk_path(host), hosts.get_disk_path(host + 2))
    for script, option in old_jobs:
        assert run_on_disks(hosts, client, script, option).exit_status == 0
    for host in range(2):
        hosts.swap_disks(host, host + 2)
    wait_for_next_second()
    assert "save 50 ok" in run_on_disks(hosts, client, "restore save=47 save=48 save=49 save=50", "--resume").stdout
    hosts.swap_disks(1, 3)


@pytest.mark.parametrize(
    "old_jobs",
    [
        [("restore save=4 save=5", "--resume"), ("restore save=5", "--resume-from=4")],
        [("restore", "--discard-checkpoints")],
        [("restore save=1", "--discard-checkpoints")],
        [("restore", "--discard-checkpoints")] * 2,
    ],
    ids=["rollback", "discard", "discard_with_save", "two_discards"],
)
def test_an_old_host_does_not_delete_a_run_that_has_continued_elsewhere(client, hosts, old_jobs):
    restore_backup_beside_old_host(hosts, client, old_jobs)
    assert "conflicting job ids" in run_on_disks(hosts, client, "restore save=6", "--resume").stderr
    hosts.erase_disk(1)
    assert "restore 50 intact" in run_on_disks(hosts, client, "restore", "--resume").stdout


@pytest.mark.parametrize(
    ("old_scripts", "expected_text"),
    [
        (["restore save=4", "restore save=5"], "continued to step 50 and to step 5"),
        (["restore save=4 save=5", "restore"], "continued to step 50 and to step 5"),
        (["restore save=4", "restore"], "checkpoint-2-2 was confirmed"),
    ],
    ids=["lower_version", "equal_version", "higher_version"],
)
def test_a_later_continuation_on_a_spare_refuses_the_resume(client, hosts, old_scripts, expected_text):
    def run_hosts(spare_count, script, *options):
        hosts.start_hosts(1, spare_count, *options, *client.create_program_arguments(script))
        return [job.wait() for job in hosts.jobs.values()][0]

    run_hosts(0, "save=3")
    shutil.copytree(hosts.get_disk_path(0), hosts.get_disk_path(1))
    for script in old_scripts:
        run_hosts(0, script, "--resume")
    hosts.swap_disks(0, 1)
    assert "save 50 ok" in run_hosts(0, "restore save=49 save=50", "--resume").stdout
    assert expected_text in run_hosts(1, "restore", "--resume").stderr
    hosts.erase_disk(1)
    assert "restore 50 intact" in run_hosts(1, "restore", "--resume").stdout


def test_a_rollback_does_not_give_up_another_jobs_save_of_the_same_generation(client, tmp_path):
    other_client = replace(client, directory=tmp_path / "other")
    client.collect_results("save=3")
    shutil.copytree(client.directory, other_client.directory)
    other_client.collect_results("restore save=47 save=48 save=49 save=50", "--resume")
    client.collect_results("restore save=4 save=5", "--resume")
    client.collect_results("restore save=5", "--resume-from", 4)
    (other_client.directory / "node-0").rename(client.directory / "node-1")
    assert "continued to step 50 and to step 5" in client.get_refusal("--resume")


def test_a_discard_keeps_its_time_through_the_archive(client, archive, tmp_path):
    backup_client = replace(client, directory=tmp_path / "backup")
    client.collect_results("save=3")
    shutil.copytree(client.directory, backup_client.directory)
    client.collect_results("restore save=1", "--discard-checkpoints", *archive.options)
    client.erase_disks(0)
    client.collect_results("restore", "--resume", *archive.options)
    wait_for_next_second()
    backup_client.collect_results("restore save=50", "--resume")
    (backup_client.directory / "node-0").rename(client.directory / "node-1")
    assert "conflicting job ids" in client.get_refusal("--resume")


@pytest.mark.parametrize(
    ("old_options", "backup_script", "last_step"),
    [
        (["--resume-from", 1], "restore save=3 save=50", 50),
        (["--resume-from", 1], "restore", 2),
        (["--discard-checkpoints"], "restore", 2),
    ],
    ids=["rollback", "rollback_without_save", "discard"],
)
def test_an_old_decision_does_not_delete_a_restored_backup(client, tmp_path, old_options, backup_script, last_step):
    """No save follows the rollback, or none follows the discard in the restored run."""
    client = replace(client, rank_count=2, node_count=2)
    backup_client = replace(client, directory=tmp_path / "backup")
    client.collect_results("save=1 save=2")
    shutil.copytree(client.directory, backup_client.directory)
    client.collect_results("restore", "--resume")
    client.collect_results("restore", *old_options)
    backup_client.collect_results(backup_script, "--resume")
    backup_client.erase_disks(1)
    shutil.copytree(client.directory / "node-1", backup_client.directory / "node-1")
    option = "--resume-or-start" if "--discard-checkpoints" in old_options else "--resume"
    assert "conflicting job ids" in backup_client.get_refusal(option)
    assert f"step {last_step}," in backup_client.list_checkpoints().stdout
    backup_client.erase_disks(1)
    assert backup_client.collect_results("restore", "--resume") == [f"restore {last_step} intact"]


@pytest.mark.parametrize(
    ("options", "script", "step"), [(["--resume-from", 1], "restore", 1), (["--discard-checkpoints"], "save=9", 9)]
)
def test_a_decision_covers_an_earlier_resume_on_a_disk_that_missed_it(client, tmp_path, options, script, step):
    client = replace(client, rank_count=2, node_count=2)
    client.collect_results("save=1 save=2")
    client.collect_results("restore", "--resume")
    old_disk = (client.directory / "node-0").rename(tmp_path / "old-disk")
    client.collect_results(script, *options)
    client.erase_disks(0)
    old_disk.rename(client.directory / "node-0")
    assert client.collect_results("restore", "--resume") == [f"restore {step} intact"]


@pytest.fixture
def run_model(checkpoint_client, runner, tmp_path):
    """Runs any script of the client under one command, as --resume-or-start requires."""
    client = checkpoint_client

    def run_job(script, *options):
        command = shlex.join(map(str, client.create_program_arguments(script)))
        (tmp_path / "model.sh").write_text(f"#!/bin/sh\nexec {command}")
        layout = ["-n", client.rank_count, "--virtual-nodes", client.node_count, "--checkpoint-dir", client.directory]
        return runner.run_mpiexec(*layout, *options, "sh", tmp_path / "model.sh")

    return run_job


def test_a_job_that_finishes_after_a_rollback_is_finished_beside_an_old_disk(checkpoint_client, run_model, tmp_path):
    client = checkpoint_client
    client.get_results(run_model("save=2 save=3"))
    old_disk = (client.directory / "node-0").rename(tmp_path / "old-disk")
    client.get_results(run_model("restore", "--resume-from", 2))
    client.erase_disks(0)
    old_disk.rename(client.directory / "node-0")
    assert "has finished" in run_model("restore", "--resume-or-start").stderr


def test_a_job_that_undoes_a_rollback_is_finished_in_the_archive(checkpoint_client, run_model, archive):
    client = checkpoint_client
    client.get_results(run_model("save=2", *archive.options))
    client.get_results(run_model("restore save=3", "--resume", *archive.options))
    for step in (2, 3):
        client.get_results(run_model("restore", "--resume-from", step, *archive.options))
        assert "has finished" in run_model("restore", "--resume-or-start", *archive.options).stderr
    client.erase_disks(0, 1, 2)
    assert "has finished" in run_model("restore", "--resume-or-start", *archive.options).stderr


def test_an_old_finish_does_not_end_a_job_that_goes_back_to_it(checkpoint_client, run_model, tmp_path):
    client = checkpoint_client
    client.get_results(run_model("save=2"))
    old_disk = (client.directory / "node-0").rename(tmp_path / "old-disk")
    client.get_results(run_model("restore save=3", "--resume"))
    assert run_model("restore kill", "--resume-from", 2, "--max-restarts", 0).exit_status != 0
    client.erase_disks(0)
    old_disk.rename(client.directory / "node-0")
    assert client.get_results(run_model("restore", "--resume-or-start")) == ["restore 2 intact"]


def merge_two_continuations(client, tmp_path, scripts):
    """Node 0 has continued step 3 with `scripts`, and node 1 to step 50."""
    other_client = replace(client, directory=tmp_path / "other")
    client.collect_results("save=3")
    shutil.copytree(client.directory, other_client.directory)
    for script in scripts:
        client.collect_results(script, "--resume")
    other_client.collect_results("restore save=50", "--resume")
    (other_client.directory / "node-0").rename(client.directory / "node-1")


def test_the_listing_has_both_continuations(client, tmp_path):
    merge_two_continuations(client, tmp_path, ["restore", "restore save=5"])
    listing = client.list_checkpoints().stdout
    assert "checkpoint-3-1: step 5, 1 ranks" in listing
    assert "checkpoint-2-1: step 50, of another continuation" in listing


def test_the_conflict_of_equal_versions_names_its_remedy(client, tmp_path):
    merge_two_continuations(client, tmp_path, ["restore save=5"])
    series_name = client.find_files(0, "checkpoint-2-1")[0].parent.name
    assert f"of steps 5 and 50; keep one continuation, and move {series_name} away" in client.get_refusal("--resume")
    (client.directory / "node-0" / series_name).rename(tmp_path / series_name)
    assert client.collect_results("restore", "--resume") == ["restore 50 intact"]


def test_a_resume_of_the_base_of_a_rollback_on_an_old_disk_is_no_conflict(client, tmp_path):
    old_client = replace(client, directory=tmp_path / "old")
    client.collect_results("save=2")
    shutil.copytree(client.directory, old_client.directory)
    client.collect_results("restore save=3", "--resume")
    client.collect_results("restore", "--resume-from", 2)
    old_client.collect_results("restore", "--resume")
    (old_client.directory / "node-0").rename(client.directory / "node-1")
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]
