"""What a restore keeps of a rank's own files."""

import os
import stat
from pathlib import Path

import pytest

from support.checkpoint_commands import CommandJob, list_results
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

ERR_IO = 35
# Name, type, permissions, link count, modification time, link target; then the size of each regular file.
LIST_FILES = "find . -printf '%p %y %m %n %T@ %l\\n' -type f -printf '%p %s\\n' | sort"


@pytest.fixture
def job(runner, tmp_path):
    return CommandJob(runner, tmp_path / "checkpoints")


def save_and_resume(job, script: str) -> Path:
    """Returns the directory that holds the restored files."""
    assert list_results(job.collect_output("directory", f"shell={script}", "save=1")) == ["save ok"]
    return Path(job.collect_output("directory", 'shell=echo "$FILES"', resume=True).strip())


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(
            "mkdir d; touch -d @1000.000000002 a; touch -d @1000.000000001 b; touch -d @-5.5 d/c; touch -d @77.1 d .",
            id="times",
        ),
        pytest.param(
            "mkdir d; echo 1 > d/a; ln -s d/a relative; ln -s /usr absolute; ln -s missing dangling; ln -s d directory;"
            "ln -s .. d/parent; ln -s loop loop; touch -h -d @12.5 relative",
            id="symbolic_links",
        ),
        pytest.param(
            "mkdir a a.b; echo 1 > a/x; ln a/x a.b/x; ln a/x z; ln -s z link; ln -P link link2", id="hard_links"
        ),
        pytest.param(
            "mkdir -p a/b c; echo 1 > a/b/x; echo 2 > y; chmod 400 a/b/x; chmod 751 y c; chmod 500 a/b; chmod 555 a",
            id="permissions",
        ),
        pytest.param("mkdir -m 1777 sticky; mkdir -m 2775 group", id="directory_bits"),
    ],
)
def test_keeps_attributes(job, tmp_path, script):
    def list_files(name):
        return f"shell={LIST_FILES} > {tmp_path / name}"

    job.excluded_names = ("restored",)
    commands = ["directory", f"shell={script}", list_files("saved"), "save=1", "shell=touch later", "restore"]
    assert list_results(job.collect_output(*commands, list_files("restored"))) == ["save ok", "restore 1 ok"]
    job.collect_output("restore", "directory", list_files("resumed"), "save=2", resume=True)
    assert (tmp_path / "restored").read_text() == (tmp_path / "saved").read_text()
    assert (tmp_path / "resumed").read_text() == (tmp_path / "saved").read_text()
    assert not list(job.directory.glob("node-0/job-*/attempt-1"))


@pytest.mark.parametrize("get_time", [os.path.getmtime, os.path.getctime])
def test_the_newest_file_stays_the_newest(job, get_time):
    directory = save_and_resume(job, "for name in c d b a; do echo 1 > $name; sleep 0.02; done")
    times = [get_time(directory / name) for name in "cdba"]
    assert times == sorted(set(times))


def test_the_newest_directory_stays_the_newest(job):
    directory = save_and_resume(job, "for name in c d b a; do mkdir $name; sleep 0.02; done")
    times = [os.path.getctime(directory / name) for name in "cdba"]
    assert times == sorted(set(times))


def test_a_link_to_the_normalized_path_follows_the_directory(job, tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "alias").symlink_to(tmp_path)
    job.directory = tmp_path / "run" / ".." / "alias" / "checkpoints"
    directory = save_and_resume(job, 'echo saved > a; ln -s "$(realpath --no-symlinks "$FILES/a")" latest')
    assert (directory / "latest").read_text() == "saved\n"


def test_an_absolute_link_into_the_directory_follows_it(job, tmp_path):
    (tmp_path / "alias").symlink_to(tmp_path)
    job.directory = tmp_path / "alias" / "checkpoints"
    directory = save_and_resume(job, 'echo saved > a; ln -s "$FILES/a" given; ln -s "$(pwd -P)/a" canonical')
    assert [os.readlink(directory / name) for name in ("given", "canonical")] == [str(directory / "a")] * 2
    assert (directory / "given").read_text() == "saved\n"


