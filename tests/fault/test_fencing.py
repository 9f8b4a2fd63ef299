"""P8: once an attempt's ranks have started, no rank of an earlier attempt runs program code."""

import os
import resource
import signal
import struct
import time
from dataclasses import dataclass

import pytest

from support.child_fencing import release_child_processes, replace_node_with_child_process
from support.job import AGENT_PROCESS_NAME
from support.join_mode import create_join_options
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_program_path, get_tool_path, is_sanitized_build
from support.processes import read_process_info, send_signal_if_alive
from support.waiting import wait_until

PROBE = get_program_path("attempt_probe")
JOB_NODE_COUNT = 3
TARGET_RANK = 2
RESTART_OPTIONS = ("--spare-nodes", 1, "--max-restarts", 1)
SHORT_TIMEOUT = ("--failure-timeout", 3)
SHORT_LEASE_S = 5
# The last command keeps the shell from executing the program in its own process.
WRAPPER = ("sh", "-c", '"$@"; exit $?', "sh")
NAMESPACE_ERROR = find_namespace_error()


@dataclass(frozen=True)
class Counts:
    newest_attempt: int
    stale_step_count: int
    interrupted_sleep_count: int


class StateFile:
    def __init__(self, directory):
        self.path = directory / "state"
        self.path.write_bytes(bytes(struct.calcsize("5i")))

    def read_counts(self):
        return Counts(*struct.unpack_from("3i", self.path.read_bytes()))

    def write_field(self, index, value):
        with self.path.open("r+b") as file:
            file.seek(index * struct.calcsize("i"))
            file.write(struct.pack("i", value))

    def request_stop(self):
        self.write_field(3, 1)

    def request_pause_with_new_threads(self, thread_count):
        self.write_field(4, thread_count)


@pytest.fixture(autouse=True)
def allow_threads_after_fork(monkeypatch):
    """ThreadSanitizer would end the rank that forks before MPI_Init."""
    monkeypatch.setenv("TSAN_OPTIONS", "die_after_fork=0 " + os.environ.get("TSAN_OPTIONS", ""))


@pytest.fixture
def state(tmp_path):
    return StateFile(tmp_path)


def start_job(runner, state, *options, wrapper=(), variant=()):
    job = runner.start_mpiexec(
        "--virtual-nodes", JOB_NODE_COUNT, *RESTART_OPTIONS, *options, *wrapper, PROBE, state.path, *variant
    )
    job.wait_for_output("ready", JOB_NODE_COUNT)
    time.sleep(0.5)  # A new thread gets its own timer within that time.
    return job


def list_target_pids(job):
    """Returns the pids of the target's agent and of its rank's processes, parents first."""
    rank_pids = [
        process.pid for process in job.list_processes() if process.environment.get("LIBRA_RANK") == str(TARGET_RANK)
    ]
    root = job.find_rank(TARGET_RANK)
    return [root.parent_pid], sorted(rank_pids, key=lambda pid: pid != root.pid)


def signal_processes(pids, signal_number):
    for pid in pids:
        send_signal_if_alive(pid, signal_number)


def wait_for_exit(pids):
    def is_running(pid):
        process = read_process_info(pid)
        return process is not None and process.state != "Z"

    wait_until(lambda: not any(map(is_running, pids)), "the old processes to exit", 20)


def finish_job(job, state, restart_count):
    state.request_stop()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("done")) == (0, JOB_NODE_COUNT), result.stderr
    counts = state.read_counts()
    assert (counts.newest_attempt, counts.stale_step_count) == (restart_count, 0)
    return result


@pytest.mark.parametrize(
    ("order", "wrapper", "variant"),
    [
        ("ranks_first", (), ()),
        ("agent_first", (), ()),
        ("ranks_first", WRAPPER, ()),
        ("ranks_first", (), ("before_init",)),
        ("ranks_first", (), ("fork",)),
    ],
    ids=["ranks_first", "agent_first", "wrapper", "before_init", "forked_before_init"],
)
def test_replaced_node_runs_no_code_when_it_is_continued(runner, state, order, wrapper, variant):
    job = start_job(runner, state, *SHORT_TIMEOUT, wrapper=wrapper, variant=variant)
    agent_pids, rank_pids = list_target_pids(job)
    signal_processes(agent_pids + rank_pids, signal.SIGSTOP)
    job.wait_for_output("ready", 2 * JOB_NODE_COUNT)
    for pids in [rank_pids, rank_pids, agent_pids] if order == "ranks_first" else [agent_pids, rank_pids]:
        signal_processes(pids, signal.SIGCONT)
        time.sleep(0.3)
    wait_for_exit(rank_pids)
    assert f"error on {TARGET_RANK}" not in finish_job(job, state, 1).stdout


