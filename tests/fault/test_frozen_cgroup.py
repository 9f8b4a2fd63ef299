"""Pauses by a frozen cgroup (P3, P4). A frozen process is not in state T, and in version 1 it outlives SIGKILL."""

import time

import pytest

from support.supervised import SUPERVISED, assert_survivor_errors, format_node
from support.waiting import wait_until

HOST_COUNT = 3
RANKS_PER_NODE = 2
RANK_COUNT = HOST_COUNT * RANKS_PER_NODE
PLACEMENT = ("-n", RANK_COUNT, "--virtual-nodes", HOST_COUNT)
REPORT_LIMIT_S = 15


def start_running_job(runner, stop_file, *options):
    job = runner.start_mpiexec(*PLACEMENT, *options, SUPERVISED, "run", 0, stop_file)
    job.wait_for_output("ready", RANK_COUNT)
    return job


def list_target_pids(job, target, node_index):
    ranks = [job.find_rank(RANKS_PER_NODE * node_index + index) for index in range(RANKS_PER_NODE)]
    rank_pids, agent_pids = [rank.pid for rank in ranks], [ranks[0].parent_pid]
    return {"rank": rank_pids[:1], "agent": agent_pids, "node": agent_pids + rank_pids}[target]


@pytest.mark.parametrize("node_index", [0, 2])
@pytest.mark.parametrize("target", ["rank", "agent", "node"])
def test_frozen_target_is_named_and_the_job_restarts_before_the_thaw(runner, tmp_path, freezer, target, node_index):
    job = start_running_job(runner, tmp_path / "stop", "--spare-nodes", 1, "--max-restarts", 1)
    first_rank = RANKS_PER_NODE * node_index
    if target == "rank":
        failed_ranks = [first_rank]
        pattern = rf"rank {first_rank} failed: no heartbeat for \d+\.\d s on {format_node(node_index)}"
    else:
        failed_ranks = [first_rank, first_rank + 1]
        pattern = rf"ranks {first_rank}-{first_rank + 1} failed: {format_node(node_index)} unreachable for"
    survivors = [rank for rank in range(RANK_COUNT) if rank not in failed_ranks]
    failed_pids = {job.find_rank(rank).pid for rank in failed_ranks}

    freezer.freeze_processes(list_target_pids(job, target, node_index))
    job.wait_for_output("error on", len(survivors), REPORT_LIMIT_S)
    job.wait_for_output("ready", 2 * RANK_COUNT)
    assert_survivor_errors(job.read_stdout(), survivors, pattern)

    freezer.thaw_processes()
    # The failed ranks may finish one step with messages that were sent before the freeze, and would see the stop file.
    wait_until(lambda: failed_pids.isdisjoint(process.pid for process in job.list_processes()), "failed ranks to exit")
    (tmp_path / "stop").touch()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("done")) == (0, RANK_COUNT), result.stderr


def test_freeze_of_8_seconds_is_no_failure(runner, tmp_path, freezer):
    job = start_running_job(runner, tmp_path / "stop")
    targets = enumerate(["node", "agent", "rank"])
    freezer.freeze_processes([pid for index, target in targets for pid in list_target_pids(job, target, index)])
    time.sleep(8)
    freezer.thaw_processes()
    time.sleep(REPORT_LIMIT_S - 8)
    (tmp_path / "stop").touch()
    result = job.wait()
    assert (result.exit_status, result.stderr) == (0, "")


def test_checkpoint_is_restored_and_saved_again_while_a_rank_stays_frozen(checkpoint_client, freezer):
    job = checkpoint_client.start_script("files run=1000000", "--failure-timeout", 2)
    job.wait_for_output("save 1 ok", checkpoint_client.rank_count)
    freezer.freeze_processes([job.find_rank(0).pid])
    job.wait_for_output("intact", checkpoint_client.rank_count)
    job.wait_for_output(" ok", job.read_stdout().count(" ok") + checkpoint_client.rank_count)
    freezer.thaw_processes()
    job.process.terminate()
    assert job.wait().stderr.count("rank 0 failed: no heartbeat") == 1
    (result,) = checkpoint_client.collect_results("files restore", "--resume")
    assert result.endswith("intact")


def test_rank_that_is_frozen_before_mpi_init_is_named(runner, tmp_path, freezer):
    start_file = tmp_path / "start"
    script = f'[ "$LIBRA_RANK" != 3 ] || until [ -e {start_file} ]; do sleep 0.1; done; exec {SUPERVISED} run'
    job = runner.start_mpiexec(*PLACEMENT, "sh", "-c", script)
    freezer.freeze_processes([job.find_rank(3).pid])
    start_file.touch()
    job.wait_for_output("error on", RANK_COUNT - 1, 30)
    assert_survivor_errors(job.read_stdout(), [0, 1, 2, 4, 5], "rank 3 failed: no heartbeat")


def start_job_before_mpi_init(runner, start_file):
    """Returns the job and the pids of its ranks, which sleep until `start_file` exists."""
    script = f"echo waiting; until [ -e {start_file} ]; do sleep 0.1; done; exec {SUPERVISED} identity"
    job = runner.start_mpiexec(*PLACEMENT, "--failure-timeout", 2, "sh", "-c", script)
    job.wait_for_output("waiting", RANK_COUNT)
    return job, [job.find_rank(rank).pid for rank in range(RANK_COUNT)]


def test_sleep_in_a_thawed_cgroup_before_mpi_init_is_no_failure(runner, tmp_path, freezer):
    job, rank_pids = start_job_before_mpi_init(runner, tmp_path / "start")
    freezer.freeze_processes(rank_pids)
    freezer.thaw_processes()
    time.sleep(5)
    (tmp_path / "start").touch()
    result = job.wait()
    assert (result.exit_status, result.stderr) == (0, "")


def test_whole_job_that_is_frozen_before_mpi_init_is_no_failure(runner, tmp_path, freezer):
    job, rank_pids = start_job_before_mpi_init(runner, tmp_path / "start")
    agent_pids = {job.find_rank(rank).parent_pid for rank in range(RANK_COUNT)}
    freezer.freeze_processes([job.process.pid, *agent_pids, *rank_pids])
    time.sleep(5)
    freezer.thaw_processes()
    (tmp_path / "start").touch()
    result = job.wait()
    assert (result.exit_status, result.stderr) == (0, "")
