"""Matching (P1), unreceived messages (P3) and the scale traps (P7) with real processes."""

import re

import pytest

from support.paths import get_program_path, is_sanitized_build

KIB = 1024
MIB = 1024 * KIB

measures_memory = pytest.mark.skipif(is_sanitized_build(), reason="sanitizers add their own memory")


def run_pattern(runner, rank_count, node_count, *arguments):
    program = get_program_path("traffic_patterns")
    result = runner.run_mpiexec("-n", rank_count, "--virtual-nodes", node_count, program, *arguments, timeout_s=300)
    assert result.exit_status == 0, result.stderr
    assert f"completed={arguments[0]}" in result.stdout
    return result


def read_figure(result, key):
    return int(re.search(rf"{key}=(-?\d+)", result.stdout)[1])


def check_incast_memory(result, rank_count):
    growth_kib = read_figure(result, "rank_growth_kib") + read_figure(result, "agent_growth_kib")
    assert growth_kib * KIB <= 16 * MIB + 128 * rank_count, result.stdout


@pytest.mark.parametrize("byte_count", [32 * KIB, 128 * KIB, 48 * MIB, 64 * MIB])
@pytest.mark.parametrize(("rank_count", "node_count"), [(2, 1), (2, 2), (5, 1), (5, 3)])
@pytest.mark.usefixtures("each_network")
def test_send_then_receive_completes(runner, rank_count, node_count, byte_count):
    run_pattern(runner, rank_count, node_count, "ring", byte_count)


def test_program_without_mpiexec_buffers_a_send_to_itself(runner):
    result = runner.run_command(get_program_path("traffic_patterns"), "ring", 48 * MIB)
    assert (result.exit_status, result.stderr) == (0, "")


@measures_memory
def test_sends_complete_without_address_space_for_the_send_buffer(runner):
    limited_program = ("sh", "-c", 'ulimit -v 250000; exec "$@"', "sh", get_program_path("traffic_patterns"))
    result = runner.run_mpiexec("-n", 3, "--virtual-nodes", 2, *limited_program, "incast", 4 * MIB, 2)
    assert result.exit_status == 0, result.stderr


@pytest.mark.parametrize("node_count", [1, 2])
def test_message_above_2_gib_arrives(runner, node_count):
    run_pattern(runner, 2, node_count, "long")


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("node_count", [1, 3, 6])
@pytest.mark.usefixtures("each_network")
def test_random_traffic_arrives_in_order(runner, node_count, seed):
    run_pattern(runner, 6, node_count, "random", seed)


@measures_memory
@pytest.mark.parametrize(
    ("rank_count", "node_count", "byte_count", "message_count"),
    [
        (64, 1, KIB, 2000),
        (64, 8, KIB, 2000),
        (64, 8, 64 * KIB, 20),
        (512, 16, 64 * KIB, 1),
        pytest.param(4001, 1, 64 * KIB, 1, marks=pytest.mark.large),
        pytest.param(4001, 501, 64 * KIB, 1, marks=pytest.mark.large),
    ],
)
@pytest.mark.usefixtures("each_network")
def test_incast_memory_is_bounded(runner, rank_count, node_count, byte_count, message_count):
    check_incast_memory(run_pattern(runner, rank_count, node_count, "incast", byte_count, message_count), rank_count)


@measures_memory
@pytest.mark.parametrize("byte_count", [4 * KIB, 48 * KIB, 128 * KIB])
@pytest.mark.usefixtures("each_network")
def test_incast_memory_is_bounded_with_established_senders(runner, byte_count):
    check_incast_memory(run_pattern(runner, 40, 20, "paused_incast", byte_count, 16 * MIB // byte_count), 40)


@measures_memory
def test_idle_rank_takes_at_most_2_mib(runner):
    assert read_figure(run_pattern(runner, 32, 4, "idle"), "mean_pss_kib") * KIB <= 2 * MIB


@pytest.mark.parametrize("node_count", [1, 3])
def test_finalize_reports_unreceived_messages(runner, node_count):
    result = run_pattern(runner, 3, node_count, "unreceived")
    assert "source 0, destination 2, tag 41, 8 bytes on MPI_COMM_WORLD" in result.stderr
    assert "source 0, destination 2, tag 43, 8 bytes on MPI_COMM_WORLD" in result.stderr
    assert "source 0, destination 2, tag 42, 4000000 bytes on MPI_COMM_WORLD" in result.stderr
