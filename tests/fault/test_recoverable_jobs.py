"""A job whose checkpoint can be decoded continues, or each host prints a command that resumes it (P6)."""

import os
import signal
import time

import pytest

from support.waiting import wait_until

SCRIPT = "random restore save=1 gate=1 save=2"


@pytest.fixture
def client(checkpoint_client):
    return checkpoint_client


def start_until_gate(join_job, client, node_count, spare_count, *options, script=SCRIPT):
    join_job.start_hosts(
        node_count, spare_count, "--grace-period", 1, *options, *client.create_program_arguments(script)
    )
    join_job.wait_for_output("save 1 ok", node_count)


def check_finishes(join_job, client, hosts=None):
    client.open_gate(1)
    join_job.wait_for_success(hosts)
    assert join_job.read_stdout().count("save 2 ok") == join_job.node_count
    assert join_job.read_stdout().count("restore 1 intact") >= join_job.node_count


@pytest.mark.parametrize("redundancy", [1, 2])
def test_a_second_node_dies_during_the_repair(join_job, client, disk_faults, redundancy):
    """With a redundancy of 1 the job needs the second node's disk, and waits for it."""
    start_until_gate(join_job, client, 5, 2, "--checkpoint-redundancy", redundancy)
    disk_faults.hang_calls("write", "disk[56]/*/rank-1.tmp")
    join_job.kill_hosts(1)
    disk_faults.wait_for_injection()
    join_job.kill_hosts(2)
    disk_faults.clear_rules()
    if redundancy == 1:
        time.sleep(3)  # Longer than a restart with both spares would take.
        join_job.start_host(2)
    check_finishes(join_job, client, [0, 3, 4, 5, 6])


def test_four_distant_nodes_die_at_once(join_job, client):
    """Nodes 0 and 10 are in one group, and 5 and 15 in the other."""
    client.byte_count = 1000
    start_until_gate(join_job, client, 20, 4)
    for host in (0, 5, 10, 15):
        join_job.kill_hosts(host)
    check_finishes(join_job, client, [host for host in range(24) if host not in (0, 5, 10, 15)])


@pytest.mark.parametrize("has_empty_host", [False, True])
def test_a_spare_waits_for_the_intact_host_after_both_nodes_have_exited(join_job, client, agent_events, has_empty_host):
    start_until_gate(join_job, client, 2, 3)
    agent_events.wait_for_checkpoint(5, 1)
    join_job.kill_hosts(0, 1)
    join_job.erase_disk(0)
    if has_empty_host:
        join_job.start_host(0)
    time.sleep(3)  # Longer than a restart with the spares would take.
    join_job.start_host(1)
    check_finishes(join_job, client, [1, 2, 3, 4])


def test_a_paused_node_stands_by_after_a_rerun_of_its_index_has_replaced_it(join_job, client):
    start_until_gate(join_job, client, 3, 0, "--failure-timeout", 2, "--restart-on-survivors", "no")
    join_job.signal_host(1, signal.SIGSTOP)
    wait_until(lambda: not join_job.jobs[0].list_ranks(), "the verdict")
    join_job.start_host(1, disk=3)
    join_job.wait_for_output("save 1 ok", 6)
    join_job.signal_host(1, signal.SIGCONT)
    join_job.kill_hosts(2)
    join_job.wait_for_output("save 1 ok", 9)
    assert "restore 1 intact" in join_job.jobs[1].read_stdout()
    check_finishes(join_job, client, [0, 1, 3])


def kill_rank(join_job, host):
    os.kill(join_job.jobs[host].find_rank(host).pid, signal.SIGKILL)


def exceed_max_restarts(join_job, _):
    kill_rank(join_job, 1)
    join_job.wait_for_output("save 1 ok", 6)
    kill_rank(join_job, 1)


def kill_agents(join_job, *hosts):
    for agent_pid in [join_job.jobs[host].find_rank(host).parent_pid for host in hosts]:
        os.kill(agent_pid, signal.SIGKILL)


def break_disks_and_crash(join_job, disk_faults):
    disk_faults.fail_calls("fsync", "disk[012]/*")
    kill_rank(join_job, 1)


def hide_shards_and_crash(join_job, disk_faults):
    disk_faults.fail_calls("read", "disk?/*/checkpoint-*/[rf]*")
    kill_rank(join_job, 1)


GIVE_UPS = {
    "no_restarts": (1, ["--max-restarts", 0], lambda join_job, _: kill_rank(join_job, 1)),
    "max_restarts": (1, ["--max-restarts", 1], exceed_max_restarts),
    "lost_node": (0, ["--restart-on-survivors", "no"], lambda join_job, _: kill_agents(join_job, 1)),
    "lost_majority": (0, [], lambda join_job, _: kill_agents(join_job, 0, 1)),
    "lost_nodes_with_a_spare": (1, [], lambda join_job, _: kill_agents(join_job, 0, 1, 2)),
    "disk_errors": (0, [], break_disks_and_crash),
    "unreadable_shards": (1, [], hide_shards_and_crash),
}


@pytest.mark.parametrize("cause", GIVE_UPS)
def test_each_host_prints_its_own_resume_command(join_job, client, disk_faults, cause):
    spare_count, options, inject_fault = GIVE_UPS[cause]
    start_until_gate(join_job, client, 3, spare_count, "--restart-timeout", 2, "--failure-timeout", 2, *options)
    inject_fault(join_job, disk_faults)
    commands = join_job.collect_resume_commands()
    disk_faults.clear_rules()
    join_job.start_commands(commands)
    check_finishes(join_job, client)


def test_the_resume_commands_work_after_a_spare_has_replaced_a_node(join_job, client):
    start_until_gate(join_job, client, 3, 1, "--max-restarts", 1)
    kill_agents(join_job, 1)
    for attempt_count in (2, 3):
        join_job.wait_for_output("save 1 ok", 3 * attempt_count)
        kill_rank(join_job, 0)
    commands = join_job.collect_resume_commands()
    join_job.erase_disk(0)
    join_job.erase_disk(2)
    join_job.start_commands(commands)
    check_finishes(join_job, client)