def test_holes_cost_no_space(job):
    size, offset = 2**40, 2**39 + 1
    write_middle = f"printf middle | dd of=sparse bs=1 seek={offset} status=none"
    directory = save_and_resume(job, f"printf start > sparse; {write_middle}; truncate -s {size} sparse empty")
    assert [(directory / name).stat().st_size for name in ("sparse", "empty")] == [size, size]
    with (directory / "sparse").open("rb") as file:
        assert os.pread(file.fileno(), 6, 0) == b"start\0"
        assert os.pread(file.fileno(), 8, offset - 1) == b"\0middle\0"
    assert sum(path.stat().st_blocks * stat.S_ISREG(path.stat().st_mode) for path in job.directory.rglob("*")) < 20_000


def test_a_restore_does_not_write_unchanged_files_again(job):
    job.collect_output("directory", "shell=echo 1 > a", "save=1")
    print_identity = "shell=stat -c '%i %z' a; sleep 0.02"
    before, _, after = job.collect_output(
        "directory", print_identity, "restore", print_identity, resume=True
    ).splitlines()
    assert before == after


def test_a_restore_allocates_the_memory_for_the_next_save(job):
    job.collect_output("directory", "shell=head -c 3000000 /dev/zero > a", "save=1")
    print_blocks = "shell=stat -L -c %b $(find /proc/$PPID/fd -lname '*libra-checkpoint*')"
    assert int(job.collect_output("directory", print_blocks, resume=True)) * 512 >= 3_000_000


@pytest.mark.parametrize(
    ("script", "text"),
    [
        ("mkfifo a", "a is not a regular file, a directory or a symbolic link"),
        ('rm -r "$FILES"', "No such file"),
        ('rm -r "$(dirname "$FILES")"; mkdir -p "$FILES"', "has been deleted and created again"),
    ],
)
def test_files_that_cannot_be_read_fail_the_save(job, script, text):
    output = job.collect_output("directory", "shell=touch b", "save=1", f"shell={script}", "save=2")
    assert list_results(output)[1].startswith(f"save error {ERR_IO}") and text in output
    assert job.collect_output("directory", "shell=ls", resume=True) == "b\n"


def test_a_program_may_replace_its_directory(job):
    commands = [
        "directory",
        "shell=touch a",
        "save=1",
        'shell=rm -r "$FILES"; mkdir "$FILES"; touch "$FILES/b"',
        "save=2",
    ]
    assert list_results(job.collect_output(*commands)) == ["save ok", "save ok"]
    assert job.collect_output("directory", "shell=ls", resume=True) == "b\n"


def test_asking_for_a_deleted_directory_does_not_create_it_again(job):
    commands = ["directory", "shell=touch b", "save=1", 'shell=rm -r "$FILES"', "query-directory", "save=2"]
    assert list_results(job.collect_output(*commands))[-1].startswith(f"save error {ERR_IO}")


def test_a_save_flushes_c_streams_in_the_directory_only(job):
    job.collect_output("lock-stdin", "directory", "open=log", "print=saved", "save=1", "print=later")
    assert job.collect_output("directory", "shell=cat log", resume=True) == "saved"


def test_a_file_that_is_open_during_a_restore_stays_in_the_directory(job):
    job.collect_output("directory", "shell=mkdir d; printf first > d/log", "save=1")
    job.collect_output("directory", "open=d/log", "print=undone", "restore", "print=,second", "save=2", resume=True)
    assert job.collect_output("directory", "shell=cat d/log", resume=True) == "first,second"


@requires_fortran
def test_a_save_flushes_fortran_units(job, runner, tmp_path):
    (tmp_path / "model.f90").write_text("""
use mpi_f08
use mpix
character(len=4096) :: directory, path
integer :: unit
call MPI_Init()
call MPIX_Checkpoint_get_directory(directory, len(directory))
open(newunit=unit, file=trim(directory) // '/a', access='stream')
write(path, '(2a)') trim(directory), '/b'
open(20, file=path)
write(unit) 'first,'
write(20, '(a)') 'second'
call MPIX_Checkpoint_save(1_8)
call MPI_Finalize()
end
""")
    run_checked(runner, get_tool_path("mpifort"), "model.f90", "-o", "model", cwd=tmp_path)
    run_checked(runner, get_tool_path("mpiexec"), "--checkpoint-dir", job.directory, tmp_path / "model")
    assert job.collect_output("directory", "shell=cat a b", resume=True) == "first,second\n"
