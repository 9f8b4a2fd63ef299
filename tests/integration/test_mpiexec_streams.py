"""Standard streams, signals and the exit status."""

import errno
import hashlib
import os
import random
import resource
import signal
import subprocess
import time

import pytest

from support.failing_output import ERROR_FAULTS, OUTPUT_FAULTS, assert_reported_fault
from support.join_mode import create_join_options
from support.paths import get_tool_path
from support.processes import read_process_info
from support.supervised import SUPERVISED
from support.waiting import wait_until

INPUT = random.Random(1).randbytes(3_000_000)


@pytest.mark.parametrize("node_count", [1, 3])
def test_lines_are_not_interleaved(runner, node_count):
    script = 'yes "$(head -c 9000 /dev/zero | tr "\\0" $LIBRA_RANK)" | head -n 300; echo "error $LIBRA_RANK" >&2'
    result = runner.run_mpiexec("-n", 6, "--virtual-nodes", node_count, "sh", "-c", script)
    assert sorted(result.stdout.splitlines()) == [str(rank) * 9000 for rank in range(6) for _ in range(300)]
    assert sorted(result.stderr.splitlines()) == [f"error {rank}" for rank in range(6)]


def test_merged_streams_keep_their_order(runner):
    script = "for i in $(seq 200); do echo out $i; echo err $i >&2; done"
    result = runner.run_mpiexec("sh", "-c", script, stderr=subprocess.STDOUT)
    assert result.stdout == "".join(f"out {index}\nerr {index}\n" for index in range(1, 201))


def test_prompt_appears_before_the_input(runner):
    job = runner.start_mpiexec("sh", "-c", 'printf "name: "; read name; printf $name', stdin=subprocess.PIPE)
    job.wait_for_output("name: ")
    job.process.communicate(b"juno\n")
    assert job.wait().stdout == "name: juno"


def test_binary_input_and_output_are_unchanged(runner):
    job = runner.start_mpiexec("-n", 4, "--virtual-nodes", 2, "cat", stdin=subprocess.PIPE)
    job.process.communicate(INPUT)
    assert job.wait().exit_status == 0
    assert job.stdout_path.read_bytes() == INPUT


@pytest.mark.parametrize("is_file", [False, True])
def test_each_attempt_reads_the_whole_input(runner, tmp_path, is_file):
    (tmp_path / "input").write_bytes(INPUT)
    arguments = ["--max-restarts", 1, "sh", "-c", "sha256sum; test $LIBRA_RESTART_COUNT = 1"]
    with (tmp_path / "input").open("rb") as file:
        job = runner.start_mpiexec(*arguments, stdin=file if is_file else subprocess.PIPE)
    job.process.communicate(None if is_file else INPUT)
    result = job.wait()
    assert (result.exit_status, result.stdout) == (0, f"{hashlib.sha256(INPUT).hexdigest()}  -\n" * 2)


def run_with_large_piped_input(runner, temporary_directory):
    arguments = ["--max-restarts", 1, "sh", "-c", "cksum; test $LIBRA_RESTART_COUNT = 1"]
    job = runner.start_mpiexec(*arguments, stdin=subprocess.PIPE, environment={"TMPDIR": str(temporary_directory)})
    job.process.communicate(INPUT * 25)
    return job.wait()


def test_each_attempt_reads_piped_input_that_exceeds_the_memory_limit(runner, tmp_path):
    result = run_with_large_piped_input(runner, tmp_path)
    expected = subprocess.run("cksum", input=INPUT * 25, capture_output=True, check=True).stdout.decode()
    assert (result.exit_status, result.stdout) == (0, expected * 2)
    assert not list(tmp_path.iterdir())


def test_piped_input_that_cannot_be_kept_prevents_only_the_restart(runner, tmp_path):
    result = run_with_large_piped_input(runner, tmp_path / "missing")
    assert result.exit_status == 1
    assert result.stdout.splitlines()[0].endswith(f" {len(INPUT) * 25}")
    for prefix in ("warning", "cannot restart"):
        assert f"{prefix}: cannot keep a copy of stdin in TMPDIR={tmp_path}/missing" in result.stderr


