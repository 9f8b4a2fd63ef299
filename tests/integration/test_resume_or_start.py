"""--resume-or-start continues only an unfinished job of the same command, and every resume says so."""

import re
import shlex
from datetime import datetime, timezone

import pytest

from support.checkpoint_commands import CommandJob
from support.paths import get_program_path
from support.waiting import wait_until

# It ends with a failure unless gate-1 is open.
WRAPPER = f'#!/bin/sh\n{get_program_path("checkpoint_client")} 1000 restore "$@" && test -e gate-1 || kill -9 $$\n'


@pytest.fixture
def client(checkpoint_client):
    return checkpoint_client


@pytest.fixture
def run_program(client, runner, tmp_path):
    """Runs a command in a directory. `a/model`, `a/other` and `b/model` are programs."""
    for name in ("a/model", "a/other", "b/model"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(WRAPPER.replace("gate-1", str(tmp_path / "gate-1")))
        (tmp_path / name).chmod(0o700)

    def run(command, directory="a", option="--resume-or-start"):
        options = ["-n", 2, "--virtual-nodes", 2, "--checkpoint-dir", client.directory, "--max-restarts", 0, option]
        return runner.run_mpiexec(*options, *command.split(), cwd=tmp_path / directory)

    return run


def check_is_refused(result, reason):
    assert (result.exit_status != 0, result.stdout, result.stderr.count("\n")) == (True, "", 1), result
    assert all(text in result.stderr for text in (reason, "step 7", "--resume ", "--discard-checkpoints")), result


def test_an_unfinished_job_resumes_with_its_step_and_time(client, run_program):
    start_time = datetime.now(timezone.utc).replace(microsecond=0)
    assert "resuming" not in run_program("./model save=7").stderr
    end_time = datetime.now(timezone.utc)
    client.open_gate(1)
    result = run_program("a/model save=7", directory=".")
    assert (result.exit_status, result.stdout.count("restore 7 intact")) == (0, 2), result
    match = re.fullmatch(r"mpiexec: resuming from step 7, saved at (.*) UTC\n", result.stderr)
    assert start_time <= datetime.fromisoformat(f"{match[1]}+00:00") <= end_time


def test_a_script_with_a_working_directory_per_submission_resumes(run_program, tmp_path):
    for name in ("a", "b"):
        (tmp_path / name / "namelist").write_text(f"job_name = {name}")
    run_program(f"{tmp_path}/a/model save=7", "a")
    assert run_program(f"{tmp_path}/a/model save=7", "b").stdout.count("restore 7 intact") == 2


@pytest.mark.parametrize("lost_nodes", [[], [0], [1]])
def test_a_finished_job_is_refused(client, run_program, lost_nodes):
    client.open_gate(1)
    assert run_program("./model save=7").exit_status == 0
    client.erase_disks(*lost_nodes)
    for _ in range(2):
        check_is_refused(run_program("./model save=7"), "a job that has finished")
    assert "resuming from step 7" in run_program("./model save=7", option="--resume").stderr
    check_is_refused(run_program("./model save=7"), "a job that has finished")


def test_a_job_that_finishes_after_a_resume_without_a_save_is_refused(client, runner, tmp_path):
    program = [
        "sh",
        "-c",
        '"$0" 1000 restore $(test -e gate-1 || echo save=7 kill)',
        get_program_path("checkpoint_client"),
    ]
    command = ["--checkpoint-dir", client.directory, "--max-restarts", 0, "--resume-or-start", *program]
    assert runner.run_mpiexec(*command, cwd=tmp_path).exit_status != 0
    client.open_gate(1)
    assert "restore 7 intact" in runner.run_mpiexec(*command, cwd=tmp_path).stdout
    check_is_refused(runner.run_mpiexec(*command, cwd=tmp_path), "a job that has finished")


@pytest.mark.parametrize(
    ("command", "directory"),
    [("./other save=7", "a"), ("./model save=8", "a"), ("./model save=7 barrier", "a"), ("./model save=7", "b")],
    ids=["program", "argument", "argument_count", "directory"],
)
def test_another_command_is_refused(run_program, tmp_path, command, directory):
    run_program("./model save=7")
    check_is_refused(run_program(command, directory), f"another command, '{tmp_path}/a/model save=7'")
    assert run_program("./model save=7").stdout.count("restore 7 intact") == 2


@pytest.mark.parametrize(("call", "name"), [("fsync", "rank-4.tmp"), ("rename", "rank-4"), ("write", "fragment-*")])
@pytest.mark.parametrize("options", [[], ["--resume-or-start"]], ids=["fresh", "resume_or_start"])
def test_an_interrupted_first_save_is_no_checkpoint(client, disk_faults, call, name, options):
    disk_faults.hang_calls(call, f"checkpoints/node-2/*/{name}")
    job = client.start_script("restore save=1", *options)
    disk_faults.wait_for_injection()
    wait_until(lambda: list(client.directory.glob("*/*/checkpoint-*/*")), "a file of the save")
    job.kill_processes()
    disk_faults.clear_rules()
    assert client.collect_results("restore save=1", *options) == ["restore none", "save 1 ok"]


def test_an_empty_save_gets_one_warning(runner, tmp_path):
    job = CommandJob(runner, tmp_path / "checkpoints", rank_count=2)
    result = job.run_commands("save=1", "save=2")
    assert result.exit_status == 0, result
    assert result.stderr.count("warning") == result.stderr.count("step 1 holds no region and no file") == 1


@pytest.mark.parametrize("prefix", ["", "--input="])
@pytest.mark.parametrize(("first", "second"), [("link", "case"), ("case", "link"), ("case", "other")])
def test_absolute_arguments_match_through_a_link_to_the_working_directory(
    client, runner, tmp_path, prefix, first, second
):
    def run_with_input(name):
        program = shlex.join(map(str, client.create_program_arguments("restore save=7 kill")))
        options = ["--checkpoint-dir", client.directory, "--max-restarts", 0, "--resume-or-start"]
        argument = f"{prefix}{tmp_path}/{name}/mesh/grid"
        return runner.run_mpiexec(*options, "sh", "-c", f"exec {program}", "sh", argument, cwd=tmp_path / name)

    (tmp_path / "mesh").mkdir()
    (tmp_path / "mesh" / "grid").touch()
    (tmp_path / "link").symlink_to("case")
    for name in ("case", "other"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "mesh").symlink_to("../mesh")
    assert "save 7 ok" in run_with_input(first).stdout
    result = run_with_input(second)
    assert "another command" in result.stderr if second == "other" else "restore 7 intact" in result.stdout, result
