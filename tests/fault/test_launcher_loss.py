"""Jobs that are started by a remote shell and lose their launcher. Each host is a network namespace."""

import signal
import subprocess
import time

import pytest

from support.namespaces import NamespaceNetwork, find_namespace_error, get_host_address
from support.paths import get_program_path, get_tool_path
from support.processes import read_process_info
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")

LAUNCHER_HOST = 0
WAIT_FOR_START = "echo ready $$; until [ -e start ]; do sleep 0.05; done"
# The first attempt fails, and the second one reads stdin.
READ_AFTER_RESTART = f"[ $LIBRA_RESTART_COUNT = 0 ] && {{ {WAIT_FOR_START}; exit 3; }}; cat >copy"


class RemoteJob:
    def __init__(self, runner, directory, script, stdin, host_name=None):
        self.network = NamespaceNetwork(runner, 2)
        self.directory = directory
        self.log_path = directory / "checkpoints/node-0/output.log"
        launcher_pid, node_pid = self.network.host_pids
        (directory / "remote_shell").write_text(
            f"export SSH_CONNECTION='{get_host_address(LAUNCHER_HOST)} 1 {get_host_address(1)} 22'\n"
            f'exec nsenter --target {node_pid} --net --uts sh -c "$2"\n'
        )
        options = [
            "--ssh-command",
            "sh remote_shell",
            "--hosts",
            host_name or get_host_address(1),
            "--failure-timeout",
            4,
        ]
        options += ["--restart-timeout", 2, "--grace-period", 1, "--checkpoint-dir", "checkpoints"]
        command = *self.network.create_prefix(launcher_pid), get_tool_path("mpiexec"), *options, "sh", "-c", script
        self.launcher = runner.start_command(*command, cwd=directory, stdin=stdin)
        self.launcher.wait_for_output("ready")

    def wait_for_log(self, text):
        wait_until(lambda: self.log_path.exists() and text in self.log_path.read_text(), f"{text!r} in the log")
        return self.log_path.read_text()

    def finish_without_launcher(self, action="drop"):
        self.network.isolate_hosts([LAUNCHER_HOST], action)
        self.launcher.process.send_signal(signal.SIGSTOP)
        self.wait_for_log("the launcher is unreachable")
        (self.directory / "start").touch()
        return self.wait_for_log("the job ended with exit status")


@pytest.mark.parametrize("action", ["drop", "reject", "meta l4proto tcp reject with tcp reset"])
def test_job_that_does_not_read_its_open_input_outlives_the_launcher(runner, tmp_path, action):
    # The command substitution blocks in a read of another pipe, for longer than the timeouts.
    job = RemoteJob(runner, tmp_path, f"{WAIT_FOR_START}; echo $(sleep 5; echo done)", subprocess.PIPE)
    log = job.finish_without_launcher(action)
    assert "done\n" in log and log.endswith("exit status 0\n")


def test_saves_are_confirmed_once_their_output_is_in_the_log(runner, tmp_path):
    script = f"{WAIT_FOR_START}; exec {get_program_path('checkpoint_commands')} register save=1 save=2"
    log = RemoteJob(runner, tmp_path, script, subprocess.DEVNULL).finish_without_launcher()
    assert log.count("rank 0: save ok\n") == 2 and log.endswith("exit status 0\n")


@pytest.mark.parametrize("host_name", [None, "a" * 64], ids=["address", "alias"])
def test_killed_launcher_ends_the_job_on_another_host(runner, tmp_path, host_name):
    """With an alias, as under Slurm, the launcher advertises the wildcard host. This one is too long for DNS."""
    job = RemoteJob(runner, tmp_path, WAIT_FOR_START, subprocess.DEVNULL, host_name)
    rank_pid = int(job.launcher.read_stdout().split()[1])
    job.launcher.process.kill()
    wait_until(lambda: read_process_info(rank_pid) is None, "the rank to be killed")


@pytest.mark.parametrize("script", [f"{WAIT_FOR_START}; cat", READ_AFTER_RESTART], ids=["first", "restarted"])
def test_read_from_a_lost_launcher_ends_the_job(runner, tmp_path, script):
    log = RemoteJob(runner, tmp_path, script, subprocess.PIPE).finish_without_launcher()
    assert "rank 0 on host1 reads stdin, but the launcher has been unreachable" in log
    assert log.count("--resume") == 1 and log.endswith("exit status 1\n")


@pytest.mark.parametrize("source", ["file", "closed_pipe", "null_device"])
def test_restarted_rank_reads_complete_input_without_the_launcher(runner, tmp_path, source):
    expected = b"" if source == "null_device" else b"steps = 20000\n"
    (tmp_path / "input").write_bytes(expected)
    with (
        (tmp_path / "input").open("rb") as file,
        subprocess.Popen(["cat", file.name], stdout=subprocess.PIPE) as writer,
    ):
        writer.wait()
        stdin = {"file": file, "closed_pipe": writer.stdout, "null_device": subprocess.DEVNULL}[source]
        job = RemoteJob(runner, tmp_path, READ_AFTER_RESTART, stdin)
    assert job.finish_without_launcher().endswith("exit status 0\n")
    assert (tmp_path / "copy").read_bytes() == expected


def test_rank_may_wait_for_the_input_of_a_reachable_launcher(runner, tmp_path):
    job = RemoteJob(runner, tmp_path, "echo ready; (sleep 9; echo prompt) & cat", subprocess.PIPE)
    job.launcher.wait_for_output("prompt")
    job.launcher.process.communicate(b"late\n")
    result = job.launcher.wait()
    assert (result.exit_status, result.stdout) == (0, "ready\nprompt\nlate\n")


def test_output_that_the_launcher_has_not_acknowledged_at_its_end_is_logged(runner, tmp_path):
    job = RemoteJob(runner, tmp_path, f"{WAIT_FOR_START}; echo result", subprocess.DEVNULL)
    job.launcher.process.send_signal(signal.SIGSTOP)
    rank_pid = int(job.launcher.read_stdout().split()[1])
    agent_pid = read_process_info(rank_pid).parent_pid
    (tmp_path / "start").touch()
    wait_until(lambda: all(process.pid != agent_pid for process in job.launcher.list_processes()), "the agent's exit")
    job.launcher.process.kill()
    assert "result\n" in job.wait_for_log("the job ended with exit status")


@pytest.mark.large
def test_a_launcher_that_is_killed_after_a_long_suspension_ends_the_job(runner, tmp_path):
    job = RemoteJob(runner, tmp_path, WAIT_FOR_START, subprocess.DEVNULL)
    rank_pid = int(job.launcher.read_stdout().split()[1])
    job.launcher.process.send_signal(signal.SIGTSTP)
    time.sleep(125)  # longer than the idle timeout of a mesh's connections
    job.launcher.process.kill()
    wait_until(lambda: read_process_info(rank_pid) is None, "the rank to be killed")


def test_output_that_only_large_packets_would_carry_goes_to_the_log(runner, tmp_path):
    job = RemoteJob(runner, tmp_path, f"{WAIT_FOR_START}; seq 200000", subprocess.DEVNULL)
    job.network.add_rule(LAUNCHER_HOST, "meta length gt 1000 drop")
    (tmp_path / "start").touch()
    job.wait_for_log("\n200000\n")
