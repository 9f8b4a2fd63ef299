"""Join mode, with one mpiexec per node on the loopback interface."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from support.daemons import is_listening
from support.join_mode import create_join_options, create_key_file
from support.supervised import SUPERVISED, assert_survivor_errors, format_node
from support.waiting import wait_until


def test_nodes_join_in_any_order(runner, rendezvous, key_file):
    jobs = {
        index: runner.start_mpiexec(
            "-n", 5, *create_join_options(3, index, rendezvous, key_file), SUPERVISED, "identity"
        )
        for index in (2, 0, 1)
    }
    for index, ranks in enumerate([[0, 1], [2, 3], [4]]):
        result = jobs[index].wait()
        expected = [f"rank={rank} size=5 program=0 sum=10 local={len(ranks)}" for rank in ranks]
        assert (result.exit_status, sorted(result.stdout.splitlines())) == (0, expected)


def test_each_agent_runs_the_program_of_its_own_command_line(runner, rendezvous, key_file):
    jobs = [
        runner.start_mpiexec(*create_join_options(2, index, rendezvous, key_file), "echo", index) for index in (0, 1)
    ]
    assert [job.wait().stdout for job in jobs] == ["0\n", "1\n"]


def test_agent_with_another_key_cannot_join(runner, rendezvous, key_file, tmp_path):
    first = runner.start_mpiexec(*create_join_options(2, 0, rendezvous, key_file), "echo", "ran")
    wait_until(lambda: is_listening(int(rendezvous.rpartition(":")[2])), "the first agent to listen")
    other_key_file = create_key_file(tmp_path, "other.key")
    rejected = runner.run_mpiexec(*create_join_options(2, 1, rendezvous, other_key_file), "echo", "ran")
    assert (rejected.exit_status, rejected.stdout) == (1, "")
    assert "another key than --key-file" in rejected.stderr
    assert runner.run_mpiexec(*create_join_options(2, 1, rendezvous, key_file), "true").exit_status == 0
    assert first.wait().stdout == "ran\n"


def test_join_timeout_names_the_missing_nodes(runner, rendezvous, key_file):
    result = runner.run_mpiexec("--join-timeout", 1, *create_join_options(3, 0, rendezvous, key_file), "true")
    assert result.exit_status != 0
    assert "nodes 1-2" in result.stderr


@pytest.mark.parametrize("is_host_shutdown", [False, True])
def test_killed_command_is_a_lost_node_that_can_rejoin(runner, rendezvous, key_file, tmp_path, is_host_shutdown):
    def start_node(index):
        options = ["-ppn", 2, "--max-restarts", 1, *create_join_options(3, index, rendezvous, key_file)]
        return runner.start_mpiexec(*options, "--restart-on-survivors", "no", SUPERVISED, "run", 0, tmp_path / "stop")

    jobs = [start_node(index) for index in range(3)]
    jobs[1].wait_for_output("ready", 2)
    if is_host_shutdown:
        for pid in (jobs[1].process.pid, jobs[1].find_rank(2).parent_pid):
            os.kill(pid, signal.SIGTERM)
    else:
        jobs[1].process.kill()
    jobs[1].wait()
    jobs[0].wait_for_output("error on", 2)
    jobs[1] = start_node(1)
    jobs[1].wait_for_output("ready", 2)
    (tmp_path / "stop").touch()
    results = [job.wait() for job in jobs]
    assert [result.exit_status for result in results] == [0, 0, 0]
    assert_survivor_errors(results[0].stdout, [0, 1], f"ranks 2-3 failed: {format_node(1)} unreachable")


def test_one_machine_job_listens_on_loopback_only(runner, tmp_path):
    job = runner.start_mpiexec("-n", 2, "--virtual-nodes", 2, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    sockets = set()
    for process in job.list_processes():
        for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                sockets.add(os.readlink(descriptor))
    rows = [line.split() for path in Path("/proc/net").glob("tcp*") for line in path.read_text().splitlines()[1:]]
    hosts = [row[1].partition(":")[0] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets]
    assert [host[-8:] for host in hosts] == ["0100007F"] * 2