@pytest.mark.skipif(
    0 <= resource.getrlimit(resource.RLIMIT_SIGPENDING)[0] < 8192, reason="ulimit -i limits the reserve"
)
def test_threads_that_started_just_before_the_pause_run_no_code(runner, state):
    job = start_job(runner, state, *SHORT_TIMEOUT)
    agent_pids, rank_pids = list_target_pids(job)
    state.request_pause_with_new_threads(8)
    wait_until(lambda: read_process_info(rank_pids[0]).state == "T", "the rank to pause")
    signal_processes(agent_pids, signal.SIGSTOP)
    job.wait_for_output("ready", 2 * JOB_NODE_COUNT)
    for pids in (rank_pids, rank_pids, agent_pids):
        signal_processes(pids, signal.SIGCONT)
        time.sleep(0.3)
    wait_for_exit(rank_pids)
    finish_job(job, state, 1)


def test_replaced_node_runs_no_code_when_it_is_thawed(runner, state, freezer):
    job = start_job(runner, state, *SHORT_TIMEOUT)
    agent_pids, rank_pids = list_target_pids(job)
    freezer.freeze_processes(agent_pids + rank_pids)
    job.wait_for_output("ready", 2 * JOB_NODE_COUNT)
    freezer.thaw_processes()
    wait_for_exit(rank_pids)
    finish_job(job, state, 1)


def test_rank_stops_its_wrapper_and_child_while_only_its_agent_is_paused(runner, state):
    job = start_job(runner, state, *SHORT_TIMEOUT, wrapper=WRAPPER, variant=("child",))
    agent_pids, rank_pids = list_target_pids(job)
    signal_processes(agent_pids, signal.SIGSTOP)
    job.wait_for_output("ready", 2 * JOB_NODE_COUNT)
    assert [read_process_info(pid).state for pid in rank_pids] == ["T"] * 3
    signal_processes(agent_pids, signal.SIGCONT)
    wait_for_exit(rank_pids)
    finish_job(job, state, 1)


def test_killed_agent_takes_the_processes_of_a_wrapper_along_without_a_lease_wait(runner, state, agent_events):
    job = start_job(runner, state, "--failure-timeout", 3600, wrapper=WRAPPER, variant=("child",))
    agent_pids, rank_pids = list_target_pids(job)
    agent_events.wait_for_connections(JOB_NODE_COUNT, 1)
    job.process.send_signal(signal.SIGSTOP)  # Otherwise mpiexec would kill the orphans.
    signal_processes(agent_pids, signal.SIGKILL)
    wait_until(lambda: state.read_counts().newest_attempt == 1, "the restart")
    wait_for_exit(rank_pids)
    job.process.send_signal(signal.SIGCONT)
    # In an exiting rank it would cancel the SIGSTOP that LeakSanitizer waits for.
    agent_events.wait_for_signal(JOB_NODE_COUNT, signal.SIGCONT)
    finish_job(job, state, 1)


def test_descendants_of_a_rank_that_cannot_die_are_killed(runner, state, freezer):
    job = start_job(runner, state, *SHORT_TIMEOUT, variant=("daemon",))
    freezer.freeze_processes([job.find_rank(TARGET_RANK).pid])
    job.wait_for_output("ready", 2 * JOB_NODE_COUNT)
    time.sleep(0.3)
    freezer.thaw_processes()
    finish_job(job, state, 1)


def start_join_mode_hosts(runner, state, key_file, rendezvous, prefixes, *options, variant=()):
    """Starts one host per command prefix. Five hosts include one spare, and seven include two."""
    node_count = len(prefixes) // 2 + 2
    options = ("-n", node_count, "--spare-nodes", len(prefixes) - node_count, "--max-restarts", 1, *options)
    jobs = [
        runner.start_command(
            *(*prefix, get_tool_path("mpiexec"), *create_join_options(node_count, index, rendezvous, key_file)),
            *(*options, PROBE, state.path, *variant),
        )
        for index, prefix in enumerate(prefixes)
    ]
    for job in jobs[:node_count]:
        job.wait_for_output("ready")
    time.sleep(0.5)
    return jobs


# The longer pause exceeds the idle timeouts of the connections between agents.
@pytest.mark.parametrize("pause_s", [0, pytest.param(125, marks=pytest.mark.large)])
def test_node_that_wakes_after_the_job_has_ended_runs_no_code_and_exits_with_its_status(
    runner, state, key_file, rendezvous, pause_s
):
    jobs = start_join_mode_hosts(runner, state, key_file, rendezvous, [()] * 5, *SHORT_TIMEOUT)
    agent_pids, rank_pids = list_target_pids(jobs[TARGET_RANK])
    host_pids = [jobs[TARGET_RANK].process.pid, *agent_pids]
    signal_processes(host_pids + rank_pids, signal.SIGSTOP)
    jobs[-1].wait_for_output("ready")
    time.sleep(pause_s)
    state.request_stop()
    assert [job.wait().exit_status for job in jobs if job is not jobs[TARGET_RANK]] == [0] * 4
    for pids in (rank_pids, host_pids):
        signal_processes(pids, signal.SIGCONT)
        time.sleep(0.3)
    result = jobs[TARGET_RANK].wait(timeout_s=30)
    assert (result.exit_status, result.stdout) == (0, f"ready {TARGET_RANK}\n")
    assert state.read_counts().stale_step_count == 0


