"""Before ranks continue from a checkpoint, their later changes to files are undone (docs/output-files.md)."""

import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support.buffered_files import build_cpp_program
from support.image_job import needs_images, read_job_id
from support.moves import drain_hosts
from support.scripted_saves import ABORT, ScriptedJob, read_removed_files, read_tree
from support.waiting import wait_until

PREPARE = "0:seq 3 > log; mkdir data; echo x > data/file; seq 5 > table; ln -s table link; seq 100000 > large"


def create_python_step(source):
    return f"0:{sys.executable} -c {shlex.quote(source)}"


CHANGES = {
    "append": "0:echo later >> log",
    "append_from_all_ranks": "*:echo later >> log",
    "stream_of_a_child": "0:seq 7 9 >> log",
    "truncate": "0:wc -l < log > count; cat count > log",
    "exclusive_creation": "0:set -C; echo new > new; mkdir directory; echo new > directory/new",
    "rename": "0:mv log log.1; echo later >> log.1; echo fresh >> log",
    "rename_and_compress": "0:mv log moved && mv data directory && gzip -n moved directory/file",
    "rename_directory": "0:mv data moved; echo y >> moved/file; mkdir data; echo z >> data/file",
    "replace": "0:sed -i s/3/33/ table",
    "copy": "0:cp log backup; cp table log",
    "remove": "0:cat data/file link > joined; rm -r data link",
    "hard_link": "0:ln log alias; echo later >> alias",
    "overwrite": "0:dd if=large of=large bs=1000 skip=400 seek=100 count=300 conv=notrunc status=none",
    "closed_descriptors": create_python_step("import subprocess; subprocess.run('echo later >> log', shell=True)"),
    "mapping": create_python_step("import mmap; file = open('table', 'r+'); mmap.mmap(file.fileno(), 0)[2] += 1"),
}


@pytest.fixture
def job(runner, tmp_path):
    directory = tmp_path / "work"
    directory.mkdir()
    return ScriptedJob(runner, directory)


def run_without_libra(job, directory):
    directory.mkdir()
    for step in job.steps:
        rank, separator, command = step.partition(":")
        for _ in range(0 if not separator else job.rank_count if rank == "*" else 1):
            subprocess.run(["sh", "-c", command], cwd=directory, check=True, env={**os.environ, "CONTINUE": "1"})
    return read_tree(directory)


def change_later(path, text):
    """Returns once the change has a later time than the end of the job, by the file system's coarse clock."""
    end_time_ns = max(stamp.stat().st_mtime_ns for stamp in path.parent.glob(".libra-journal-*/ended-*"))
    contents = path.read_text() + text
    wait_until(lambda: path.write_text(contents) and path.stat().st_mtime_ns > end_time_ns, "a later time")


@pytest.mark.parametrize("change", CHANGES)
def test_a_restart_gives_the_files_of_an_undisturbed_run(job, tmp_path, change):
    job.steps = [PREPARE, "save", CHANGES[change], "crash"]
    assert " to step 2" in job.run_job().stderr
    assert job.read_files() == run_without_libra(job, tmp_path / "reference")


def run_with_move(job, agent_events, steps_before, steps_after):
    gate_path = job.directory.parent / "gate"
    job.steps = [PREPARE, "save", *steps_before, f"gate={gate_path}", *steps_after]
    process = job.start_job("--spare-nodes", 1)
    process.wait_for_output("waiting at the gate", job.rank_count)
    agent_events.wait_for_members(3)
    drain_hosts(job.runner, read_job_id(process.find_rank(0).parent_pid), "node-1")
    gate_path.touch()
    return process.wait()


@needs_images
@pytest.mark.parametrize("later_change", ["0:echo later >> moved", "0:touch -c moved table"], ids=["write", "touch"])
def test_files_that_change_before_and_after_a_move_are_rolled_back(job, agent_events, tmp_path, later_change):
    result = run_with_move(job, agent_events, ["0:mv log moved; echo 6 >> table"], [later_change, "crash"])
    assert result.exit_status == 0 and " to step 2" in result.stderr, result
    assert job.read_files() == run_without_libra(job, tmp_path / "reference")


