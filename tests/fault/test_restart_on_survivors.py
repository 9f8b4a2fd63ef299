"""Without a spare, the remaining hosts run the ranks of a lost one (--restart-on-survivors)."""

import json
import os
import re
import signal
import time

import pytest

from support.coastal_model import MODEL_PATH, compute_reference_checksum, parse_checksum

RUN = ("--grid", "67x37x11", "--fields", 2, "--steps", 70)
FORECAST = (MODEL_PATH, *RUN, "--checkpoint-interval", 20)
SCRIPT = "random files restore save=1 gate=1 save=2"
WARNING = "warning: no spare is left, so the ranks of node"


@pytest.fixture
def client(checkpoint_client):
    return checkpoint_client


def kill_node(job, rank):
    os.kill(job.find_rank(rank).parent_pid, signal.SIGKILL)


def lose_node_1(client, job):
    job.wait_for_output("save 1 ok", client.rank_count)
    kill_node(job, 2)
    job.wait_for_output("restore 1 intact", client.rank_count)


def count_ranks_by_host(join_job):
    return {host: len(job.list_ranks()) for host, job in join_job.jobs.items()}


def test_a_forecast_loses_a_node_for_good_and_then_two_disks(client, runner, disk_faults):
    def start_forecast(*options):
        layout = ["-n", 12, "--virtual-nodes", 4, "--checkpoint-dir", client.directory]
        return runner.start_mpiexec(*layout, *options, *FORECAST)

    expected_checksum = compute_reference_checksum(runner, *RUN)
    disk_faults.hang_calls("mkdir", "checkpoints/node-1/*/checkpoint-1-2")
    job = start_forecast()
    disk_faults.wait_for_injection()
    kill_node(job, 3)
    result = job.wait()
    assert parse_checksum(result) == expected_checksum
    assert f"{WARNING} 1 run on the remaining nodes; a step may take 1.7 times as long" in result.stderr
    assert "restored the checkpoint of step 20" in result.stderr
    most_loaded_node = max((0, 2, 3), key=lambda index: len(client.find_files(index, "checkpoint-*/rank-*")))
    client.erase_disks(1, most_loaded_node, 3)
    result = start_forecast("--resume").wait()
    assert parse_checksum(result) == expected_checksum
    assert "restored the checkpoint of step 60" in result.stderr


def test_a_forecast_in_join_mode_continues_after_the_restart_timeout(join_job, runner, disk_faults):
    disk_faults.hang_calls("mkdir", "disk0/*/checkpoint-1-2")
    join_job.start_hosts(3, 0, "-n", 6, "--restart-timeout", 1, *FORECAST)
    disk_faults.wait_for_injection()
    join_job.kill_hosts(0)
    first_result, second_result = join_job.wait_for_success([1, 2])
    assert parse_checksum(first_result) == compute_reference_checksum(runner, *RUN)
    assert WARNING in first_result.stderr and WARNING in second_result.stderr


def test_with_no_the_job_ends_with_a_resume_command(client, runner):
    job = client.start_script(SCRIPT, "--restart-on-survivors", "no", "--restart-timeout", 1)
    job.wait_for_output("save 1 ok", client.rank_count)
    kill_node(job, 2)
    result = job.wait()
    assert result.exit_status != 0 and "restore 1" not in result.stdout and WARNING not in result.stderr
    client.open_gate(1)
    resumed = runner.run_command(
        "sh", "-c", result.stderr.partition("to resume, run: ")[2], cwd=client.directory.parent
    )
    assert client.get_results(resumed) == ["restore 1 intact", "save 1 ok", "save 2 ok"]


def test_the_job_shrinks_to_one_node(client):
    client.node_count = 4
    job = client.start_script(SCRIPT)
    for attempt_count, rank in enumerate([0, 4, 0], start=1):
        job.wait_for_output("save 1 ok", client.rank_count * attempt_count)
        kill_node(job, rank)
    job.wait_for_output("restore 1 intact", 3 * client.rank_count)
    assert len({process.parent_pid for process in job.list_ranks().values()}) == 1
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("save 2 ok")) == (0, client.rank_count), result
    assert client.collect_results("random files restore", "--resume") == ["restore 2 intact"]


