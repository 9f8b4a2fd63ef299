"""The ssh tree, against a private sshd. Each 127.0.0.N stands for one host."""

import os
import random
import signal
import subprocess

import pytest

from support.daemons import run_sshd
from support.processes import read_process_info
from support.supervised import SUPERVISED, assert_identities, assert_survivor_errors
from support.waiting import wait_until

THREE_HOSTS = ["--hosts", "127.0.0.2,127.0.0.3,127.0.0.4"]


@pytest.fixture(scope="module")
def ssh_options(tmp_path_factory):
    with run_sshd(tmp_path_factory.mktemp("sshd")) as command:
        yield ["--ssh-command", command]


def list_relays(job):
    """A relay has the environment of its ssh session, so it is found through its ranks."""
    agent_pids = {process.parent_pid for process in job.list_processes()}
    agents = [read_process_info(pid) for pid in agent_pids]
    return [agent.parent_pid for agent in agents if agent and agent.name == "libra-agent"]


def start_running_job(runner, tmp_path, *options):
    job = runner.start_mpiexec(*THREE_HOSTS, "-ppn", 2, *options, SUPERVISED, "run", 0, tmp_path / "stop", cwd=tmp_path)
    job.wait_for_output("ready", 6)
    return job


def test_host_file(runner, ssh_options, tmp_path):
    host_file = tmp_path / "hosts"
    host_file.write_bytes(b"# cluster\r\n127.0.0.2 slots=2\r\n\r\nlocalhost:3 # here\r\n127.0.0.3\r\n127.0.0.2\r\n")
    assert_identities(runner.run_mpiexec(*ssh_options, "-f", host_file, SUPERVISED, "identity"), [3, 3, 1])


def test_report_covers_all_hosts(runner, ssh_options, tmp_path):
    result = runner.run_mpiexec(
        *ssh_options, *THREE_HOSTS, "--report-json", "a.json", SUPERVISED, "identity", cwd=tmp_path
    )
    assert_identities(result, [1, 1, 1])
    assert '"measured_rank_count": 3' in (tmp_path / "a.json").read_text()


def test_tree_with_two_levels(runner, ssh_options):
    hosts = ",".join(f"127.0.0.{index}" for index in range(2, 37))
    assert_identities(runner.run_mpiexec(*ssh_options, "--hosts", hosts, SUPERVISED, "identity"), [1] * 35)


def test_ranks_get_the_arguments_environment_directory_and_input(runner, ssh_options, tmp_path):
    data = random.Random(1).randbytes(1_000_000)
    script = 'cat; echo "$A|$1|$(pwd -P)" >&2'
    arguments = [*ssh_options, *THREE_HOSTS, "sh", "-c", script, "sh", "a 'b' $c"]
    job = runner.start_mpiexec(*arguments, environment={"A": "x y"}, cwd=tmp_path, stdin=subprocess.PIPE)
    job.process.communicate(data)
    result = job.wait()
    assert (result.exit_status, result.stderr) == (0, f"x y|a 'b' $c|{tmp_path.resolve()}\n" * 3)
    assert job.stdout_path.read_bytes() == data


def test_unreachable_host_is_named(runner, ssh_options):
    result = runner.run_mpiexec(*ssh_options, "--hosts", "127.0.0.2,127.0.0.99", "true")
    assert result.exit_status == 1
    assert "cannot start an agent on 127.0.0.99: ssh exited with status 255" in result.stderr


def test_missing_program_gets_one_line(runner, ssh_options):
    result = runner.run_mpiexec(*ssh_options, *THREE_HOSTS, "./missing")
    assert result.exit_status == 1
    assert result.stderr.count("program=./missing was not found") == 1


def test_job_needs_no_ssh_session(runner, ssh_options, tmp_path):
    job = start_running_job(runner, tmp_path, *ssh_options)
    wait_until(lambda: all(process.name != "ssh" for process in job.list_processes()), "the ssh sessions to end")
    (tmp_path / "stop").touch()
    assert job.wait().exit_status == 0


@pytest.mark.parametrize(("signal_number", "exit_status"), [(signal.SIGKILL, -9), (signal.SIGTERM, 143)])
def test_launcher_that_exits_ends_the_job(runner, ssh_options, tmp_path, signal_number, exit_status):
    job = start_running_job(runner, tmp_path, *ssh_options)
    relay_pids = list_relays(job)
    job.process.send_signal(signal_number)
    assert job.wait().exit_status == exit_status
    wait_until(lambda: not any(map(read_process_info, relay_pids)), "the relays to exit", timeout_s=10)


def test_killed_relay_is_a_lost_node(runner, ssh_options, tmp_path):
    job = start_running_job(runner, tmp_path, *ssh_options, "--failure-timeout", 4)
    agent_pid = next(
        process.parent_pid for process in job.list_processes() if process.environment.get("LIBRA_RANK") == "0"
    )
    os.kill(read_process_info(agent_pid).parent_pid, signal.SIGKILL)
    result = job.wait()
    assert_survivor_errors(result.stdout, range(2, 6), "ranks 0-1 failed: node 0")
    assert result.exit_status != 0


def test_job_outlives_a_silent_launcher(runner, ssh_options, tmp_path):
    job = start_running_job(runner, tmp_path, *ssh_options, "--failure-timeout", 4, "--checkpoint-dir", tmp_path)
    job.process.send_signal(signal.SIGSTOP)
    logs = [tmp_path / f"node-{index}" / "output.log" for index in range(3)]
    wait_until(lambda: all(log.exists() for log in logs), "the relays to give up on the launcher")
    (tmp_path / "stop").touch()
    wait_until(lambda: all("ended with exit status 0" in log.read_text() for log in logs), "the job to end")
    wait_until(lambda: "done 5" in logs[2].read_text(), "the output of rank 5")
