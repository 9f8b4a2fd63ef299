"""Initialization, finalization, and the errors that end a rank."""

import pytest

from support.paths import get_program_path

PROGRAM = get_program_path("life_cycle")


@pytest.mark.parametrize(
    ("scenario", "expected_text"),
    [
        ("before_init", "MPI_Comm_rank: called before MPI_Init"),
        ("after_finalize", "MPI_Barrier: called after MPI_Finalize"),
        ("fatal", "MPI_Send: tag = -3 is negative"),
        ("unready_partition", "deadlock: rank 0 -> rank 0"),
    ],
)
def test_error_is_fatal_by_default(runner, scenario, expected_text):
    for result in runner.run_command(PROGRAM, scenario), runner.run_mpiexec("-n", 1, PROGRAM, scenario):
        assert result.exit_status != 0
        assert expected_text in result.stderr


@pytest.mark.parametrize(("error_code", "expected_status"), [(7, 7), (256, 1), (0, 1)])
def test_abort_ends_the_job_with_its_code(runner, error_code, expected_status):
    result = runner.run_mpiexec("-n", 3, PROGRAM, "abort", error_code)
    assert result.exit_status == expected_status
    assert f"errorcode {error_code}" in result.stderr


def test_abort_during_the_start_names_no_failed_rank(runner):
    result = runner.run_mpiexec("-n", 256, "--virtual-nodes", 4, PROGRAM, "abort", 7)
    assert result.exit_status == 7
    assert "failed" not in result.stderr


def test_finalize_first_deletes_the_attributes_of_self_in_reverse_order(runner):
    result = runner.run_command(PROGRAM, "callbacks")
    assert result.stdout.splitlines() == [
        "start: initialized=0 finalized=0",
        "second: initialized=1 finalized=0",
        "first: initialized=1 finalized=0",
        "end: initialized=1 finalized=1",
    ]


def test_exit_handler_can_finalize(runner):
    result = runner.run_mpiexec("-n", 2, PROGRAM, "at_exit")
    assert result.exit_status == 0
    assert result.stdout.count("exit: initialized=1 finalized=1") == 2


def test_failure_reaches_the_handler_of_the_request_with_its_text(runner):
    lines = runner.run_mpiexec("-n", 2, PROGRAM, "failure").stdout.splitlines()
    assert [line.partition(": killed by signal 9 on node 0")[0] for line in lines] == [
        "waitall: class 19: rank 1 failed",
        "status: class 58: rank 1 failed",
        "test: class 58: rank 1 failed",
        "iprobe: class 58: rank 1 failed",
        "send: class 58: rank 1 failed",
        "failed: count 1, rank 1",
    ]


def test_single_rank_reports_its_unreceived_message(runner):
    result = runner.run_command(PROGRAM, "unreceived")
    assert result.exit_status == 0
    assert "source 0, destination 0, tag 4" in result.stderr
