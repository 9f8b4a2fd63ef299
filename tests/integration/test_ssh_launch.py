"""The ssh tree, against a private sshd. Each 127.0.0.N stands for one host."""

import os
import random
import signal
import subprocess
import time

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


def find_agent_pid(job, rank):
    processes = job.list_processes()
    return next(process.parent_pid for process in processes if process.environment.get("LIBRA_RANK") == str(rank))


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
    assert result.exit_status == 2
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
    os.kill(read_process_info(find_agent_pid(job, 0)).parent_pid, signal.SIGKILL)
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


def test_lost_output_fails_the_job(runner, ssh_options):
    with open("/dev/full", "wb") as device:
        result = runner.run_mpiexec(*ssh_options, *THREE_HOSTS, SUPERVISED, "identity", stdout=device)
    assert result.exit_status == 1
    assert "cannot write to stdout" in result.stderr


def test_slow_reader_gets_the_output_that_remains_at_the_end(runner, ssh_options):
    arguments = [*ssh_options, *THREE_HOSTS, "--failure-timeout", 1, "seq", 30000]
    job = runner.start_mpiexec(*arguments, stdout=subprocess.PIPE)
    time.sleep(8)
    assert len(job.process.communicate()[0].splitlines()) == 90000
    assert job.wait().exit_status == 0


def start_without_launcher(runner, ssh_options, tmp_path, *options):
    """Returns a job whose launcher is stopped. Its rank has written more than its pipes hold, and waits for `stop`."""
    script = """
        wait_for_file() { until [ -e $1 ]; do sleep 0.05; done; }
        echo ready; wait_for_file start; seq 300000; touch written; wait_for_file stop; echo done"""
    arguments = [*ssh_options, "--hosts", "127.0.0.2", "--failure-timeout", 4, *options, "sh", "-c", script]
    job = runner.start_mpiexec(*arguments, cwd=tmp_path, environment={"TMPDIR": str(tmp_path / "temporary")})
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGSTOP)
    (tmp_path / "start").touch()
    wait_until((tmp_path / "written").exists, "the relay to give up on the launcher")
    return job


def test_launcher_that_returns_gets_the_logged_output(runner, ssh_options, tmp_path):
    job = start_without_launcher(runner, ssh_options, tmp_path)
    job.process.send_signal(signal.SIGCONT)
    job.wait_for_output("\n300000\n", timeout_s=20)
    (tmp_path / "stop").touch()
    result = job.wait()
    assert result.exit_status == 0
    assert result.stdout.split() == ["ready", *map(str, range(1, 300001)), "done"]


def test_log_continues_in_the_next_file_and_the_relay_writes_the_report(runner, ssh_options, tmp_path):
    for name in ("checkpoints/node-0", "temporary", "libra-node-0.log"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "checkpoints/node-0/output.log").symlink_to("/dev/full")
    start_without_launcher(runner, ssh_options, tmp_path, "--checkpoint-dir", "checkpoints", "--report-json", "a.json")
    (tmp_path / "stop").touch()
    (log,) = tmp_path.glob("temporary/libra-node-0-*.log")
    wait_until(lambda: log.read_text().endswith("ended with exit status 0\n"), "the job to end")
    assert "\n".join([*map(str, range(1, 300001)), "done"]) in log.read_text()
    assert '"exit_status": 0' in (tmp_path / "a.json").read_text()


def test_output_that_no_log_takes_fails_the_job(runner, ssh_options, tmp_path):
    (tmp_path / "libra-node-0.log").symlink_to("/dev/full")
    job = start_without_launcher(runner, ssh_options, tmp_path)
    job.process.send_signal(signal.SIGCONT)
    job.wait_for_output("cannot write libra-node-0.log: No space left on device", timeout_s=20)
    (tmp_path / "stop").touch()
    result = job.wait()
    assert (result.exit_status, result.stdout.endswith("done\n")) == (1, True)


def test_node_whose_output_does_not_arrive_fails_the_job(runner, ssh_options, tmp_path):
    job = start_running_job(runner, tmp_path, *ssh_options, "--failure-timeout", 4)
    relay_pid = read_process_info(find_agent_pid(job, 5)).parent_pid
    os.kill(relay_pid, signal.SIGSTOP)
    try:
        (tmp_path / "stop").touch()
        job.process.wait(60)
    finally:
        os.kill(relay_pid, signal.SIGCONT)
    result = job.wait()
    assert result.exit_status == 1
    assert "node 2 (127.0.0.4) is unreachable, so its last output is missing" in result.stderr
