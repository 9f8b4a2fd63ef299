"""A disk that stalls or returns errors is a failure of its node, unless most disks do (--storage-timeout)."""

import errno
import time

import pytest

JOB_NODE_COUNT = 3
STORAGE_TIMEOUT_S = 3
TIMEOUTS = ("--storage-timeout", STORAGE_TIMEOUT_S, "--grace-period", 1)
SCRIPT = "random restore save=1 gate=1 save=2"
OUTAGE_WARNING = f"warning: --checkpoint-dir has stalled for --storage-timeout of {STORAGE_TIMEOUT_S} s on most nodes"
FINDINGS = {"hang": "has stalled for", "errors": "returns errors"}


@pytest.fixture
def client(checkpoint_client, disk_faults):
    return checkpoint_client


def break_disk(disk_faults, fault, pattern):
    if fault == "hang":
        disk_faults.hang_calls("fsync", pattern)
    else:
        disk_faults.fail_calls("*", pattern)


def start_until_gate(join_job, client, spare_count, *options, script=SCRIPT):
    join_job.start_hosts(JOB_NODE_COUNT, spare_count, *TIMEOUTS, *options, *client.create_program_arguments(script))
    join_job.wait_for_output("save 1 ok", JOB_NODE_COUNT)


def check_continues_without(join_job, *failed_hosts):
    join_job.wait_for_success(host for host in join_job.jobs if host not in failed_hosts)
    assert join_job.read_stdout().count("restore 1 intact") >= JOB_NODE_COUNT
    assert join_job.read_stdout().count("save 2 ok") == JOB_NODE_COUNT


@pytest.mark.parametrize("fault", FINDINGS)
@pytest.mark.parametrize(("host", "spare_count"), [(0, 1), (1, 0), pytest.param(2, 1, marks=pytest.mark.large)])
def test_the_job_continues_without_the_node(join_job, client, disk_faults, fault, host, spare_count):
    start_until_gate(join_job, client, spare_count, *(() if spare_count else ("--restart-timeout", 1)))
    break_disk(disk_faults, fault, f"disk{host}/*")
    client.open_gate(1)
    check_continues_without(join_job, host)
    result = join_job.jobs[host].wait()
    assert result.exit_status != 0 and FINDINGS[fault] in result.stderr
    assert f"rank {host} failed: the disk of node {host} " in join_job.jobs[(host + 1) % JOB_NODE_COUNT].read_stderr()


@pytest.mark.parametrize("fault", FINDINGS)
def test_virtual_nodes_continue_without_the_node(client, disk_faults, fault):
    job = client.start_script(SCRIPT, *TIMEOUTS)
    job.wait_for_output("save 1 ok", client.rank_count)
    break_disk(disk_faults, fault, "checkpoints/node-1/*")
    client.open_gate(1)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("save 2 ok")) == (0, client.rank_count), result
    assert "ranks 2-3 failed: the disk of node 1 " in result.stderr and FINDINGS[fault] in result.stderr


@pytest.mark.parametrize("fault", FINDINGS)
def test_a_disk_fails_in_the_recovery_from_a_crash(join_job, client, disk_faults, fault):
    start_until_gate(join_job, client, 1, script="random restore save=1 gate=1 crash@0 barrier save=2")
    break_disk(disk_faults, fault, "disk1/*")
    client.open_gate(1)
    check_continues_without(join_job, 1)
    assert FINDINGS[fault] in join_job.jobs[1].wait().stderr


@pytest.mark.parametrize("fault", FINDINGS)
@pytest.mark.parametrize("is_broken_at_start", [False, pytest.param(True, marks=pytest.mark.large)])
def test_the_second_spare_replaces_a_first_with_an_unusable_disk(
    join_job, client, disk_faults, fault, is_broken_at_start
):
    if is_broken_at_start:
        break_disk(disk_faults, fault, "disk3/*")
    start_until_gate(join_job, client, 2)
    break_disk(disk_faults, fault, "disk3/*")
    join_job.kill_hosts(1)
    client.open_gate(1)
    check_continues_without(join_job, 1, 3)
    join_job.jobs[3].wait()


@pytest.mark.parametrize("fault", FINDINGS)
def test_a_spare_replaces_a_node_whose_disk_is_unusable_at_the_start(join_job, client, disk_faults, fault):
    break_disk(disk_faults, fault, "disk1/*")
    start_until_gate(join_job, client, 1)
    client.open_gate(1)
    join_job.wait_for_success([0, 2, 3])
    assert FINDINGS[fault] in join_job.jobs[1].wait().stderr


@pytest.mark.parametrize(
    "pattern", ["disk?/*", pytest.param("disk[01]/*", marks=pytest.mark.large)], ids=["all", "most"]
)
def test_the_job_warns_and_waits_while_most_disks_stall(join_job, client, disk_faults, pattern):
    start_until_gate(join_job, client, 1)
    break_disk(disk_faults, "hang", pattern)
    client.open_gate(1)
    join_job.wait_for_output(OUTAGE_WARNING, 2)
    assert "save 2" not in join_job.read_stdout()
    disk_faults.clear_rules()
    join_job.wait_for_success()
    assert join_job.read_stdout().count("save 2 ok") == JOB_NODE_COUNT and "failed" not in join_job.read_stderr()


