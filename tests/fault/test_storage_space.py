"""The checkpoint directory and the archive need no more space than the manual says, and a full one blocks no resume."""

import errno
import os
import shlex
import shutil
from dataclasses import replace

import pytest


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=1, node_count=1, byte_count=1000)


def run_on_file_system(client, unshare_option, mount_arguments, *commands):
    """Each of `commands` is a list of arguments or a line for the shell."""
    client.directory.mkdir(exist_ok=True)
    mount = ["mount", *mount_arguments, client.directory]
    if client.runner.run_command("unshare", unshare_option, *mount).exit_status != 0:
        pytest.skip("this file system cannot be mounted")
    lines = [line if isinstance(line, str) else shlex.join(map(str, line)) for line in (mount, *commands)]
    return client.runner.run_command(
        "unshare", unshare_option, "sh", "-ec", "\n".join(lines), cwd=client.directory.parent
    )


def list_archived_names(archive):
    return sorted(path.name for path in archive.directory.glob("archive/job-*/checkpoint-*"))


def start_blocked_copy(client, archive, script, *options):
    """Returns a job whose first copy is about to write its shard."""
    archive.faults.hang_calls("open_new", f"{archive.directory.name}/*/copy-rank-0.tmp")
    job = client.start_script(script, *options, *archive.options)
    archive.faults.wait_for_injection("copy-rank-0.tmp")
    return job


def test_resumes_without_a_free_inode(client):
    fill = f"for index in $(seq 100); do touch {client.directory}/filler-$index 2>/dev/null || break; done"
    commands = (client.create_command("save=1"), fill, client.create_command("restore", "--resume"))
    result = run_on_file_system(client, "-Urm", ["-t", "tmpfs", "-o", "nr_inodes=60", "tmpfs"], *commands)
    assert client.get_results(result) == ["save 1 ok", "restore 1 intact"]


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("mkfs.xfs"), reason="it needs root and mkfs.xfs")
def test_resumes_on_a_full_xfs(client, tmp_path):
    image_path = tmp_path / "image"
    with image_path.open("wb") as image:
        image.truncate(300 << 20)
    assert client.runner.run_command("mkfs.xfs", "-q", image_path).exit_status == 0
    fill = f"""cd {client.directory}; index=0
        for size in 16M 1M 64k 4k; do while fallocate -o $index -l $size filler 2>/dev/null; do
        index=$(stat -c %s filler); done; done; cd .."""
    commands = (client.create_command("save=1"), fill, client.create_command("restore", "--resume"))
    result = run_on_file_system(client, "-m", ["-o", "loop", image_path], *commands)
    assert client.get_results(result) == ["save 1 ok", "restore 1 intact"]


def test_end_of_a_job_is_recorded_on_a_full_disk(client, archive):
    program = shlex.join(map(str, client.create_program_arguments("save=1")))
    script = f"{program}; cat /dev/zero >{client.directory}/filler 2>/dev/null; true"
    mpiexec = client.create_command("")[:-2]
    result = run_on_file_system(
        client,
        "-Urm",
        ["-t", "tmpfs", "-o", "size=2m", "tmpfs"],
        [*mpiexec, *archive.options, "sh", "-c", script],
        f"rm {client.directory}/filler",
        shlex.join(map(str, [*mpiexec, "--resume-or-start", "sh", "-c", script])) + " || true",
        client.create_command("restore save=2", "--resume"),
    )
    assert client.get_results(result) == ["save 1 ok", "restore 1 intact", "save 2 ok"]
    assert ("a job that has finished" in result.stderr, archive.is_sealed()) == (True, False)


def test_remains_of_killed_copies_are_deleted_before_a_copy(client, archive):
    client.collect_results("save=1", *archive.options)
    (series_path,) = archive.directory.glob("archive/job-*")
    paths = [
        series_path / "attempt-1/copy-rank-1.tmp",
        series_path / "checkpoint-1-2/rank-0",
        series_path.with_name("job-0000000000000001") / "checkpoint-1-1/rank-0",
    ]
    client.collect_results("restore save=2", "--resume")
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    start_blocked_copy(client, archive, "restore", "--resume")
    assert [path for path in paths if path.exists()] == []


def test_given_up_checkpoint_leaves_the_archive_before_a_later_one_is_copied(client, archive):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2 save=3", "--resume")
    client.collect_results("restore", "--resume", *archive.options)
    client.collect_results("restore", "--resume-from", 2, *archive.options)
    assert list_archived_names(archive) == ["checkpoint-1-1", "checkpoint-2-1", "checkpoint-2-2"]
    start_blocked_copy(client, archive, "restore save=4", "--resume")
    assert list_archived_names(archive) == ["checkpoint-1-1", "checkpoint-2-1"]


def test_going_back_to_an_archived_step_keeps_two_checkpoints(client, archive):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2 save=3", "--resume")
    client.collect_results("restore", "--resume", *archive.options)
    client.collect_results("restore", "--resume-from", 1, *archive.options)
    assert [path.name for path in client.find_files(0, "checkpoint-*")] == ["checkpoint-1-1", "checkpoint-2-1"]
    assert client.collect_results("restore", "--resume-from", 3, *archive.options) == ["restore 3 intact"]


