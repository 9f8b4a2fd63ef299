"""Deadlock detection (P5) and `libra status`, with the default timeouts."""

import re
import subprocess
from dataclasses import replace

import pytest

from support.paths import get_program_path, get_tool_path
from support.waiting import wait_until

PAIR_CYCLE = "deadlock: rank 0 -> rank 1 -> rank 0"


def start_scenario(runner, scenario, rank_count, node_count, *options, arguments=(), **popen_options):
    program = get_program_path("deadlock_scenarios")
    placement = ("-n", rank_count, "--virtual-nodes", node_count)
    return runner.start_mpiexec(*placement, *options, program, scenario, *arguments, **popen_options)


def parse_errors(stdout):
    """Maps each rank with a deadlock error to the delay and the text."""
    matches = re.findall(r"^error rank=(\d+) is_deadlock=1 elapsed_s=(\S+) text=(.*)$", stdout, re.MULTILINE)
    return {int(rank): (float(elapsed_s), text) for rank, elapsed_s, text in matches}


def check_deadlock(result, ranks, expected_start):
    errors = parse_errors(result.stdout)
    assert result.exit_status != 0
    for rank in ranks:
        assert rank in errors, result.stdout + result.stderr
        elapsed_s, text = errors[rank]
        assert text.startswith(expected_start)
        assert elapsed_s <= 10


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize(
    ("scenario", "rank_count", "expected_detail"),
    [
        ("ring", 2, "rank 1 in MPI_Recv: receive from rank 0, tag 7, 4 bytes, on MPI_COMM_WORLD"),
        ("wrong_tag", 2, "rank 0 in MPI_Recv: receive from rank 1, tag 8, 4194304 bytes"),
        ("over_limit", 2, "send buffer limit (64 MiB per rank)"),
        ("collective", 2, "rank 0 in MPI_Barrier"),
        ("wildcard", 3, "rank 0 in MPI_Recv: receive from MPI_ANY_SOURCE"),
        ("probe", 2, "rank 0 in MPI_Probe"),
        ("waitany", 3, "rank 0 in MPI_Waitany"),
        ("finalize", 2, "rank 0 in MPI_Finalize"),
    ],
)
def test_deadlock_is_reported_with_its_cycle(runner, scenario, rank_count, expected_detail, node_count):
    result = start_scenario(runner, scenario, rank_count, node_count).wait()
    check_deadlock(result, range(rank_count), PAIR_CYCLE)
    assert expected_detail in result.stderr


@pytest.mark.parametrize("script", ["save=1@1", "isave=1@1", "save=1@1 barrier@0", "isave=1@1 receive=0@1 barrier@0"])
def test_a_save_that_another_rank_skips_is_a_deadlock(checkpoint_client, script):
    result = replace(checkpoint_client, rank_count=2, node_count=2).run_script(script)
    assert PAIR_CYCLE in result.stderr


@pytest.mark.parametrize(("rank_count", "node_count"), [(96, 12), pytest.param(4096, 512, marks=pytest.mark.large)])
def test_long_ring_is_abbreviated_in_the_error_and_whole_on_stderr(runner, rank_count, node_count):
    result = start_scenario(runner, "ring", rank_count, node_count).wait()
    check_deadlock(result, range(rank_count), "deadlock: rank 0 -> rank 1 -> rank 2 -> ")
    assert parse_errors(result.stdout)[0][1].endswith(f"... ({rank_count} ranks)")
    assert result.stderr.count(" in MPI_Recv: receive from rank ") == rank_count


def test_partial_deadlock_leaves_the_other_ranks_running(runner):
    result = start_scenario(runner, "partial", 4, 2).wait()
    check_deadlock(result, [1, 2], "deadlock: rank 1 -> rank 2 -> rank 1")
    assert "rank 0 completed" in result.stdout
    assert "rank 3 completed" in result.stdout


def test_fatal_deadlock_ends_the_job_without_a_restart(runner, tmp_path):
    result = start_scenario(runner, "ring", 2, 2, "--checkpoint-dir", tmp_path, arguments=["fatal"]).wait()
    assert result.exit_status != 0
    assert PAIR_CYCLE in result.stderr
    assert result.stderr.count("rank 0 in MPI_Recv") == 1


def test_strict_send_exposes_dependence_on_buffering(runner):
    assert start_scenario(runner, "send_first", 2, 1).wait().exit_status == 0
    check_deadlock(start_scenario(runner, "send_first", 2, 1, "--strict-send").wait(), [0, 1], PAIR_CYCLE)


def test_a_collective_that_waits_for_a_running_rank_hides_no_deadlock(runner):
    check_deadlock(start_scenario(runner, "unrelated_collective", 3, 2).wait(), [0, 1], PAIR_CYCLE)


def test_broadcasts_that_fill_the_shared_stage_are_a_deadlock(runner):
    check_deadlock(start_scenario(runner, "unread_broadcasts", 2, 1).wait(), [0, 1], PAIR_CYCLE)


def test_program_without_mpiexec_detects_its_own_deadlock(runner):
    result = runner.run_command(get_program_path("deadlock_scenarios"), "ring")
    check_deadlock(result, [0], "deadlock: rank 0 -> rank 0")


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("scenario", ["late_waitany", "background_collective", "queued_collective", "full_send_buffer"])
def test_program_that_can_progress_gets_no_report(runner, scenario, node_count):
    result = start_scenario(runner, scenario, 3, node_count).wait()
    assert (result.exit_status, result.stdout, result.stderr) == (0, "", "")


@pytest.mark.parametrize(("scenario", "rank_count"), [("test_loop", 2), ("threads", 2), ("late_wildcard", 3)])
def test_cycle_without_a_verdict_gets_one_warning(runner, scenario, rank_count):
    result = start_scenario(runner, scenario, rank_count, 2).wait()
    assert (result.exit_status, result.stdout) == (0, "")
    assert result.stderr.count(f"suspected {PAIR_CYCLE}") == 1


def test_status_names_the_rank_that_the_job_waits_for(runner):
    job = start_scenario(runner, "slow_root", 11, 3, stdin=subprocess.PIPE)
    job.wait_for_output("reading input")
    summary = "11 ranks on 3 nodes: waiting for rank 0\n"

    def read_job_status():
        return runner.run_command(get_tool_path("libra"), "status").stdout.partition(summary)[2]

    lines = wait_until(read_job_status, "the status of the job", 30).splitlines()
    assert re.fullmatch(r" +0 +0 +[\d.]+  outside MPI", lines[1])
    assert re.fullmatch(r" +10 +2 +[\d.]+  MPI_Recv: receive from rank 0, tag 7, 4 bytes, on MPI_COMM_WORLD", lines[11])
    job.process.communicate(b"\n")
    assert job.wait().exit_status == 0