def test_the_job_warns_and_waits_while_all_disks_stall_in_a_restart(join_job, client, disk_faults):
    script = "random restore save=1 gate=1 crash@0 barrier save=2"
    start_until_gate(join_job, client, 0, "--restart-timeout", 1, "--failure-timeout", 2, script=script)
    break_disk(disk_faults, "hang", "disk?/*")
    client.open_gate(1)
    join_job.wait_for_output(OUTAGE_WARNING)
    time.sleep(6)  # The outage outlasts --restart-timeout and the ballots that may follow it.
    disk_faults.clear_rules()
    check_continues_without(join_job)


def test_a_disk_stalls_in_a_vote_that_needs_its_node(join_job, client, disk_faults):
    program = client.create_program_arguments("random restore save=1 gate=1 crash@0 barrier save=2")
    join_job.start_hosts(2, 0, *TIMEOUTS, "--restart-timeout", 1, "--failure-timeout", 2, *program)
    join_job.wait_for_output("save 1 ok", 2)
    break_disk(disk_faults, "hang", "disk1/*")
    client.open_gate(1)
    assert join_job.wait_for_success([0])[0].stdout.count("restore 1 intact") == 2
    assert FINDINGS["hang"] in join_job.jobs[1].wait().stderr


def test_errors_on_all_disks_fail_the_save_and_no_node(client, disk_faults):
    job = client.start_script(f"{SCRIPT} gate=2 save=3", "--spare-nodes", 1)
    job.wait_for_output("save 1 ok", client.rank_count)
    disk_faults.fail_calls("fsync", "checkpoints/*/job-*")
    client.open_gate(1)
    job.wait_for_output("save 2 error", client.rank_count)
    disk_faults.clear_rules()
    client.open_gate(2)
    assert client.get_results(job.wait())[-1] == "save 3 ok"


@pytest.mark.parametrize("fault", FINDINGS)
@pytest.mark.parametrize("pattern", ["node-1/*", "*"], ids=["one", "all"])
def test_a_disk_that_fails_after_the_last_save_does_not_keep_the_job(client, disk_faults, fault, pattern):
    job = client.start_script("save=1 gate=1", *TIMEOUTS)
    job.wait_for_output("save 1 ok", client.rank_count)
    break_disk(disk_faults, fault, f"checkpoints/{pattern}")
    client.open_gate(1)
    assert client.get_results(job.wait()) == ["save 1 ok"]
    assert disk_faults.list_injections()


@pytest.mark.large
def test_a_slow_disk_is_no_failure(client, disk_faults):
    """The save takes several times --storage-timeout, and no call takes a third of it."""
    job = client.start_script("restore gate=1 save=1", *TIMEOUTS, "--spare-nodes", 1)
    job.wait_for_output("restore none", client.rank_count)
    disk_faults.delay_calls("fsync", "checkpoints/node-1/*", 700)
    client.open_gate(1)
    job.wait_for_output("save 1 ", client.rank_count)
    disk_faults.clear_rules()
    result = job.wait()
    assert (client.get_results(result), result.stderr) == (["restore none", "save 1 ok"], "")
    assert len(disk_faults.list_injections()) * 0.7 > 2 * STORAGE_TIMEOUT_S


def test_a_disk_that_writes_slowly_is_no_failure(client, disk_faults):
    """One shard takes longer than --storage-timeout."""
    client.byte_count = 3_000_000
    disk_faults.delay_calls("write", "checkpoints/node-1/*/rank-2.tmp", 500)
    result = client.run_script("random save=1", *TIMEOUTS, "--spare-nodes", 1)
    assert (client.get_results(result), result.stderr) == (["save 1 ok"], "")
    assert len(disk_faults.list_injections()) * 0.5 > 1.5 * STORAGE_TIMEOUT_S


def test_a_disk_that_stalls_in_the_first_read_ends_the_job(client, disk_faults):
    disk_faults.hang_calls("open", "checkpoints/node-0/vote")
    client.node_count = 1
    result = client.run_script("restore", *TIMEOUTS)
    assert (result.exit_status, result.stdout) == (1, "")
    assert f"has stalled for {STORAGE_TIMEOUT_S} s in {client.directory}" in result.stderr


def test_a_stalled_node_fails_although_the_other_disks_are_full(client, disk_faults):
    job = client.start_script(SCRIPT, *TIMEOUTS, "--max-restarts", 0)
    job.wait_for_output("save 1 ok", client.rank_count)
    disk_faults.hang_calls("fsync", "checkpoints/node-1/*")
    disk_faults.fail_calls("write", "checkpoints/node-[02]/probe", errno.ENOSPC)
    client.open_gate(1)
    assert "ranks 2-3 failed: the disk of node 1 " in job.wait().stderr
