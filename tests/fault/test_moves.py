"""Nodes continue on other hosts while the job runs, and no step is computed twice."""

import json
import os
import signal

import pytest

from support.image_job import needs_images
from support.moves import check_no_step_repeats, drain_hosts, start_drain
from support.paths import get_tool_path
from support.processes import read_process_info
from support.waiting import wait_until

pytestmark = needs_images

NO_IMAGE_INTERVAL_S = 3600


def start_model(image_job, *options, features=(), spares=1, **parameters):
    """Returns the job's id."""
    parameters.setdefault("interval_s", NO_IMAGE_INTERVAL_S)
    image_job.start("--spare-nodes", spares, *options, features=["files", "lines", *features], **parameters)
    image_job.job.wait_for_output("step 3\n")
    image_job.events.wait_for_members(parameters.get("nodes", 3) + spares)
    return image_job.find_job_id()


def wait_for_steps(image_job, count=3):
    image_job.job.wait_for_output("\nstep ", image_job.job.read_stdout().count("\nstep ") + count)


def finish_without_repetition(image_job):
    wait_for_steps(image_job)
    result = image_job.finish()
    check_no_step_repeats(result.stdout, result.stderr)
    return result


@pytest.mark.usefixtures("each_network")
@pytest.mark.parametrize("interval_s", [0.05, NO_IMAGE_INTERVAL_S])
def test_drained_nodes_continue_on_spares(image_job, interval_s):
    report_path = image_job.directory / "report.json"
    job_id = start_model(image_job, "--report-json", report_path, spares=3, interval_s=interval_s)
    old_agents = image_job.list_agents_by_rank()
    result = drain_hosts(image_job.runner, job_id, "node-1")
    assert "node 1 moves from" in result.stdout and "the ranks stood still for" in result.stdout
    first_pause_s = float(result.stdout.split()[-2])
    wait_for_steps(image_job)
    drain_hosts(image_job.runner, job_id, "node-0", "node-2")
    assert set(image_job.list_agents_by_rank()).isdisjoint(old_agents)
    wait_until(lambda: not any(map(read_process_info, old_agents)), "the drained agents to exit")
    result = finish_without_repetition(image_job)
    assert result.stderr.count("(libra drain)") == 2
    report = json.loads(report_path.read_text())
    assert (report["move_count"], report["restart_count"]) == (2, 0)
    assert sum(report["move_phases"].values()) == pytest.approx(report["move_s"])
    assert report["move_s"] > report["longest_move_s"] >= first_pause_s - 0.001 and report["move_phases"]["copy_s"] > 0


@pytest.mark.usefixtures("each_network")
def test_nodes_move_to_the_remaining_hosts_without_a_spare(image_job):
    job_id = start_model(image_job, spares=0, nodes=4, ranks=7, interval_s=0.05)
    image_job.wait_for_images(2)
    drain_hosts(image_job.runner, job_id, "node-0", "node-1")
    assert len(set(image_job.list_agents_by_rank())) == 2
    image_job.wait_for_images(2)
    drain_hosts(image_job.runner, job_id, "node-3")
    assert len(set(image_job.list_agents_by_rank())) == 1
    finish_without_repetition(image_job)


@pytest.mark.usefixtures("each_network")
@pytest.mark.parametrize("wrapper", [(), ("sh", "-c", '"$@" | cat', "sh")], ids=["program", "pipeline"])
def test_ranks_that_stay_keep_their_processes_and_sockets(image_job, wrapper):
    job_id = start_model(image_job, *wrapper, features=["socket"], spares=2)

    def list_pids(rank):
        processes = image_job.job.list_processes()
        return {process.pid for process in processes if process.environment.get("LIBRA_RANK") == str(rank)}

    pids = [list_pids(rank) for rank in range(6)]
    drain_hosts(image_job.runner, job_id, "node-1")
    assert [list_pids(rank) == pids[rank] for rank in range(6)] == [True, True, False, False, True, True]
    drain_hosts(image_job.runner, job_id, "node-2")
    assert [list_pids(rank) for rank in range(2)] == pids[:2]
    (image_job.directory / "release").touch()
    wait_until(
        lambda: image_job.runner.run_command(get_tool_path("libra"), "save", job_id).exit_status == 0, "an image"
    )
    image_job.kill_rank(3)
    image_job.job.wait_for_output("resuming from image")
    assert image_job.finish().stdout.count("started\n") == 1


def test_large_ranks_are_sent_ahead(image_job):
    report_path = image_job.directory / "report.json"
    job_id = start_model(image_job, "--report-json", report_path, features=["large"], ranks=4, nodes=2)
    drain_hosts(image_job.runner, job_id, "node-1")
    finish_without_repetition(image_job)
    assert json.loads(report_path.read_text())["move_phases"]["transfer_s"] > 0
    sent_sizes = dict(value.split() for _, value in image_job.events.list_events("transfer"))
    assert int(sent_sizes["final"]) < int(sent_sizes["ahead"])


