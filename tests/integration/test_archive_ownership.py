"""A job changes only the archive that it names, and only while no other job has taken that."""

import shutil
from dataclasses import replace

import pytest

from support.archive import Archive
from support.waiting import wait_until


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=2, node_count=2, byte_count=1000)


@pytest.fixture
def other_client(client, tmp_path):
    return replace(client, directory=tmp_path / "other-checkpoints")


@pytest.fixture
def other_archive(runner, tmp_path):
    return Archive(runner, tmp_path / "other-archive")


@pytest.mark.parametrize("script", ["restore save=2", "restore"])
def test_discard_does_not_apply_to_an_archive_that_it_did_not_name(client, archive, other_archive, script):
    client.collect_results("save=1", *archive.options)
    client.collect_results(script, "--discard-checkpoints", *other_archive.options)
    assert "conflicting job ids" in client.get_refusal("--resume", *archive.options)
    shutil.rmtree(client.directory)
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 1 intact"]


def test_archive_that_was_unreadable_at_the_start_keeps_its_run(client, archive):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2", "--discard-checkpoints")
    with archive.inject_fault("failing"):
        job = client.start_script("restore gate=1 save=3", "--allow-older-checkpoint", *archive.options)
        job.wait_for_output("restore 2 intact", client.rank_count)
    client.open_gate(1)
    job.wait()
    assert "step 1," in replace(client, directory=archive.directory).list_checkpoints().stdout


def test_discard_applies_to_the_named_archive_before_the_first_copy(client, archive):
    client.collect_results("save=1", *archive.options)
    job = client.start_script("restore gate=1 save=2 sleep", "--discard-checkpoints", *archive.options)
    job.wait_for_output("restore none", client.rank_count)
    with archive.inject_fault("hung"):
        client.open_gate(1)
        job.wait_for_output("save 2 ok", client.rank_count)
        job.kill_processes()
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]
    assert len(list(archive.directory.glob("archive/job-*"))) == 1


@pytest.mark.parametrize("continuation", ["killed", "sealed", "sealed_by_an_earlier_release"])
def test_resume_from_the_archive_cancels_a_discard_that_has_not_reached_it(client, other_client, archive, continuation):
    client.collect_results("save=1", *archive.options)
    job = client.start_script("restore sleep", "--discard-checkpoints", *archive.options)
    job.wait_for_output("restore none", client.rank_count)
    job.kill_processes()
    (record_path,) = (path for path in archive.directory.glob("*/*/*/record") if not any(path.parents[1].glob("ch*")))
    record = record_path.read_bytes()
    job = other_client.start_script("restore save=2 gate=1", "--resume-from", 1, *archive.options)
    wait_until(lambda: len(list(archive.directory.glob("archive/*/*/commit"))) == 2, "the copy of step 2")
    if continuation == "killed":
        job.kill_processes()
    else:
        other_client.open_gate(1)
        assert job.wait().exit_status == 0
    if continuation == "sealed_by_an_earlier_release":
        record_path.parent.mkdir(parents=True, exist_ok=True)
        record_path.write_bytes(record)
    assert "conflicting job ids" in client.get_refusal("--resume-or-start", *archive.options, script="restore save=9")
    assert "step 2, 2 ranks" in archive.list_checkpoints()


def test_mistyped_discard_on_a_reused_directory_loses_nothing(client, archive, runner):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2", "--discard-checkpoints")
    options = ("-n", 2, "--checkpoint-dir", client.directory, "--discard-checkpoints", *archive.options)
    assert runner.run_mpiexec(*options, "sh", "-c", "kill -9 $$").exit_status != 0
    assert "step 1," in archive.list_checkpoints()


def test_discard_in_a_shared_archive_leaves_the_running_jobs_directory(client, other_client, archive):
    job = client.start_script("save=1 gate=1 save=2", *archive.options)
    archive.wait_for_commit("checkpoint-1-1")
    other_client.collect_results("restore save=9", "--discard-checkpoints", *archive.options)
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, "with --discard-checkpoints" in result.stderr) == (1, True), result
    assert "conflicting job ids" in client.get_refusal("--resume", *archive.options)
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]