@needs_images
def test_a_change_after_the_end_of_a_job_that_has_moved_refuses_the_resume(job, agent_events):
    assert run_with_move(job, agent_events, ["0:echo later >> log"], [ABORT]).exit_status == 3
    change_later(job.directory / "log", "user\n")
    assert "modified it since the job ended" in job.get_refusal()


def test_keeps_what_it_removes_until_later_checkpoints(job):
    job.run_until_abort("0:echo early > log", "save", "0:echo $$ >> log; echo $$ > crash.txt", ABORT)
    files = job.read_files()
    result = job.run_resume()
    assert read_removed_files(result) == files != job.read_files()
    job.steps += ["save", "save"]
    job.run_resume()
    assert not list(job.directory.glob(".libra-journal-*/removed-*"))


def test_restores_the_modification_time_and_holes(job):
    prepare = "0:truncate -s 1G sparse; echo end >> sparse; touch -d 2020-01-01 sparse"
    job.run_until_abort(prepare, "save", '0:test -n "$CONTINUE" || echo short > sparse', ABORT)
    job.run_resume()
    status = (job.directory / "sparse").stat()
    assert (status.st_size, status.st_blocks < 10_000, status.st_mtime < 1.6e9) == (2**30 + 4, True, True)


def test_the_start_counts_as_a_checkpoint(job):
    (job.directory / "input").write_text("input\n")
    job.steps = ["0:echo line >> log; mv input used", "crash"]
    assert "to the job's start" in job.run_job().stderr
    assert job.read_files() == {"log": "line\n", "used": "input\n"}


@pytest.mark.parametrize(("option", "line_count"), [("--resume-or-start", 1), ("--max-restarts=1", 2)])
def test_only_a_repeated_job_undoes_one_that_saved_nothing(job, option, line_count):
    job.run_until_abort("0:echo line >> log", ABORT, "save")
    job.run_resume(option)
    assert job.read_files() == {"log": "line\n" * line_count}
    assert len(list(job.directory.glob(".libra-journal-*"))) == 1


def test_a_start_with_an_emptied_checkpoint_directory_undoes_nothing(job):
    job.steps = ["save", "0:echo line >> log"]
    job.run_job()
    shutil.rmtree(job.directory / "saves")
    job.run_resume("--resume-or-start")
    assert job.read_files() == {"log": "line\n" * 2}


def test_a_job_without_checkpoints_restarts_from_its_own_files(job):
    job.steps = ["0:echo line >> log", "crash"]
    job.run_job("--checkpoint-mode", "application", NO_CHECKPOINTS="1")
    assert job.read_files() == {"log": "line\n" * 2}
    assert not list(job.directory.rglob(".libra-journal-*"))


@pytest.mark.parametrize("glob", ["record", "rec*", "./logs", "logs/r[a-e]cord", "*/logs/*", "{directory}/alias/"])
def test_an_excluded_file_is_not_rolled_back(job, glob):
    (job.directory / "logs").mkdir()
    (job.directory / "alias").symlink_to("logs")
    job.steps = ["save", "0:echo line >> logs/record; echo line >> log", "crash"]
    job.run_job("--rollback-exclude", "other", "--rollback-exclude", glob.format(directory=job.directory))
    assert job.read_files() == {"logs/record": "line\n" * 2, "log": "line\n", "alias": "-> logs"}


def test_the_environment_excludes_files(job):
    job.steps = ["save", "0:echo line | tee -a first second >> log", "crash"]
    job.run_job(LIBRA_ROLLBACK_EXCLUDE="first::s*d")
    assert job.read_files() == {"first": "line\n" * 2, "second": "line\n" * 2, "log": "line\n"}


