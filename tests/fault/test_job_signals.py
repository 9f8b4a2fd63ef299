"""Signals that reach several processes of a job, one of them twice, or a job without running ranks."""

import os
import re
import signal

import pytest

from support.paths import get_program_path, get_tool_path
from support.processes import send_signal_if_alive
from support.supervised import SUPERVISED

MODEL = get_program_path("save_on_signal")
WRAPPER = ("bash", "-c", '"$@"; echo "wrapper saw $?"', "bash")
PIPELINE = ("sh", "-c", '"$@" | cat', "sh")
# bash makes the first three readers children of the program, or of the shell that becomes it.
READERS = {
    "substitution": '"$@" > >(cat | cat); status=$?; wait; exit $status',
    "exec": 'exec > >(cat); exec "$@"',
    "handler": """exec > >(trap exit TERM USR1; while read -r line; do echo "$line"; done); exec "$@" """,
    "pipeline": """ "$@" | (trap exit TERM USR1; while read -r line; do echo "$line"; done)""",
}


def list_job_options(directory):
    return ["-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", directory / "checkpoints"]


def signal_processes(jobs, signal_number):
    for process in [process for job in jobs for process in job.list_processes()]:
        send_signal_if_alive(process.pid, signal_number)


def check_resume(runner, directory, first_result):
    assert "restarting" not in first_result.stderr
    steps = re.findall(r"saved (\d+)", first_result.stdout)
    assert len(steps) == 1, first_result
    assert runner.run_mpiexec(*list_job_options(directory), "--resume", MODEL).stdout == f"restored {steps[0]}\n"


def start_model(runner, directory, *command):
    job = runner.start_mpiexec(*list_job_options(directory), *command)
    job.wait_for_output("ready")
    return job


@pytest.mark.parametrize("command", [(MODEL,), (*WRAPPER, MODEL, "slow")], ids=["direct", "wrapper"])
def test_sigterm_to_all_processes_leaves_time_to_save(runner, tmp_path, command):
    job = start_model(runner, tmp_path, *command)
    signal_processes([job], signal.SIGTERM)
    result = job.wait()
    assert result.exit_status == 128 + signal.SIGTERM
    check_resume(runner, tmp_path, result)


@pytest.mark.parametrize("wrapper", [WRAPPER, PIPELINE], ids=["script", "pipeline"])
@pytest.mark.parametrize(("signal_number", "exit_status"), [(signal.SIGTERM, 143), (signal.SIGUSR1, 0)])
def test_forwarded_signal_spares_a_wrapper(runner, tmp_path, wrapper, signal_number, exit_status):
    job = start_model(runner, tmp_path, *wrapper, MODEL)
    job.process.send_signal(signal_number)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("wrapper saw 0")) == (exit_status, 4 if wrapper == WRAPPER else 0)
    check_resume(runner, tmp_path, result)


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize(("signal_number", "exit_status"), [(signal.SIGTERM, 143), (signal.SIGUSR1, 0)])
def test_forwarded_signal_spares_a_process_that_reads_the_output(runner, tmp_path, reader, signal_number, exit_status):
    job = start_model(runner, tmp_path, "bash", "-c", READERS[reader], "bash", MODEL)
    job.process.send_signal(signal_number)
    result = job.wait()
    assert result.exit_status == exit_status, result
    check_resume(runner, tmp_path, result)


def test_wrapper_with_a_trap_gets_the_signal(runner, tmp_path):
    job = start_model(runner, tmp_path, "sh", "-c", 'trap "echo trapped" TERM; "$@"; :', "sh", MODEL)
    job.process.terminate()
    assert job.wait().stdout.count("trapped") == 4


def test_wrapper_with_a_trap_gets_the_signal_although_it_reads_a_pipe(runner, tmp_path):
    wrapper = ("bash", "-c", 'trap "echo trapped" TERM; "$@" </dev/null; :', "bash")
    job = start_model(runner, tmp_path, "sh", "-c", 'echo | "$@"', "sh", *wrapper, MODEL)
    job.process.terminate()
    assert job.wait().stdout.count("trapped") == 4


@pytest.mark.parametrize("last_command", ["exit $?", "exit 0"])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_nested_wrapper_with_an_exit_trap_leaves_time_to_save(runner, tmp_path, last_command, signal_number):
    outer_wrapper = ("bash", "-c", f'"$@"; {last_command}', "bash")
    inner_wrapper = ("bash", "-c", 'trap : EXIT; "$@"; exit $?', "bash")
    job = start_model(runner, tmp_path, "--grace-period", 60, *outer_wrapper, *inner_wrapper, MODEL, "slow")
    job.process.send_signal(signal_number)
    result = job.wait()
    assert result.exit_status == 128 + signal_number, result
    check_resume(runner, tmp_path, result)