def test_cleanup_keeps_a_checkpoint_that_another_job_commits_meanwhile(client, other_client, archive):
    jobs = [
        client.start_script("restore gate=1 save=1 gate=2 save=2", *archive.options),
        other_client.start_script("restore gate=3 save=9", *archive.options),
    ]
    for job in jobs:
        job.wait_for_output("restore none", client.rank_count)
    first_id, second_id = (next(entry.directory.glob("*/job-*")).name[4:] for entry in (client, other_client))
    client.open_gate(1)
    archive.wait_for_commit("checkpoint-1-1")
    for gate, pattern in ((2, f"{first_id}/checkpoint-1-2/commit"), (3, f"{second_id}/checkpoint-1-1/commit")):
        archive.faults.hang_calls("rename", f"*/archive/job-{pattern}")
        client.open_gate(gate)
        archive.faults.wait_for_injection(pattern)
    # The first job reads this file between its scan of the archive and its deletions.
    archive.faults.hang_calls("open", f"*/archive/removed-{first_id}")
    archive.faults.write_rules(archive.faults.rules[1:])
    archive.faults.wait_for_injection("removed-")
    archive.faults.write_rules(archive.faults.rules[1:])
    assert jobs[1].wait().exit_status == 0
    archive.faults.clear_rules()
    assert jobs[0].wait().exit_status == 0
    assert "step 9," in replace(client, directory=archive.directory).list_checkpoints().stdout


def test_run_that_is_moved_to_a_temporary_name_stays_there(client, other_client, archive):
    client.collect_results("save=1", *archive.options)
    (path,) = archive.directory.glob("archive/job-*")
    moved_path = path.rename(path.with_suffix(".tmp"))
    other_client.collect_results("save=2", *archive.options)
    assert (moved_path.exists(), path.exists()) == (True, False)


@pytest.mark.parametrize("has_commit", [False, True])
def test_interrupted_removal_of_another_run_is_completed(client, other_client, archive, has_commit):
    client.collect_results("save=1", *archive.options)
    (path,) = archive.directory.glob("archive/job-*")
    if not has_commit:
        (path / "checkpoint-1-1" / "commit").unlink()
    moved_path = path.rename(path.with_suffix(".being-removed"))
    other_client.collect_results("save=2", *archive.options)
    assert (moved_path.exists(), path.exists()) == (False, has_commit)


def test_seal_of_a_checkpoint_that_another_job_has_deleted_fails(client, archive):
    archive.faults.hang_calls("open_new", "*/archive/*seal-1*")
    job = client.start_script("save=1", *archive.options)
    archive.faults.wait_for_injection()
    shutil.rmtree(next(archive.directory.glob("archive/job-*/checkpoint-1-1")))
    archive.faults.clear_rules()
    result = job.wait()
    assert (result.exit_status, "cannot copy the last checkpoint" in result.stderr) == (1, True), result


def test_only_one_of_two_jobs_resumes_from_a_seal(client, other_client, archive):
    client.collect_results("save=1", *archive.options)
    archive.faults.hang_calls("open_new", f"{other_client.directory.name}/*/record.tmp")
    late_job = other_client.start_script("restore save=3", "--resume", *archive.options)
    archive.faults.wait_for_injection("record.tmp")
    client.collect_results("restore save=2", "--resume", *archive.options)
    archive.faults.clear_rules()
    result = late_job.wait()
    assert (result.stdout, "another job has resumed" in result.stderr) == ("", True), result
    shutil.rmtree(client.directory)
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]


def test_going_back_in_a_backup_voids_nothing_in_the_archive(client, other_client, archive):
    client.collect_results("save=1", *archive.options)
    shutil.copytree(client.directory, other_client.directory)
    client.collect_results("restore save=2", "--resume", *archive.options)
    assert "later checkpoint of step 2" in other_client.get_refusal("--resume")
    assert other_client.collect_results("restore", "--allow-older-checkpoint") == ["restore 1 intact"]
    assert "step 2, 2 ranks" in archive.list_checkpoints()
    assert client.collect_results("restore", "--resume-from", 2, *archive.options) == ["restore 2 intact"]


