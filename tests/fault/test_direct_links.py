"""The promises P1 and P3 to P5 on direct links between ranks, with faults in the ranks' own sockets."""

import os
import re

import pytest

from support.fabric import needs_libfabric
from support.join_mode import create_join_options
from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path, is_sanitized_build

MAX_LINK_COUNT = 32
WRITE_FAULTS = ["short_write", "reset", "corruption"]
exhausts_descriptors = pytest.mark.skipif(is_sanitized_build(), reason="UBSan and LeakSanitizer open descriptors")


def run_scenario(runner, *arguments, layout=(2, 2), network="direct", wrapper=(), **options):
    placement = ("-n", layout[0], "--virtual-nodes", layout[1])
    program = get_program_path("direct_links")
    return runner.run_mpiexec(*placement, "--network", network, *wrapper, program, *arguments, **options)


def read_figures(result):
    assert (result.exit_status, result.stderr) == (0, "")
    return {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", result.stdout)}


@pytest.mark.parametrize("layout", [(2, 2), (5, 3)])
@pytest.mark.parametrize("fault", ["none", *WRITE_FAULTS])
def test_messages_arrive_in_order(runner, fault, layout):
    figures = read_figures(run_scenario(runner, "stream", fault, layout=layout))
    assert figures["write_count"] > 100
    assert figures["fault_count"] > 0 or fault == "none" or layout != (2, 2)


@pytest.mark.parametrize(
    ("network", "layout", "core_count", "expects_links"),
    [("agent", (2, 2), 2, False), ("auto", (2, 2), 2, True), ("auto", (2, 2), 1, False), ("auto", (4, 2), 4, True)],
)
def test_network_option_selects_the_path(runner, network, layout, core_count, expects_links):
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    if len(cores) < core_count:
        pytest.skip(f"fewer than {core_count} cores")
    result = run_scenario(
        runner, "all_pairs", layout=layout, network=network, preexec_fn=lambda: os.sched_setaffinity(0, cores)
    )
    assert (read_figures(result)["socket_count"] > 0) == expects_links


@pytest.mark.parametrize(
    ("network", "fabric", "expects_links"),
    [("auto", "none", False), ("direct", "none", True), pytest.param("auto", "tcp", True, marks=needs_libfabric)],
)
def test_short_messages_stay_with_the_agents_on_a_slow_network(runner, network, fabric, expects_links):
    delay = (BUILD_DIRECTORY / "benchmarks" / "bin" / "delayed_loopback", 500)
    probe = runner.run_command(*delay, "true")
    if probe.exit_status != 0:
        pytest.skip(probe.stderr)
    job = (get_tool_path("mpiexec"), "-n", 2, "--virtual-nodes", 2, "--network", network, "--fabric", fabric)
    result = runner.run_command(*delay, *job, get_program_path("direct_links"), "all_pairs")
    assert (read_figures(result)["socket_count"] > 0) == expects_links


def test_hosts_with_different_choices_work_together(runner, key_file, rendezvous):
    """Node 0 has one core for the job's three ranks, and so ignores the offers of the others."""
    program = get_program_path("direct_links")
    prefixes = [("taskset", "--cpu-list", min(os.sched_getaffinity(0))), (), ()]
    jobs = [
        runner.start_command(
            *prefix,
            get_tool_path("mpiexec"),
            *create_join_options(3, index, rendezvous, key_file),
            "-n",
            3,
            "--network",
            "auto",
            program,
            "stream",
        )
        for index, prefix in enumerate(prefixes)
    ]
    for job in jobs:
        read_figures(job.wait())


@exhausts_descriptors
def test_ranks_without_free_descriptors_stay_with_their_agents(runner):
    read_figures(run_scenario(runner, "stream", wrapper=("sh", "-c", 'ulimit -n 8; exec "$@"', "sh")))


@exhausts_descriptors
@pytest.mark.parametrize("fault", ["reset", "loss"])
def test_link_reconnects_after_the_program_exhausts_its_descriptors(runner, fault):
    assert read_figures(run_scenario(runner, "exhausted_descriptors", fault))["fault_count"] == 3


@exhausts_descriptors
def test_link_without_a_descriptor_is_an_error(runner):
    result = run_scenario(runner, "lowered_descriptor_limit", "reset")
    assert result.exit_status != 0
    assert "no free file descriptor for the connection to rank 0" in result.stderr


@exhausts_descriptors
def test_link_reconnects_after_the_program_lowers_its_soft_limit(runner):
    figures = read_figures(run_scenario(runner, "lowered_soft_limit", "reset"))
    assert (figures["fault_count"], figures["soft_limit"]) == (1, 3)


def test_link_reconnects_while_a_child_process_holds_its_socket(runner):
    assert read_figures(run_scenario(runner, "forked_child", "corruption"))["fault_count"] > 0


@pytest.mark.parametrize("fault", ["none", "reset"])
def test_threads_share_a_link(runner, fault):
    figures = read_figures(run_scenario(runner, "threads", fault, layout=(3, 3)))
    assert figures["fault_count"] > 0 or fault == "none"


@pytest.mark.parametrize("fault", [*WRITE_FAULTS, "loss"])
def test_messages_arrive_while_the_sender_computes(runner, tmp_path, fault):
    assert read_figures(run_scenario(runner, "computing_sender", fault, tmp_path / "received"))["fault_count"] == 1


@pytest.mark.parametrize("fault", WRITE_FAULTS)
def test_messages_stay_in_order_while_the_receiver_computes(runner, fault):
    assert read_figures(run_scenario(runner, "computing_receiver", fault))["fault_count"] == 1


@pytest.mark.parametrize("fault", WRITE_FAULTS)
def test_completed_send_is_independent_of_its_buffer(runner, fault):
    assert read_figures(run_scenario(runner, "stopped_receiver", fault))["fault_count"] == 1


@pytest.mark.parametrize("fault", WRITE_FAULTS)
def test_completed_rendezvous_is_independent_of_its_buffer(runner, fault):
    assert read_figures(run_scenario(runner, "long_messages", fault))["fault_count"] > 0


@pytest.mark.parametrize("seed", range(8))
def test_last_packets_survive_the_exit_of_their_sender(runner, seed):
    read_figures(run_scenario(runner, "finalize", "reset", seed))


def test_link_count_is_bounded(runner):
    figures = read_figures(run_scenario(runner, "all_pairs", layout=(48, 6)))
    assert 0 < figures["socket_count"] <= MAX_LINK_COUNT
    # Both ends of a link may connect at once. The others are the listener and a connection to the own endpoint.
    assert figures["provider_socket_count"] <= 2 * MAX_LINK_COUNT + 3


def test_deadlock_is_reported(runner):
    result = run_scenario(runner, "deadlock")
    assert result.exit_status != 0
    assert "deadlock: rank 0 -> rank 1 -> rank 0" in result.stderr


def test_message_on_a_broken_link_is_no_deadlock(runner):
    assert read_figures(run_scenario(runner, "delayed_message", "reset"))["fault_count"] > 1


def test_crashed_peer_is_named(runner):
    result = run_scenario(runner, "crash")
    assert result.exit_status != 0
    assert "rank 1 failed: killed by signal 9" in result.stderr