def test_sigterm_to_one_wrapper_is_a_failure(runner, tmp_path):
    job = start_model(runner, tmp_path, *WRAPPER, MODEL)
    os.kill(job.find_rank(1).pid, signal.SIGTERM)
    job.wait_for_output("restarting the job")


def test_repeated_signal_of_timeout_counts_once(runner, tmp_path):
    # The two signals of the real command can merge. This one waits until mpiexec has taken the first.
    (tmp_path / "timeout").write_text(
        "#!/bin/bash\nkill $1\nwhile grep -q 'ShdPnd.*4...$' /proc/$1/status; do :; done\n"
        "kill $1\nexec 3<>$2; read <&3\n"
    )
    (tmp_path / "timeout").chmod(0o700)
    os.mkfifo(tmp_path / "fifo")
    job = start_model(runner, tmp_path, MODEL)
    runner.start_command(tmp_path / "timeout", job.process.pid, tmp_path / "fifo")
    check_resume(runner, tmp_path, job.wait())


@pytest.mark.parametrize("wrapper", [(), WRAPPER], ids=["direct", "wrapper"])
def test_forwarded_signal_that_kills_the_ranks_ends_the_job(runner, tmp_path, wrapper):
    job = runner.start_mpiexec(*list_job_options(tmp_path), *wrapper, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 4)
    job.process.send_signal(signal.SIGUSR2)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("ready")) == (128 + signal.SIGUSR2, 4)
    assert "killed by the forwarded signal 12" in result.stderr


def test_user_signal_waits_for_the_ranks_and_their_handlers(runner, tmp_path, disk_faults):
    disk_faults.hang_calls("open*", "checkpoints/*")
    command = [get_tool_path("mpiexec"), *list_job_options(tmp_path), *WRAPPER, MODEL]
    job = runner.start_command(*command, environment=disk_faults.environment)
    disk_faults.wait_for_injection()
    job.process.send_signal(signal.SIGUSR1)
    disk_faults.clear_rules()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("saved ")) == (0, 1), result


def test_user_signal_waits_for_a_program_that_its_wrapper_has_not_started(runner, tmp_path):
    script = f'echo waiting; until [ -e {tmp_path}/start ]; do sleep 0.02; done; "$@"; :'
    job = runner.start_mpiexec(*list_job_options(tmp_path), "sh", "-c", script, "sh", MODEL)
    job.wait_for_output("waiting", 4)
    job.process.send_signal(signal.SIGUSR1)
    (tmp_path / "start").touch()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("saved ")) == (0, 1), result


@pytest.mark.parametrize("node_count", [1, 3])
def test_sigterm_on_all_hosts_ends_the_job_after_a_save(join_job, node_count):
    join_job.start_hosts(node_count, 0, MODEL, "slow")
    join_job.wait_for_output("ready")
    signal_processes(join_job.jobs.values(), signal.SIGTERM)
    assert [job.wait().exit_status for job in join_job.jobs.values()] == [128 + signal.SIGTERM] * node_count
    assert "saved " in join_job.read_stdout()


def test_sigterm_on_one_host_is_the_loss_of_its_node(join_job):
    join_job.start_hosts(3, 1, MODEL)
    join_job.wait_for_output("ready")
    # The agent comes first, since the launcher waits only briefly for it.
    os.kill(join_job.jobs[1].find_rank(1).parent_pid, signal.SIGTERM)
    signal_processes([join_job.jobs[1]], signal.SIGTERM)
    join_job.wait_for_output("restarting the job")


def test_sigterm_on_two_spares_does_not_interrupt_a_job_of_one_node(join_job):
    join_job.start_hosts(1, 2, MODEL)
    join_job.wait_for_output("ready")
    spares = [join_job.jobs[1], join_job.jobs[2]]
    for process in [process for job in spares for process in job.list_processes() if process.name == "libra-agent"]:
        os.kill(process.pid, signal.SIGTERM)
    for job in spares:
        job.wait()
    send_signal_if_alive(join_job.jobs[0].process.pid, signal.SIGUSR1)
    result = join_job.jobs[0].wait()
    assert result.exit_status == 0, result


def test_spare_does_not_replay_a_handled_user_signal(runner, tmp_path):
    # A pending signal reaches a rank that does not call MPI_Init after 10 s.
    script = """trap 'echo signalled $LIBRA_RESTART_COUNT' USR1; echo ready
        [ $LIBRA_RESTART_COUNT = 0 ] && while :; do sleep 0.02; done
        sleep 11; :"""
    options = ["-n", 2, "--virtual-nodes", 2, "--spare-nodes", 1, "--checkpoint-dir", tmp_path / "checkpoints"]
    job = runner.start_mpiexec(*options, "--grace-period", 1, "--failure-timeout", 30, "sh", "-c", script)
    job.wait_for_output("ready", 2)
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("signalled 0", 2)
    os.kill(job.find_rank(1).parent_pid, signal.SIGKILL)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("ready"), result.stdout.count("signalled")) == (0, 4, 2), result