@pytest.mark.parametrize(("script", "options"), [("restore save=2", ["--resume-from", 1]), ("restore", ["--resume"])])
def test_saves_without_the_archive_sort_after_its_attempts(client, other_client, archive, script, options):
    client.collect_results("save=1", *archive.options)
    for _ in range(2):
        other_client.collect_results(script, "--resume", *archive.options)
    client.collect_results("restore save=7", *options)
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 7 intact"]


def test_going_back_on_a_full_archive_can_be_undone(client, archive):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2", "--resume", *archive.options)
    shutil.rmtree(client.directory)
    with archive.inject_fault("full"):
        assert "restore 1 intact" in client.run_script("restore", "--resume-from", 1, *archive.options).stdout
    assert client.collect_results("restore", "--resume-from", 2, *archive.options) == ["restore 2 intact"]
    shutil.rmtree(client.directory)
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 2 intact"]


@pytest.mark.parametrize("names_archive", [False, True])
def test_missing_sealed_archive_needs_an_option(client, archive, tmp_path, names_archive):
    client.collect_results("save=1", *archive.options)
    archive.directory.rename(tmp_path / "unmounted")
    options = archive.options if names_archive else ()
    assert "deleted or not mounted" in client.get_refusal("--resume", *options)
    result = client.run_script("restore", "--allow-older-checkpoint", *options)
    assert (client.get_results(result), "may stay sealed" in result.stderr) == (["restore 1 intact"], True)
    assert client.collect_results("restore", "--resume", *options) == ["restore 1 intact"]


def test_moved_archive_resumes(client, archive, other_archive):
    client.collect_results("save=1", *archive.options)
    archive.directory.rename(other_archive.directory)
    assert client.collect_results("restore", "--resume", *other_archive.options) == ["restore 1 intact"]


def test_resume_that_ends_before_it_unseals_records_the_archive(client, archive):
    client.collect_results("save=1", *archive.options)
    shutil.rmtree(client.directory)
    archive.faults.hang_calls("open_new", f"{client.directory.name}/*/commit.tmp")
    job = client.start_script("restore", "--resume", *archive.options)
    wait_until(lambda: len(archive.faults.list_injections()) == client.node_count, "every node to fetch its shard")
    archive.faults.write_rules([f"open hang 0 {archive.directory}/*\n"])
    archive.faults.wait_for_injection(f"{archive.directory}/")
    job.kill_processes()
    archive.faults.clear_rules()
    client.collect_results("restore save=2", "--resume")
    assert not archive.is_sealed()


def test_archive_is_not_sealed_unless_the_checkpoint_directory_records_it(client, archive):
    job = client.start_script("save=1 gate=1", *archive.options)
    archive.wait_for_commit("checkpoint-1-1")
    archive.faults.fail_calls("open_new", f"{client.directory.name}/*/record.tmp")
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, "cannot record the seal" in result.stderr, archive.is_sealed()) == (1, True, False)


def test_branches_in_both_directories_are_refused(client, other_client, archive):
    client.collect_results("save=1")
    shutil.copytree(client.directory, other_client.directory)
    for step in (2, 3):
        other_client.collect_results(f"restore save={step}", "--resume", *archive.options)
    client.collect_results("restore save=8 save=9", "--resume")
    assert "different jobs have continued to step 9" in client.get_refusal("--resume", *archive.options)
    assert client.collect_results("restore", "--resume") == ["restore 9 intact"]


def test_last_copy_fills_an_archive_that_was_moved_away(client, archive, tmp_path):
    job = client.start_script("save=1 gate=1", *archive.options)
    archive.wait_for_commit("checkpoint-1-1")
    archive.directory.rename(tmp_path / "backup")
    client.open_gate(1)
    assert (job.wait().exit_status, archive.is_sealed()) == (0, True)


def test_archive_is_refused_as_a_checkpoint_directory(client, archive):
    client.collect_results("save=1", *archive.options)
    assert "is an archive" in replace(client, directory=archive.directory).get_refusal("--resume-or-start")