@pytest.mark.skipif(NAMESPACE_ERROR is not None, reason=str(NAMESPACE_ERROR))
@pytest.mark.parametrize("rack", [[2], [2, 3]], ids=["node", "rack"])
def test_ranks_that_are_cut_off_get_their_error_and_are_then_stopped(runner, state, key_file, rack):
    network = NamespaceNetwork(runner, 7)
    prefixes = [network.create_prefix(network.host_pids[host]) for host in range(7)]
    jobs = start_join_mode_hosts(runner, state, key_file, f"{get_host_address(0)}:7000", prefixes, variant=("daemon",))
    network.isolate_hosts(rack)
    jobs[0].wait_for_output("ready", 2)
    for host in rack:
        assert "cut off from the majority" in jobs[host].read_stdout()
    network.heal()
    wait_until(lambda: not any(jobs[host].list_ranks() for host in rack), "the old ranks to end")
    state.request_stop()
    assert [job.wait().exit_status for job in jobs] == [0] * len(jobs)
    assert state.read_counts().stale_step_count == 0


@pytest.mark.parametrize("target", ["agent", "rank", "node"])
def test_pause_of_8_seconds_interrupts_no_sleep(runner, state, target):
    job = start_job(runner, state)
    agent_pids, rank_pids = list_target_pids(job)
    pids = {"agent": agent_pids, "rank": rank_pids, "node": agent_pids + rank_pids}[target]
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        signal_processes(pids, signal_number)
        time.sleep(8)
    assert finish_job(job, state, 0).stderr == ""
    assert state.read_counts().interrupted_sleep_count == 0


SUSPENSIONS = [(SHORT_TIMEOUT, 2 * SHORT_LEASE_S), pytest.param((), 60, marks=pytest.mark.large)]


@pytest.mark.parametrize("first", ["ranks", "agents"])
@pytest.mark.parametrize(("options", "duration_s"), SUSPENSIONS)
def test_job_continues_after_all_of_its_processes_were_stopped(runner, state, first, options, duration_s):
    job = start_job(runner, state, *options, wrapper=WRAPPER, variant=("daemon",))
    processes = job.list_processes()
    rank_pids = [process.pid for process in processes if "LIBRA_RANK" in process.environment]
    other_pids = [process.pid for process in processes if process.pid not in rank_pids]
    signal_processes(other_pids + rank_pids, signal.SIGSTOP)
    time.sleep(duration_s)
    for pids in (rank_pids, other_pids) if first == "ranks" else (other_pids, rank_pids):
        signal_processes(pids, signal.SIGCONT)
        time.sleep(1)
    wait_until(lambda: all(process.state != "T" for process in job.list_processes()), "all processes to continue", 10)
    assert finish_job(job, state, 0).stderr == ""


@pytest.mark.parametrize(("options", "duration_s"), SUSPENSIONS)
def test_job_continues_after_sigtstp(runner, state, options, duration_s):
    job = start_job(runner, state, *options, wrapper=WRAPPER)
    job.process.send_signal(signal.SIGTSTP)
    time.sleep(duration_s)
    assert {process.state for process in job.list_processes() if process.name != AGENT_PROCESS_NAME} == {"T"}
    job.process.send_signal(signal.SIGCONT)
    assert finish_job(job, state, 0).stderr == ""


def test_ranks_run_on_without_their_agent_under_a_failure_timeout_of_0(runner, state):
    job = start_job(runner, state, "--failure-timeout", 0)
    agent_pids, rank_pids = list_target_pids(job)
    signal_processes(agent_pids, signal.SIGSTOP)
    time.sleep(SHORT_LEASE_S)
    assert read_process_info(rank_pids[0]).state != "T"
    signal_processes(agent_pids, signal.SIGCONT)
    finish_job(job, state, 0)


def test_a_child_process_on_a_replaced_node_is_fenced(runner, tmp_path):
    _, child_pid = replace_node_with_child_process(runner, tmp_path)
    release_child_processes(tmp_path)
    wait_until(lambda: read_process_info(child_pid).state == "T", "the wrapper's child to stop")
    assert not (tmp_path / "output-0").exists()


@pytest.mark.skipif(is_sanitized_build(), reason="the sanitizer replaces malloc")
def test_a_fork_waits_for_an_allocation_of_the_lease_thread(runner):
    result = runner.run_mpiexec("--virtual-nodes", 3, *RESTART_OPTIONS, get_program_path("fork_during_allocation"))
    assert (result.exit_status, result.stderr) == (0, "")