@pytest.mark.parametrize("node_count", [1, 2])
def test_going_back_to_an_old_archive_needs_space_for_three_checkpoints(client, archive, node_count):
    client = replace(client, rank_count=node_count, node_count=node_count, byte_count=2 << 20)
    options = ("--checkpoint-redundancy", 0)  # The size of a fragment depends on its compression.
    result = run_on_file_system(
        client,
        "-Urm",
        ["-t", "tmpfs", "-o", f"size={7 * node_count}m", "tmpfs"],
        client.create_command("save=1", *archive.options, *options),
        client.create_command("save=2 save=3", "--resume", *options),
        client.create_command("restore", "--resume-from", 1, *archive.options, *options),
        f"test $(ls -d {client.directory}/node-0/job-*/checkpoint-* | wc -l) = 3",
        client.create_command("save=4", "--resume", *options),
        client.create_command("restore", "--resume", *options),
    )
    assert client.get_results(result)[3:] == ["restore 1 intact", "save 4 ok", "restore 4 intact"]


def test_a_save_that_evicts_and_still_fails_keeps_the_newest_given_up_checkpoint(client, archive):
    client.collect_results("save=1", *archive.options)
    client.collect_results("save=2 save=3", "--resume")
    client.collect_results("restore", "--resume-from", 1, *archive.options)
    archive.faults.fail_calls("open_new", f"{client.directory.name}/*/rank-0.tmp", errno.ENOSPC)
    assert "No space left" in client.collect_results("save=4", "--resume")[0]
    assert client.collect_results("restore", "--resume-from", 3) == ["restore 3 intact"]


def test_series_without_a_commit_record_is_deleted_from_the_archive(client, archive):
    start_blocked_copy(client, archive, "save=1").kill_processes()
    archive.faults.clear_rules()
    shutil.rmtree(client.directory)
    (series_path,) = archive.directory.glob("archive/job-*")
    client.collect_results("save=2", *archive.options)
    assert (series_path.exists(), archive.is_sealed()) == (False, True)


def test_remains_of_a_discarded_run_are_deleted_before_a_copy(client, archive):
    client.collect_results("save=1", *archive.options)
    client.collect_results("restore save=2", "--resume", *archive.options)
    (series_path,) = archive.directory.glob("archive/job-*")
    paths = [series_path / "attempt-2/copy-rank-1.tmp", series_path / "checkpoint-2-2/rank-0"]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    start_blocked_copy(client, archive, "save=9", "--discard-checkpoints")
    assert [path for path in paths if path.exists()] == []
    assert sorted(path.parent.name for path in series_path.glob("*/commit")) == ["checkpoint-1-1", "checkpoint-2-1"]


def test_the_space_reserve_is_synced(client, disk_faults):
    disk_faults.delay_calls("fsync", "checkpoints/node-0/reserve/bytes", 1)
    client.collect_results("save=1")
    assert any("reserve/bytes" in line for line in disk_faults.list_injections())


@pytest.fixture
def large_client(client):
    """One checkpoint without redundancy takes 8 MiB."""
    return replace(client, rank_count=4, node_count=4, byte_count=2 << 20)


def run_with_space_for_three_checkpoints(client, *commands):
    return run_on_file_system(client, "-Urm", ["-t", "tmpfs", "-o", "size=26m", "tmpfs"], *commands)


def test_a_save_evicts_the_copies_of_shards_that_have_moved(large_client):
    options = ("--checkpoint-redundancy", 0)
    result = run_with_space_for_three_checkpoints(
        large_client,
        large_client.create_command("save=1 save=2", *options),
        replace(large_client, node_count=2).create_command("restore save=3", "--resume", *options),
        replace(large_client, node_count=2).create_command("restore", "--resume-from", 2, *options),
    )
    assert large_client.get_results(result)[2:] == ["restore 2 intact", "save 3 ok", "restore 2 intact"]


@pytest.mark.parametrize("is_committed", [False, True], ids=["before_commit", "before_deletion"])
def test_a_resume_evicts_what_an_interrupted_save_has_left(large_client, is_committed):
    """Copies put the files of step 1 back, or those of a fourth save without its records."""
    options = ("--checkpoint-redundancy", 0)
    directory = large_client.directory.name
    restore_files = (
        "cp -a copy/$path $path" if is_committed else "mkdir ${path%1-1}2-2; cp copy/$path/rank-* ${path%1-1}2-2"
    )
    result = run_with_space_for_three_checkpoints(
        large_client,
        large_client.create_command("save=1 save=2", *options),
        f"paths=$(echo {directory}/*/*/checkpoint-1-1); mkdir copy; cp -a {directory} copy",
        large_client.create_command("save=3", "--resume", *options),
        f"for path in $paths; do {restore_files}; done",
        replace(large_client, node_count=2).create_command("restore", "--resume", *options),
        f"ls {directory}/node-3/*/checkpoint-1-2/rank-3",
    )
    assert large_client.get_results(result)[3:] == ["restore 3 intact"]


def test_the_previous_checkpoint_keeps_no_copies_of_shards_that_have_moved(large_client):
    options = ("--checkpoint-redundancy", 0)
    two_node_client = replace(large_client, node_count=2)
    result = run_with_space_for_three_checkpoints(
        large_client,
        large_client.create_command("save=1", *options),
        two_node_client.create_command("save=2", "--resume", *options),
        two_node_client.create_command("restore", "--resume-from", 1, *options),
        two_node_client.create_command("restore save=3", "--resume-from", 2, *options),
    )
    assert large_client.get_results(result)[2:] == ["restore 1 intact", "restore 2 intact", "save 3 ok"]