@pytest.mark.parametrize(
    ("name", "change", "reason"),
    [
        ("log", lambda path: change_later(path, "user\n"), "modified it since the job ended"),
        ("new", lambda path: change_later(path, "user\n"), "modified it since the job ended"),
        ("log", Path.unlink, "moved, removed or replaced it"),
        ("log", lambda path: Path(shutil.copy(path, path.with_name("copy"))).replace(path), "or replaced it"),
        ("log", lambda path: path.write_text("e"), "had 6 bytes then, but something else has cut it to 1"),
    ],
)
def test_a_file_that_something_else_has_changed_refuses_the_resume(job, name, change, reason):
    job.run_until_abort("0:echo early > log", "save", "0:echo later | tee -a log new >> other", ABORT)
    change(job.directory / name)
    refusal = job.get_refusal()
    assert f"{job.directory / name} " in refusal and reason in refusal
    contents = job.read_files().get(name, "")
    job.run_resume("--resume", *shlex.split(refusal.partition(", pass ")[2]))
    assert (job.read_files()[name], job.read_files()["other"]) == (contents + "later\n", "later\n")


def test_a_renamed_file_that_something_else_has_moved_refuses_the_resume(job):
    job.run_until_abort("0:echo early > partial", "save", "0:mv partial complete", ABORT)
    (job.directory / "complete").rename(job.directory / "archived")
    assert f"{job.directory / 'partial'} was renamed or removed after it" in job.get_refusal()


def test_finished_files_may_be_moved_or_removed(job):
    job.run_until_abort("0:echo 1 > first; echo 2 > second", "save", "0:echo 3 > third", ABORT)
    (job.directory / "first").rename(job.directory / "archived")
    change_later(job.directory / "second", "user\n")
    (job.directory / "third").unlink()
    job.run_resume()
    assert job.read_files() == {"archived": "1\n", "second": "2\nuser\n", "third": "3\n"}


def test_a_created_directory_keeps_the_files_of_others(job):
    job.run_until_abort("save", "0:mkdir -p plots; echo job >> plots/job", ABORT)
    (job.directory / "plots/user").write_text("user\n")
    job.run_resume()
    assert job.read_files() == {"plots/job": "job\n", "plots/user": "user\n"}


def test_goes_back_to_each_kept_checkpoint(job):
    job.steps = [step for number in range(4) for step in (f"0:echo {number} >> log; seq {number} > state", "save")]
    job.run_job()
    files = job.read_files()
    job.steps[6] = f"0:cp log {job.directory.parent}/log; cp state {job.directory.parent}/state; " + job.steps[6][2:]
    job.run_resume("--resume-from", 6)
    assert job.read_files() == files
    assert [(job.directory.parent / name).read_text() for name in ("log", "state")] == ["0\n1\n2\n", "1\n2\n"]


def test_a_return_to_a_given_up_checkpoint_brings_back_its_output(job):
    job.steps = [PREPARE, "save", "0:echo $$ >> log", ABORT, "0:echo $$ > table; mv data moved; rm large", "save"]
    job.run_job(CONTINUE="1")
    files = job.read_files()
    job.run_job("--resume-from", 2, expected_status=3)
    assert job.read_files()["data/file"] == "x\n"
    job.run_resume("--resume-from", 6)
    assert job.read_files() == files


def test_a_checkpoint_whose_records_are_pruned_names_a_file(job, tmp_path):
    job.run_until_abort("0:echo 1 >> log", "save", ABORT, *["0:echo 2 >> log", "save"] * 3)
    shutil.copytree(job.directory / "saves", tmp_path / "backup", symlinks=True)
    job.run_resume()
    shutil.rmtree(job.directory / "saves")
    (tmp_path / "backup").rename(job.directory / "saves")
    assert f"{job.directory / 'log'} has changed since, and its undo records no longer reach" in job.get_refusal()