def test_a_host_that_returns_gets_its_ranks_back_at_the_next_restart(client, join_job):
    join_job.start_hosts(4, 0, "-ppn", 2, "--restart-timeout", 1, *client.create_program_arguments(SCRIPT))
    join_job.wait_for_output("save 1 ok", 8)
    join_job.kill_hosts(1)
    join_job.wait_for_output("save 1 ok", 16)
    assert count_ranks_by_host(join_job) == {0: 3, 1: 0, 2: 3, 3: 2}
    join_job.erase_disk(1)
    join_job.start_host(1)
    # A restart may come before the host has been heard. The job would leave a host with two crashes.
    for attempt_count, (host, rank) in enumerate([(0, 0), (2, 3), (3, 6)], start=3):
        os.kill(join_job.jobs[host].find_rank(rank).pid, signal.SIGKILL)
        join_job.wait_for_output("save 1 ok", 8 * attempt_count)
        if join_job.jobs[1].list_ranks():
            break
        time.sleep(2)
    assert count_ranks_by_host(join_job) == {0: 2, 1: 2, 2: 2, 3: 2}
    client.open_gate(1)
    join_job.wait_for_success()
    assert join_job.jobs[1].read_stdout().count("restore 1 intact") == 2


def test_the_job_ends_if_the_survivors_lack_the_memory(client, runner, tmp_path):
    (tmp_path / "meminfo").write_text("MemTotal: 1000000 kB\nMemAvailable: 1000 kB\n")
    script = f'mount --bind {tmp_path}/meminfo /proc/meminfo && exec "$@"'
    prefix = ["unshare", "-Urm", "sh", "-c", script, "sh"]
    if runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    job = runner.start_command(*prefix, *client.create_command(SCRIPT), cwd=tmp_path)
    job.wait_for_output("save 1 ok", client.rank_count)
    kill_node(job, 2)
    result = job.wait()
    assert result.exit_status != 0 and "lack the memory for the ranks of node 1" in result.stderr
    assert "to resume, run: " in result.stderr


def test_the_report_has_the_last_placement(client, tmp_path):
    job = client.start_script(SCRIPT, "--report", "--report-json", tmp_path / "report.json")
    lose_node_1(client, job)
    client.open_gate(1)
    result = job.wait()
    assert result.exit_status == 0 and "report: 5 ranks on 2 nodes" in result.stderr, result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["node_count"] == 2
    assert {entry["node"] for entry in report["last_attempt"]["slowest_nodes"]} == {0, 2}


def test_bound_ranks_restart_although_they_outnumber_the_cpus(client, join_job):
    """The job is confined to one CPU per rank of a host."""
    all_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(all_cpus)[:1])
    try:
        options = ["--bind-to", "hwthread", "--report-bindings", "--restart-timeout", 1]
        join_job.start_hosts(3, 0, *options, *client.create_program_arguments(SCRIPT))
    finally:
        os.sched_setaffinity(0, all_cpus)
    join_job.wait_for_output("save 1 ok", 3)
    join_job.kill_hosts(1)
    join_job.wait_for_output("restore 1 intact", 3)
    client.open_gate(1)
    join_job.wait_for_success([0, 2])


def test_each_program_keeps_its_ranks(client, runner, tmp_path):
    def create_section(name, rank_count):
        program = client.create_program_arguments(SCRIPT)
        return ["-n", rank_count, "sh", "-c", f'echo "{name} $LIBRA_RANK"; exec "$@"', "sh", *program]

    options = ["--virtual-nodes", 3, "--checkpoint-dir", client.directory]
    job = runner.start_mpiexec(*options, *create_section("ocean", 3), ":", *create_section("ice", 2), cwd=tmp_path)
    lose_node_1(client, job)
    client.open_gate(1)
    result = job.wait()
    assert result.exit_status == 0, result
    names = re.findall(r"^\w+ \d$", result.stdout, re.MULTILINE)
    assert sorted(names) == sorted(2 * ["ocean 0", "ocean 1", "ocean 2", "ice 3", "ice 4"])
