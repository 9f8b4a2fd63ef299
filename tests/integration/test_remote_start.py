"""Logins, spares and sessions that misbehave while a job starts through a remote shell."""

import os
import signal
import subprocess

import pytest

from support.daemons import run_sshd
from support.paths import get_tool_path
from support.processes import read_process_info
from support.remote_shell import create_remote_shell, format_hosts
from support.waiting import wait_until

WAIT_FOR_STOP = "echo ready; until [ -e stop ]; do sleep 0.02; done"
# The process has no marker, so it does not count as a leftover of the job.
START_DAEMON = "env -i sh -c 'echo $$ > {0}/daemon; while [ -e {0}/daemon ]; do sleep 0.1; done' <&- >&- 2>&- &"


@pytest.fixture
def daemon_file(tmp_path):
    yield tmp_path / "daemon"
    (tmp_path / "daemon").unlink(missing_ok=True)


def start_job(runner, tmp_path, login_script, host_count, *options, script=WAIT_FOR_STOP, **popen_options):
    shell_options = create_remote_shell(tmp_path, login_script)
    arguments = [*shell_options, "--hosts", format_hosts(host_count), *options, "sh", "-c", script]
    return runner.start_mpiexec(*arguments, **{"cwd": tmp_path, **popen_options})


def finish_job(job, tmp_path):
    (tmp_path / "stop").touch()
    result = job.wait()
    assert result.exit_status == 0, result
    return result


@pytest.mark.parametrize(
    "login", ["exit 255", "until [ -e {0}/running ]; do sleep 0.02; done; exit 255"], ids=["at_once", "later"]
)
def test_a_spare_that_cannot_start_costs_only_a_warning(runner, tmp_path, login):
    login_script = f"if [ $1 = 127.0.0.3 ]; then {login.format(tmp_path)}; fi"
    job = start_job(runner, tmp_path, login_script, 2, "--spare-nodes", 1, "--failure-timeout", 4)
    job.wait_for_output("ready")
    (tmp_path / "running").touch()
    job.wait_for_output("exited with status 255")
    assert "warning: the job has one spare less: cannot start an agent on 127.0.0.3" in finish_job(job, tmp_path).stderr


def test_a_spare_whose_login_hangs_delays_no_node_of_a_large_tree(runner, tmp_path):
    login_script = "[ $1 = 127.0.0.35 ] && exec sleep 1000"
    job = start_job(runner, tmp_path, login_script, 34, "--spare-nodes", 1, script="echo ready")
    assert job.wait().stdout == "ready\n" * 33


def test_ranks_get_the_grace_period_although_a_spare_is_missing(runner, tmp_path):
    script = f"trap 'echo saved; exit' TERM; {WAIT_FOR_STOP}"
    job = start_job(runner, tmp_path, "[ $1 = 127.0.0.3 ] && exec sleep 1000", 2, "--spare-nodes", 1, script=script)
    job.wait_for_output("ready")
    job.process.terminate()
    result = job.wait()
    assert (result.exit_status, result.stdout) == (143, "ready\nsaved\n")


def test_a_background_process_of_the_login_neither_delays_the_start_nor_is_killed(runner, tmp_path, daemon_file):
    job = start_job(runner, tmp_path, START_DAEMON.format(tmp_path), 1)
    job.wait_for_output("ready")
    pid = int(wait_until(lambda: daemon_file.exists() and daemon_file.read_text(), "the daemon to start"))
    finish_job(job, tmp_path)
    assert read_process_info(pid) is not None


def test_a_session_that_fails_after_the_start_does_not_end_the_job(runner, tmp_path):
    login_script = f'sh -c "$2"; until [ -e {tmp_path}/running ]; do sleep 0.02; done; exit 255'
    job = start_job(runner, tmp_path, login_script, 1)
    job.wait_for_output("ready")
    (tmp_path / "running").touch()
    wait_until(lambda: all(process.name != "remote_shell" for process in job.list_processes()), "the session's end")
    finish_job(job, tmp_path)


def test_a_login_that_starts_no_relay_gets_no_secret(runner, tmp_path):
    job = start_job(runner, tmp_path, "exec cat", 1, "--join-timeout", 1, environment={"TOKEN": "secret-value"})
    result = job.wait()
    assert (result.exit_status, result.stdout) == (1, "")


def test_a_forced_terminal_is_refused_before_it_can_echo_the_key(runner, tmp_path):
    with run_sshd(tmp_path) as command:
        arguments = ["--ssh-command", f"{command} -tt", "--hosts", format_hosts(1), "--join-timeout", 20, "true"]
        result = runner.run_mpiexec(*arguments, environment={"TOKEN": "secret-value"})
    assert result.exit_status == 1 and "has a terminal" in result.stdout and "secret-value" not in result.stdout


def test_the_first_hosts_start_the_others_from_the_working_directory(runner, tmp_path):
    create_remote_shell(tmp_path)
    result = runner.run_mpiexec("--ssh-command", "./remote_shell", "--hosts", format_hosts(33), "true", cwd=tmp_path)
    assert result.exit_status == 0, result


def test_the_working_directory_may_exist_only_under_its_logical_path(runner, tmp_path):
    (tmp_path / "export").mkdir()
    (tmp_path / "home").symlink_to("export")
    login_script = f"rm {tmp_path}/home; mv {tmp_path}/export {tmp_path}/home"
    options = {"cwd": tmp_path / "home", "environment": {"PWD": str(tmp_path / "home")}}
    result = start_job(runner, tmp_path, login_script, 1, script="pwd -P", **options).wait()
    assert result.stdout == f"{tmp_path}/home\n", result


def test_a_variable_that_is_exported_by_name_reaches_remote_ranks(runner, tmp_path):
    options = {"script": "echo $DISPLAY", "environment": {"DISPLAY": ":7"}}
    assert start_job(runner, tmp_path, "unset DISPLAY", 1, "-x", "DISPLAY", **options).wait().stdout == ":7\n"


def test_a_file_with_short_reads_is_passed_whole(runner, tmp_path):
    path = "/proc/kallsyms"
    with open(path, "rb") as file:
        result = start_job(runner, tmp_path, "", 1, script="head -c 20000 | wc -c", stdin=file).wait()
    assert result.stdout == "20000\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to create a file of another user")
@pytest.mark.parametrize("is_link", [False, True])
def test_the_fallback_log_skips_a_name_of_another_user(runner, tmp_path, is_link):
    log, target = tmp_path / "libra-node-0.log", tmp_path / "target"
    target.touch()
    log.symlink_to(target) if is_link else log.touch(0o666)
    os.chown(log, 65534, 65534, follow_symlinks=False)
    job = start_job(runner, tmp_path, "", 1, "--failure-timeout", 4, environment={"TMPDIR": str(tmp_path)})
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: log.read_text() or list(tmp_path.glob("libra-node-0-*.log")), "a log")
    assert log.read_text() == ""


def test_nohup_protects_the_ranks_and_the_sessions(runner, tmp_path):
    shell_options = create_remote_shell(tmp_path, "kill -HUP $$")
    command = [get_tool_path("mpiexec"), *shell_options, "--hosts", format_hosts(1), "sh", "-c", "kill -HUP $$"]
    assert runner.run_command("nohup", *command, stdin=subprocess.DEVNULL).exit_status == 0