def test_read_error_is_not_the_end_of_the_input(runner):
    # A regular file whose first page cannot be read.
    with open("/proc/self/mem", "rb") as file:
        result = runner.run_mpiexec("cat", stdin=file)
    assert result.exit_status == 1
    assert "cannot read stdin: Input/output error" in result.stderr


def test_open_input_does_not_delay_the_exit(runner):
    job = runner.start_mpiexec("true", stdin=subprocess.PIPE)
    assert job.wait().exit_status == 0


def test_closed_output_ends_the_job(runner):
    job = runner.start_mpiexec("-n", 2, "yes", stdout=subprocess.PIPE)
    assert job.process.stdout.readline() == b"y\n"
    job.process.stdout.close()
    assert job.wait().exit_status == 128 + signal.SIGPIPE


@pytest.mark.parametrize("fault", OUTPUT_FAULTS + ERROR_FAULTS)
@pytest.mark.parametrize("node_count", [1, 2])
def test_lost_output_fails_the_job_but_does_not_end_it(runner, tmp_path, fault, node_count):
    script = "echo a; echo b >&2; sleep 0.3; echo c; touch finished-$LIBRA_RANK"
    command = [get_tool_path("mpiexec"), "-n", 2, "--virtual-nodes", node_count, "sh", "-c", script]
    assert_reported_fault(runner, tmp_path, fault, *command)
    assert len(list(tmp_path.glob("finished-*"))) == 2


@pytest.mark.parametrize(("redirection", "stream"), [(">out", "stdout"), ("2>out", "stderr")])
@pytest.mark.parametrize(("error_number", "expected"), [(errno.EIO, 1), (errno.EINVAL, 0)])
def test_failed_write_back_of_output_fails_the_job(
    runner, tmp_path, disk_faults, redirection, stream, error_number, expected
):
    """EINVAL comes from a file system that cannot sync, which is no loss."""
    disk_faults.fail_calls("fsync", "out", error_number)
    command = [get_tool_path("mpiexec"), "-n", 1, "sh", "-c", "echo a; echo b >&2"]
    result = runner.run_command("sh", "-c", f'exec "$@" {redirection}', "sh", *command, cwd=tmp_path)
    assert result.exit_status == expected
    assert (result.stdout + result.stderr).count(f"cannot write to {stream}: ") == expected


@pytest.mark.parametrize("fault", OUTPUT_FAULTS)
@pytest.mark.parametrize("command", ["mpiexec --version", "libra --help", "libra checkpoints ."])
def test_lost_output_fails_a_command(runner, tmp_path, fault, command):
    name, *arguments = command.split()
    assert_reported_fault(runner, tmp_path, fault, get_tool_path(name), *arguments)


@pytest.mark.parametrize(("script", "expected"), [("true", 0), ("echo a", 1), ("echo a; exit 7", 7)])
def test_exit_status_when_no_stream_can_be_written(runner, script, expected):
    with open("/dev/full", "wb") as device:
        assert runner.run_mpiexec("sh", "-c", script, stdout=device, stderr=device).exit_status == expected


def test_reader_of_stderr_that_exits_does_not_end_the_job(runner):
    job = runner.start_mpiexec(
        "sh", "-c", "read line; echo a >&2; sleep 0.3; echo finished", stdin=subprocess.PIPE, stderr=subprocess.PIPE
    )
    job.process.stderr.close()
    job.process.stdin.close()
    result = job.wait()
    assert result.exit_status == 1
    assert "cannot write to stderr: Broken pipe" in result.stdout
    assert "finished" in result.stdout