@pytest.mark.parametrize("scripts", [["restore save=2"], ["restore"], ["restore save=2", "restore save=3"]])
@pytest.mark.parametrize("is_archive", [False, True])
def test_backup_that_is_copied_over_its_discard_is_not_deleted(client, archive, tmp_path, scripts, is_archive):
    directory, options = (archive.directory, archive.options) if is_archive else (client.directory, ())
    client.collect_results("save=1", *options)
    shutil.copytree(directory, tmp_path / "backup")
    for script in scripts:
        client.collect_results(script, "--discard-checkpoints", *options)
    shutil.copytree(tmp_path / "backup", directory, dirs_exist_ok=True)
    for option in ("--resume", "--resume-or-start"):
        assert "conflicting job ids" in client.get_refusal(option, *options)
    assert "already holds a checkpoint" in client.get_refusal(*options)
    assert 1 in replace(client, directory=directory).list_kept_steps()
    client.collect_results("restore save=9", "--discard-checkpoints", *options)
    assert client.collect_results("restore", "--resume", *options) == ["restore 9 intact"]
    assert len({path.name for path in directory.glob("*/job-*")}) == 1
    assert len({path.name for path in directory.glob("*/removed-*")}) == 1


def test_remains_of_a_discard_on_an_old_disk_are_deleted(client, tmp_path):
    client.collect_results("save=1")
    shutil.copytree(client.directory / "node-1", tmp_path / "old")
    client.collect_results("restore save=2", "--discard-checkpoints")
    client.erase_disks(1)
    (tmp_path / "old").rename(client.directory / "node-1")
    assert client.collect_results("restore", "--resume") == ["restore 2 intact"]
    assert len(list(client.directory.glob("node-1/job-*"))) == 1


def test_branch_with_an_earlier_save_is_not_deleted(client, other_client, archive):
    client.collect_results("save=1")
    shutil.copytree(client.directory, other_client.directory)
    client.collect_results("restore save=9", "--resume")
    for step in (2, 3, 4):
        other_client.collect_results(f"restore save={step}", "--resume", *archive.options)
    assert "different jobs have continued to step 9" in client.get_refusal("--resume", *archive.options)
    assert client.collect_results("restore", "--resume") == ["restore 9 intact"]


def test_branch_from_a_backup_of_a_running_job_does_not_delete_its_later_save(client, other_client, archive):
    job = client.start_script("save=1 gate=1 save=9")
    job.wait_for_output("save 1 ok", client.rank_count)
    shutil.copytree(client.directory, other_client.directory, ignore=shutil.ignore_patterns("lock-*", "probe", "vote*"))
    client.open_gate(1)
    client.get_results(job.wait())
    other_client.collect_results("restore save=2", "--resume")
    other_client.collect_results("restore save=3", "--resume", *archive.options)
    assert "different jobs have continued to step 9" in client.get_refusal("--resume", *archive.options)


def test_old_directory_with_an_ancestor_of_the_archive_resumes(client, other_client, archive):
    client.collect_results("save=1 save=2", *archive.options)
    for step in (3, 4, 5):
        other_client.collect_results(f"restore save={step}", "--resume", *archive.options)
    assert client.collect_results("restore", "--resume", *archive.options) == ["restore 5 intact"]


def test_archive_that_is_mounted_again_loses_its_stale_seal(client, archive, tmp_path):
    client.collect_results("save=1", *archive.options)
    archive.directory.rename(tmp_path / "unmounted")
    client.collect_results("restore save=2", "--allow-older-checkpoint")
    assert "warning" not in client.run_script("restore save=3", "--resume").stderr
    (tmp_path / "unmounted").rename(archive.directory)
    assert client.collect_results("restore", "--resume") == ["restore 3 intact"]
    shutil.rmtree(client.directory)
    assert "is not sealed" in client.get_refusal("--resume", *archive.options)


@pytest.mark.parametrize("patterns", [["rank-1"], ["rank-*", "seal-*"]], ids=["sealed", "unsealed"])
def test_refusal_of_a_purged_archive_names_no_purged_step(client, archive, patterns):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2", "--resume", *archive.options)
    shutil.rmtree(client.directory)
    for pattern in patterns:
        for path in archive.directory.glob(f"archive/*/*/{pattern}"):
            path.unlink()
    refusal = client.get_refusal("--resume", *archive.options)
    assert "has no complete checkpoint" in refusal and "to go back" not in refusal
