"""Saves and restores that cannot succeed never pass silently."""

import pytest

from support.checkpoint_commands import CommandJob, list_results
from support.paths import get_program_path

ERR_BUFFER, ERR_OTHER, ERR_NOT_SAME = 1, 16, 40
FAILING_ISAVE = ["0@isave=1", "1@isave=9"]
UNREPORTED_TEXT = "no Wait or Test call has reported that the save of step"


@pytest.fixture
def job(runner, tmp_path):
    return CommandJob(runner, tmp_path / "checkpoints", rank_count=2)


@pytest.mark.parametrize("release", [["free"], []], ids=["freed", "forgotten"])
@pytest.mark.parametrize("later_calls", [["isave=2", "free"], ["save=2"], ["restore"], []], ids=str)
def test_an_unreported_isave_failure_ends_the_job(job, release, later_calls):
    result = job.run_commands("fatal", "register", *FAILING_ISAVE, *release, *later_calls)
    assert result.exit_status != 0 and UNREPORTED_TEXT in result.stderr
    assert "rank 0 passed step=1, but rank 1 passed step=9" in result.stderr
    assert ("MPI_Finalize" in result.stderr) == (later_calls in (["restore"], []))


def test_an_unreported_failure_fails_one_save_on_every_rank(job):
    output = job.collect_output("register", *FAILING_ISAVE, "0@wait", "1@free", "save=2", "save=3", "restore")
    for rank in range(2):
        failure, *later_results = list_results(output, rank)[-3:]
        assert failure.startswith(f"save error {ERR_NOT_SAME}") and UNREPORTED_TEXT in failure
        assert later_results == ["save ok", "restore 3 ok"]


def test_saves_succeed_again_although_no_rank_waits_for_them(job):
    later_saves = ["isave=2", "0@free", "isave=3", "free", "isave=4", "free"]
    output = job.collect_output("register", *FAILING_ISAVE, "0@wait", "1@free", *later_saves, "restore")
    assert output.count("restore 4 ok") == 2


def test_every_save_fails_after_one_rank_has_restored_instead(job):
    output = job.run_commands("register", "save=1", "1@restore", "save=2", "save=3", "save=4").stdout
    for rank in range(2):
        saves = [result for result in list_results(output, rank) if result.startswith("save")]
        assert [result.startswith("save error") for result in saves] == [False, True, True, True], output
    assert "no save is possible since the save of step 2 failed" in list_results(output, 0)[-1]


def test_a_finished_partitioned_receive_crosses_the_save(job, tmp_path):
    command = [get_program_path("checkpoint_commands"), "register", "partition", "save=1", "wait", "free"]
    output = job.runner.run_mpiexec("-n", 2, "--checkpoint-dir", job.directory, *command, cwd=tmp_path).stdout
    assert output.count(f"save error {ERR_OTHER}") == output.count("a message crosses the save") == 2, output


def test_a_region_above_the_file_size_limit_is_an_error(job):
    output = job.collect_output("file-size-limit=1000000", "register")
    assert output.count("exceed the file size limit of 1000000 bytes") == 2


def test_a_reported_failure_is_not_raised_again(job):
    output = job.collect_output("register", *FAILING_ISAVE, "wait", "fatal", "isave=2", "free", "isave=3", "restore")
    assert output.count("error") == 2 and output.count("restore 3 ok") == 2


@pytest.mark.parametrize("command", ["unmap", "deny-access"])
def test_a_partly_invalid_region_fails_the_save(job, command):
    output = job.collect_output("register", "save=1", f"1@{command}", "save=2")
    for rank in range(2):
        failure = list_results(output, rank)[2]
        assert failure.startswith(f"save error {ERR_BUFFER}")
        assert "rank 1: region 'field' has byte_count=2097152, but only the first 1048576 bytes" in failure


def test_a_read_only_region_is_saved_but_not_restored(job):
    output = job.collect_output("register", "1@deny-write", "save=1", "restore", "allow-write", "restore")
    for rank in range(2):
        _, save, failure, restore = list_results(output, rank)
        assert (save, restore) == ("save ok", "restore 1 ok")
        assert f"error {ERR_BUFFER}" in failure and "writable memory" in failure