def test_output_continues_when_the_file_has_space_again(runner, tmp_path):
    size_limit = 1 << 32
    with (tmp_path / "out").open("ab") as file:
        file.truncate(size_limit)
        job = runner.start_mpiexec(
            "sh",
            "-c",
            "echo first; read line; echo second",
            stdin=subprocess.PIPE,
            stdout=file,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, size_limit)),
        )
        job.wait_for_output("cannot write to stdout")
        file.truncate(0)
    job.process.stdin.close()
    assert (job.wait().exit_status, (tmp_path / "out").read_text()) == (1, "second\n")


def test_lost_output_fails_only_its_host_in_join_mode(runner, rendezvous, key_file):
    with open("/dev/full", "wb") as device:
        jobs = [
            runner.start_mpiexec(
                *create_join_options(2, index, rendezvous, key_file), SUPERVISED, "identity", **options
            )
            for index, options in enumerate([{"stdout": device}, {}])
        ]
    assert [job.wait().exit_status for job in jobs] == [1, 0]


def test_status_after_finalize_is_the_job_status_and_no_failure(runner):
    result = runner.run_mpiexec("-n", 4, "--virtual-nodes", 2, "--max-restarts", 1, SUPERVISED, "late_status", 3)
    assert (result.exit_status, result.stdout.count("done")) == (7, 4)


def start_trapping_job(runner, action, *options):
    script = f"trap '{action}' INT TERM HUP USR1; echo ready; while :; do sleep 0.05; done 2>/dev/null"
    job = runner.start_mpiexec("-n", 4, "--virtual-nodes", 2, "--max-restarts", 1, *options, "sh", "-c", script)
    job.wait_for_output("ready", 4)
    return job


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_reaches_every_rank_and_ends_the_job(runner, signal_number):
    job = start_trapping_job(runner, "sleep 0.3; echo handled; exit 1")
    job.process.send_signal(signal_number)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("handled")) == (128 + signal_number, 4)
    assert result.stderr.count(f"interrupted by signal {signal_number}") == 1
    assert result.stdout.count("ready") == 4


def test_user_signal_is_only_forwarded(runner):
    job = start_trapping_job(runner, "echo handled; exit 0")
    job.process.send_signal(signal.SIGUSR1)
    result = job.wait()
    assert (result.exit_status, result.stdout.count("handled")) == (0, 4)


def test_ranks_that_ignore_a_signal_are_killed_after_the_grace_period(runner):
    job = start_trapping_job(runner, "", "--grace-period", 0.5)
    job.process.terminate()
    assert job.wait().exit_status == 128 + signal.SIGTERM


def test_second_signal_skips_the_grace_period(runner):
    job = start_trapping_job(runner, "echo handled", "--grace-period", 1000)
    job.process.terminate()
    job.wait_for_output("handled", 4)
    job.process.terminate()
    assert job.wait().exit_status == 128 + signal.SIGTERM


def test_signal_ends_a_job_whose_output_is_blocked(runner):
    job = runner.start_mpiexec("-n", 2, "--grace-period", 0.5, "yes", stdout=subprocess.PIPE)
    job.process.stdout.readline()
    job.process.terminate()
    assert job.wait().exit_status == 128 + signal.SIGTERM


def test_terminal_stop_suspends_the_ranks(runner, tmp_path):
    job = runner.start_mpiexec("-n", 2, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    job.process.send_signal(signal.SIGTSTP)
    pids = [job.process.pid, job.find_rank(0).pid, job.find_rank(1).pid]
    wait_until(lambda: all(read_process_info(pid).state == "T" for pid in pids), "the job to stop")
    (tmp_path / "stop").touch()
    os.kill(job.process.pid, signal.SIGCONT)
    assert job.wait().exit_status == 0


def test_slow_reader_gets_the_output_that_remains_at_the_end(runner):
    arguments = ["--virtual-nodes", 2, "--failure-timeout", 1, "seq", 22000]
    job = runner.start_mpiexec(*arguments, stdout=subprocess.PIPE)
    time.sleep(6)
    assert len(job.process.communicate()[0].splitlines()) == 44000
    assert job.wait().exit_status == 0