@pytest.mark.usefixtures("each_network")
def test_program_that_saves_its_own_checkpoints_moves(image_job):
    job_id = start_model(image_job, features=["own_saves"], spares=2)
    for node in ("node-0", "node-2"):
        image_job.wait_for_images()
        drain_hosts(image_job.runner, job_id, node)
    image_job.wait_for_images(2)
    finish_without_repetition(image_job)


@pytest.mark.parametrize("features", [[], ["own_saves"]], ids=["images", "own_saves"])
@pytest.mark.parametrize("has_later_checkpoint", [False, True])
def test_restart_after_a_move_rolls_the_files_back(image_job, features, has_later_checkpoint):
    job_id = start_model(image_job, features=features)

    def wait_for_checkpoint():
        image_job.wait_for_images() if features else image_job.run_tool("save")
        wait_for_steps(image_job)

    wait_for_checkpoint()
    drain_hosts(image_job.runner, job_id, "node-1")
    wait_for_checkpoint() if has_later_checkpoint else wait_for_steps(image_job)
    image_job.kill_rank(2)
    image_job.job.wait_for_output("resuming from")
    wait_for_steps(image_job)
    assert "(restart 1)" in image_job.finish().stderr


def test_sigterm_to_agents_moves_their_nodes(image_job):
    start_model(image_job, spares=1, nodes=4, ranks=4)
    old_agents = image_job.list_agents_by_rank()[:2]
    for pid in old_agents:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(map(read_process_info, old_agents)), "the signalled agents to exit")
    assert "(SIGTERM)" in finish_without_repetition(image_job).stderr


def test_line_in_progress_is_printed_once(image_job):
    job_id = start_model(image_job, features=["split_lines"], spares=2)
    for _ in range(2):
        drain_hosts(image_job.runner, job_id, "node-0")
    finish_without_repetition(image_job)


def test_rank_zero_keeps_its_position_in_stdin(image_job):
    path = image_job.directory / "input"
    path.write_text("".join(f"{step:7}\n" for step in range(100_000)))
    with path.open() as stdin:
        job_id = start_model(image_job, features=["stdin"], stdin=stdin)
    drain_hosts(image_job.runner, job_id, "node-0")
    finish_without_repetition(image_job)


@pytest.mark.parametrize(
    ("options", "features", "hosts", "reason"),
    [
        ([], ["socket"], ["node-0"], "rank 1: descriptor"),
        ([], [], ["elsewhere"], "it has no host elsewhere"),
        (["--restart-on-survivors=no"], [], ["node-0", "node-1"], "no spare is left for node 1"),
        (["--max-restarts", 0], [], ["node-1"], "--max-restarts 0"),
        (["--checkpoint-mode", "application"], [], ["node-1"], "--checkpoint-mode application"),
        ([], [], [os.uname().nodename], "no host would remain"),
    ],
    ids=["socket", "unknown_host", "no_spare", "no_restarts", "application_mode", "all_hosts"],
)
def test_refusal_is_named_and_leaves_the_job_running(image_job, options, features, hosts, reason):
    spares = 0 if "--max-restarts" in options else 1
    job_id = start_model(image_job, *options, features=features, spares=spares, interval_s=None)
    pids = {rank: process.pid for rank, process in image_job.job.list_ranks().items()}
    result = start_drain(image_job.runner, job_id, *hosts).wait()
    assert result.exit_status == 1 and "has moved no node: " in result.stderr and reason in result.stderr
    assert {rank: process.pid for rank, process in image_job.job.list_ranks().items()} == pids
    finish_without_repetition(image_job)


def test_rank_gets_its_checkpoint_directory_after_a_move_and_keeps_it(image_job):
    job_id = start_model(image_job, features=["own_saves", "own_files"], spares=3)
    drain_hosts(image_job.runner, job_id, "node-0")
    (image_job.directory / "release").touch()
    image_job.job.wait_for_output("/attempt-2/files-0")
    for node in ("node-1", "node-0"):
        image_job.wait_for_images(2)
        drain_hosts(image_job.runner, job_id, node)
    image_job.wait_for_images(2)
    assert finish_without_repetition(image_job).stdout.count("created a file") == 1


@pytest.mark.parametrize("drained_node", ["node-0", "node-1", "node-2"])
def test_save_that_a_drain_abandons_is_repeated_after_the_move(image_job, disk_faults, drained_node):
    """The command is connected to one of the three agents, so one case drains that agent's host."""
    job_id = start_model(image_job, features=["large"])
    disk_faults.delay_calls("write", "checkpoints/node-*/attempt-1/[!p]*.tmp", 100)
    save = image_job.start_tool("save")
    disk_faults.wait_for_injection()
    drain_hosts(image_job.runner, job_id, drained_node)
    result = save.wait()
    assert result.exit_status == 0 and "saved image 1" in result.stdout, result.stderr
    assert [path.name for path in image_job.checkpoint_directory.glob("node-*/*/checkpoint-1-*/commit")] == []
    assert list(image_job.checkpoint_directory.glob("node-*/*/checkpoint-2-*/commit"))
    assert "warning" not in finish_without_repetition(image_job).stderr
