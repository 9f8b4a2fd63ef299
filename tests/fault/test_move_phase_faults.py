"""The loss of any host in any phase of a move costs at most the steps since the last checkpoint."""

import re
import signal
import time

import pytest

from support.image_job import needs_images
from support.join_job import JoinJob
from support.moves import check_no_step_repeats, check_rank_files
from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_program_path, get_tool_path
from support.processes import send_signal_if_alive

pytestmark = needs_images

NODE_COUNT = 4
HOSTS = {"node_0": 0, "old_host": 1, "bystander": 2, "new_host": 4}
# The event that starts each phase.
PHASES = {
    "preparation": " capture scan",
    "copy": " capture final",
    "transfer": " pause copy",
    "decision": " pause transfer",
    "storage": " pause decision",
    "restore": " pause storage",
    "release": " pause restore",
}
# A cut takes a failure timeout and a lease.
DEFAULT_CASES = {
    ("kill", "bystander", "decision"),
    ("kill", "bystander", "restore"),
    ("kill", "new_host", "storage"),
    ("kill_rank", "bystander", "decision"),
    ("kill_rank", "bystander", "restore"),
    ("cut", "bystander", "decision"),
    ("cut", "old_host", "transfer"),
    ("cut", "new_host", "restore"),
}
CASES = [
    pytest.param(fault, victim, phase, marks=() if (fault, victim, phase) in DEFAULT_CASES else pytest.mark.large)
    for fault, victims in (("kill", HOSTS), ("cut", HOSTS), ("kill_rank", ["bystander"]))
    for victim in victims
    for phase in PHASES
]


class NamespaceJob(JoinJob):
    network: NamespaceNetwork

    def is_rendezvous_open(self):
        return True

    def start_command(self, host, *command):
        super().start_command(host, *self.network.create_prefix(self.network.host_pids[host]), *command)

    def start_tool(self, host, *arguments):
        prefix = self.network.create_prefix(self.network.host_pids[host])
        return self.runner.start_command(*prefix, get_tool_path("libra"), *arguments)


def wait_for_event(events, text):
    """A phase may last a few milliseconds, which is less than the interval of wait_until."""
    deadline = time.monotonic() + 60
    while text not in events.path.read_text():
        assert time.monotonic() < deadline, f"no event{text} within 60 s"
        time.sleep(0.0002)


def start_model(runner, tmp_path, key_file, agent_events):
    if namespace_error := find_namespace_error():
        pytest.skip(namespace_error)
    job = NamespaceJob(runner, tmp_path, f"{get_host_address(0)}:7000", key_file)
    job.network = NamespaceNetwork(runner, NODE_COUNT + 1)
    options = ("-ppn", 1, "--checkpoint-interval", 3600, "--failure-timeout", 3, "--grace-period", 1)
    job.start_hosts(NODE_COUNT, 1, *options, get_program_path("unported_model"), tmp_path, "files", "lines", "large")
    job.wait_for_output("step 3\n")
    agent_events.wait_for_members(NODE_COUNT + 1)
    return job


@pytest.mark.parametrize(("fault", "victim", "phase"), CASES)
def test_fault_during_a_move(runner, tmp_path, key_file, agent_events, fault, victim, phase):
    job = start_model(runner, tmp_path, key_file, agent_events)
    assert job.start_tool(3, "save").wait().exit_status == 0
    host = HOSTS[victim]
    old_ranks = [job.jobs[node].find_rank(node) for node in range(NODE_COUNT)]
    pids = (
        [old_ranks[host].pid] if fault == "kill_rank" else [process.pid for process in job.jobs[host].list_processes()]
    )
    # A new rule takes longer than a phase, so a switch makes the cut.
    switch = job.network.create_port_switch(host)
    drain = job.start_tool(3, "drain", "node-1")
    wait_for_event(agent_events, PHASES[phase])
    if fault == "cut":
        switch.disconnect()
    for signal_number in () if fault == "cut" else (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            send_signal_if_alive(pid, signal_number)
    drain.wait()
    if victim in ("node_0", "bystander"):
        job.wait_for_output("resuming from image 1")
    job.wait_for_output("\nstep ", job.read_stdout().count("\nstep ") + 3)
    if fault == "cut":
        switch.connect()
    job.wait_for_output("\nstep ", job.read_stdout().count("\nstep ") + 50)
    (tmp_path / "finish").touch()
    job.jobs[3].process.wait(60)
    assert job.jobs[3].process.returncode == 0, job.read_stderr()
    check_rank_files(tmp_path, job.read_stdout())
    assert job.read_stdout().count("started\n") == 1
    if "restarting" not in job.read_stderr():
        check_no_step_repeats(job.read_stdout(), job.read_stderr())
    elif fault == "kill_rank":
        assert set(re.findall(r"ranks? (\S+) failed", job.jobs[3].read_stderr())) == {str(host)}
    else:
        node = 1 if victim == "new_host" else host
        named_nodes = re.findall(r"rank \d failed: .*?node (\d) \(", job.jobs[3].read_stderr())
        assert set(named_nodes) == {str(node)}, job.jobs[3].read_stderr()


def test_save_returns_on_a_host_that_the_job_has_replaced(runner, tmp_path, key_file, agent_events):
    job = start_model(runner, tmp_path, key_file, agent_events)
    switch = job.network.create_port_switch(1)
    switch.disconnect()
    save = job.start_tool(1, "save")
    job.wait_for_output("restarting the job")
    switch.connect()
    result = save.wait()
    assert result.exit_status == 1 and "image" not in result.stdout
