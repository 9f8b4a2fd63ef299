"""A rank's own files are restored although the checkpoint directory's disk has no space for them."""

import shlex

import pytest

from support.checkpoint_commands import CommandJob, list_results

# The resumed job needs little space, and the files 3 MB.
CREATE_FILES = 'shell=head -c 3000000 /dev/urandom > data; md5sum data > sum; ln -s "$FILES/data" link'
CHECK_FILES = 'shell=md5sum --quiet -c sum && cmp link "$FILES/data" && echo intact'


@pytest.fixture
def job(runner, tmp_path):
    for name in ("checkpoints", "overflow"):
        (tmp_path / name).mkdir()
    command_job = CommandJob(runner, tmp_path / "checkpoints", rank_count=2)
    if runner.run_command("unshare", "-Urm", *create_mount_command(command_job.directory)).exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    return command_job


def create_mount_command(directory):
    return ["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", directory]


def get_overflow_parent(job):
    return job.directory.with_name("overflow")


def format_fill_command(job):
    return f"cat /dev/zero >> {shlex.quote(str(job.directory / 'filler'))} 2> /dev/null; true"


def run_on_small_disk(job, *commands):
    script = " && ".join(shlex.join(map(str, command)) for command in [create_mount_command(job.directory), *commands])
    return job.runner.run_command(
        "unshare", "-Urm", "sh", "-c", script, environment={"TMPDIR": str(get_overflow_parent(job))}
    )


def resume_on_full_disk(job, *commands, after=()):
    """The files of the first attempt are deleted before the disk is filled, so the restart frees nothing."""
    save = job.create_command("directory", CREATE_FILES, "save=1", "shell=rm data")
    return run_on_small_disk(
        job, save, ["sh", "-c", format_fill_command(job)], job.create_command(*commands, resume=True), *after
    )


@pytest.mark.parametrize("calls", [["restore", "directory"], ["directory", "restore"], ["directory"]], ids=str)
def test_restores_files_on_a_disk_that_stays_full(job, calls):
    result = resume_on_full_disk(job, "fatal", *calls, CHECK_FILES)
    assert result.exit_status == 0 and result.stdout.count("intact") == 2, result
    assert result.stderr.count(f"the rank's files are in {get_overflow_parent(job)}/") == 2
    assert not list(get_overflow_parent(job).iterdir())


def test_saves_the_moved_files_once_there_is_space(job):
    job.excluded_names = ("filler",)
    commands = ["directory", f"shell=rm -f {job.directory / 'filler'}", "restore", "shell=touch later", "save=2"]
    check = job.create_command("directory", CHECK_FILES, "shell=ls later", resume=True)
    result = resume_on_full_disk(job, "fatal", *commands, after=[check])
    assert result.exit_status == 0 and result.stdout.count("intact") == result.stdout.count("later") == 2, result


def test_a_returned_path_stays_valid_when_the_files_move(job):
    job.rank_count = 1
    fill = f"shell=rm data; {format_fill_command(job)}"
    free = f'shell=rm {job.directory / "filler"}; ln -s "$FILES/data" new_link'
    first_job = job.create_command(
        "fatal", "directory", CREATE_FILES, "save=1", fill, "restore", CHECK_FILES, free, "save=2"
    )
    result = run_on_small_disk(job, first_job, job.create_command("directory", "shell=cmp new_link data", resume=True))
    assert result.exit_status == 0 and "intact" in result.stdout, result
    assert list_results(result.stdout) == ["save ok", "restore 1 ok", "save ok"]


@pytest.mark.parametrize("victim", ["$rank", "$agent", "$launcher"])
def test_a_killed_job_leaves_no_overflow_directory(job, victim):
    job.rank_count = 1
    find_processes = "rank=$PPID; agent=$(cut -d' ' -f4 /proc/$rank/stat); launcher=$(cut -d' ' -f4 /proc/$agent/stat)"
    # The agent and the launcher forward the warning, so both must live until it is in the stderr file.
    wait_for_warning = "until grep -q 'files are in' /proc/$launcher/fd/2; do sleep 0.01; done"
    script = f"{find_processes}; {wait_for_warning}; kill -9 {victim}; sleep 60"
    result = resume_on_full_disk(job, "directory", CHECK_FILES, f"shell={script}")
    assert result.exit_status != 0 and "the rank's files are in" in result.stderr
    assert not list(get_overflow_parent(job).iterdir())


def test_a_working_subdirectory_follows_the_files(job):
    job.rank_count = 1
    fill = f"shell=rm data; {format_fill_command(job)}"
    commands = ["shell=mkdir d", "chdir=d", "shell=head -c 3000000 /dev/urandom > data", "save=1", fill, "restore"]
    result = run_on_small_disk(job, job.create_command("fatal", "directory", *commands, "shell=wc -c < data"))
    assert result.exit_status == 0 and "the rank's files are in" in result.stderr, result
    assert result.stdout.splitlines()[-1] == "3000000"