@pytest.mark.parametrize("command", [": > history", "rm history", "echo > new; mv new history", "mv history old"])
def test_keeps_an_open_file_that_the_restarted_program_destroys(job, command):
    """The rank inherits the open file from its wrapper, which runs again at the restart."""
    script = f'test $LIBRA_RESTART_COUNT = 0 || {{ {command}; }}; exec "$@" >> history'
    job.rank_count, job.steps = 1, ["0:echo first", "save", "0:echo second", "crash", "save", "save", "save"]
    result = job.run_job("sh", "-c", script, "sh")
    copy_name = "old" if "old" in command else "history.before-restart-1"
    assert {name: text.lstrip() for name, text in job.read_files().items()} == {
        "history": "second\n",
        copy_name: "first\n",
    }
    assert (f"its earlier contents are in {job.directory / copy_name}" in result.stderr) == (copy_name != "old")


def test_a_change_fails_if_its_record_cannot_be_synced(job, tmp_path):
    """The record is durable before the change, or a power loss could keep only the change."""
    if shutil.which("strace") is None:
        pytest.skip("strace is not installed")
    commands = "echo later >> log; true > table; rm link; mv large moved; echo new > new; mkdir directory; true"
    tracer = f"strace -f -o /dev/null -e inject=fdatasync:error=EIO sh -c {shlex.quote(commands)}"
    job.steps = [PREPARE, "save", f"0:{tracer}"]
    job.run_job()
    job.steps = [PREPARE]
    assert job.read_files() == run_without_libra(job, tmp_path / "reference")


def test_deleted_records_give_a_warning_and_fail_no_write(job):
    job.run_until_abort("0:echo 1 >> log", "save", "0:{ rm -r .libra-journal-*; echo 2; } >> log", ABORT)
    for root in job.directory.glob(".libra-journal-*"):
        shutil.rmtree(root)
    job.steps[2] = "0:exec 3>> log; echo 3 >&3; rm -r .libra-journal-*; echo new > new"
    assert "are missing, so no file is rolled back to step 2" in job.run_resume().stderr
    assert job.read_files() == {"log": "1\n2\n3\n", "new": "new\n"}


def test_keeps_a_growing_file_that_the_restarted_program_creates_afresh(job, runner):
    statements = """
        int64_t step; int found;
        std::ofstream("log") << "header\\n";
        MPIX_Checkpoint_register("level", &level, sizeof level);
        MPIX_Checkpoint_restore(&step, &found);
        if (!found) { std::ofstream("log", std::ios::app) << "record\\n"; MPIX_Checkpoint_save(1); raise(SIGKILL); }"""
    statements = f'assert(chdir("{job.directory}") == 0);' + statements
    build_cpp_program(runner, job.directory.parent, statements, includes="#include <csignal>")
    result = runner.run_mpiexec("--checkpoint-dir", "saves", "../model", cwd=job.directory)
    assert result.exit_status == 0 and "log.before-restart-1" in result.stderr, result
    assert job.read_files() == {"log": "header\n", "log.before-restart-1": "header\nrecord\n"}


def test_the_records_outlive_the_checkpoint_directory(job, tmp_path):
    job.steps = ["0:echo 1 >> log", "save", "0:echo 2 >> log", ABORT]
    job.run_job("--archive-dir", tmp_path / "archive", expected_status=3)
    shutil.rmtree(job.directory / "saves")
    job.run_resume("--archive-dir", tmp_path / "archive", "--resume")
    assert job.read_files() == {"log": "1\n2\n"}


@pytest.mark.parametrize("command", [["cp", "-a"], ["mv"]])
def test_follows_a_copied_or_moved_working_directory(job, tmp_path, command):
    job.run_until_abort("0:echo 1 >> log; echo old > state", "save", "0:echo 2 >> log; mv state used", ABORT)
    original, files = job.directory, job.read_files()
    job.directory = tmp_path / "second"
    subprocess.run([*command, original, job.directory], check=True)
    job.run_resume()
    assert job.read_files() == files
    assert not original.exists() or read_tree(original) == files


def test_undoes_changes_on_another_file_system(job):
    if not os.access("/dev/shm", os.W_OK) or os.stat("/dev/shm").st_dev == job.directory.stat().st_dev:
        pytest.skip("/dev/shm is no second file system")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        job.steps = ["0:echo 1 > file", "save", f"0:cat file >> {directory}/log; mv file {directory}", "crash"]
        job.run_job()
        for pointer in job.directory.glob(".libra-journal-*/root-*"):
            shutil.rmtree(pointer.readlink())
        assert (job.read_files(), read_tree(Path(directory))) == ({}, {"log": "1\n", "file": "1\n"})


def test_a_rank_that_is_late_for_an_isave_keeps_its_output(job):
    """Rank 0 creates one shared file and extends another after the save, before rank 1 writes them ahead of it."""
    write = "printf {0} | dd of={1} seek={2} bs=1 conv=notrunc status=none".format
    job.steps = [
        "0:printf old > extended",
        "1:while test ! -e ready; do sleep 0.01; done",
        f"1:{write('late', 'created', 4)}; {write('late', 'extended', 7)}",
        "isave",
        f"0:{write('next', 'created', 0)}; {write('next', 'extended', 3)}; touch ready",
        "wait",
        "crash",
    ]
    job.run_job()
    assert job.read_files() == {"created": "nextlate", "extended": "oldnextlate", "ready": ""}


class TestFullDisk:
    """The working directory is a file system of 4 MiB, in a mount namespace that outlives the jobs."""

    @pytest.fixture(autouse=True)
    def mount_small_disk(self, job, runner, tmp_path):
        script = f"mount -t tmpfs -o size=4m tmpfs {job.directory} && echo ready; exec cat"
        if subprocess.run(["unshare", "-Urm", "true"], capture_output=True).returncode != 0:
            pytest.skip("mount namespaces are unavailable")
        holder = runner.start_command("unshare", "-Urm", "sh", "-c", script, stdin=subprocess.PIPE)
        holder.wait_for_output("ready")
        pid, directory = holder.process.pid, job.directory
        job.prefix = ["nsenter", "-t", pid, "-U", "-m", "--preserve-credentials", "env", "-C", directory]
        job.directory = Path(f"/proc/{pid}/root{directory}")
        (tmp_path / "saves").mkdir()
        (job.directory / "saves").symlink_to(tmp_path / "saves")

    def test_a_change_without_space_for_its_record_fails_by_name(self, job):
        job.steps = ["0:seq 400000 > state", "save", "0:echo new > state"]
        result = job.run_job(expected_status=3)
        assert "state fails, because its undo record cannot be written: the disk or the quota is full" in result.stderr
        assert job.read_files()["state"].endswith("\n400000\n")

    def test_a_rollback_without_space_names_the_file_and_can_be_repeated(self, job):
        (job.directory / "ballast").write_bytes(bytes(1_500_000))
        job.run_until_abort("0:echo early > log", "save", "0:seq 250000 >> log", ABORT)
        files = job.read_files()
        refusal = job.get_refusal()
        assert "/log: No space left" in refusal
        (job.directory / "ballast").unlink()
        job.steps[2] = "0:echo later >> log"
        job.run_resume()
        assert job.read_files() == {"log": "early\nlater\n"}
        assert [path.read_text() for path in job.directory.glob(".libra-journal-*/removed-*/log")] == [files["log"]]


def test_keeps_an_open_file_that_the_resumed_program_truncates_on_another_disk(job, tmp_path):
    script = 'test -z "$CONTINUE" || : > history; exec "$@" >> history'
    options = ("--archive-dir", tmp_path / "archive", "sh", "-c", script, "sh")
    job.rank_count, job.steps = 1, ["0:echo first", "save", ABORT, "0:echo second", "save"]
    job.run_job(*options, expected_status=3)
    shutil.rmtree(job.directory)
    job.directory.mkdir()
    result = job.run_resume("--resume", *options)
    assert job.read_files() == {"history": "second\n", "history.before-restart-1": "first\n"}
    assert "history.before-restart-1" in result.stderr
