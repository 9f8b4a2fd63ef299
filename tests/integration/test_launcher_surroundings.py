"""mpiexec beside the other processes and files of a user's script."""

import gzip
import json
import os
import signal
import socket
import struct
import subprocess

import pytest

from support.paths import get_tool_path
from support.supervised import SUPERVISED

MPIEXEC = get_tool_path("mpiexec")
# Takes the bytes that a poll of stdin has announced, as another process can, and prints them.
COMPETING_READER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <poll.h>
#include <unistd.h>
int poll(struct pollfd* requests, nfds_t count, int timeout) {
  char bytes[100];
  const int result = ((__typeof__(&poll))dlsym(RTLD_NEXT, "poll"))(requests, count, timeout);
  if (result == 1 && count == 1 && requests->fd == 0) write(1, bytes, read(0, bytes, sizeof bytes));
  return result;
}
"""


def test_the_reader_of_a_process_substitution_gets_all_output(runner, tmp_path):
    result = runner.run_command("bash", "-c", f"exec {MPIEXEC} seq 3 > >(gzip > output.gz)", cwd=tmp_path)
    assert result.exit_status == 0
    assert gzip.decompress((tmp_path / "output.gz").read_bytes()) == b"1\n2\n3\n"


def test_a_report_to_stdout_follows_the_output(runner):
    first_line, report = runner.run_mpiexec("--report-json", "/dev/stdout", "echo", "result").stdout.split("\n", 1)
    assert first_line == "result" and json.loads(report)["exit_status"] == 0


def test_a_refused_start_leaves_the_report_unchanged(checkpoint_client, tmp_path):
    options = ["--resume-or-start", "--report-json", tmp_path / "report.json"]
    checkpoint_client.collect_results("save=1", *options)
    expected = (tmp_path / "report.json").read_text()
    assert "is unchanged" in checkpoint_client.run_script("save=1", *options).stderr
    assert (tmp_path / "report.json").read_text() == expected


def test_the_resume_command_repeats_an_argument_with_newlines(runner, tmp_path):
    argument = "dt=60\n'steps'=100\n"
    command = ["--max-restarts", 0, "--checkpoint-dir", tmp_path, "sh", "-c", 'printf %s "$0"; exit 3', argument]
    resume_command = runner.run_mpiexec(*command).stderr.partition("run: ")[2]
    assert runner.run_command("bash", "-c", resume_command).stdout == argument


@pytest.mark.parametrize(
    ("script", "exit_status"), [("read line; echo got; cat", 1), ("read line; echo got; sleep 1", 0)]
)
def test_a_reset_stdin_fails_only_a_job_that_reads_it(runner, script, exit_status):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stdin:
        with server.accept()[0] as writer:
            writer.sendall(b"first\n")
            job = runner.start_mpiexec("sh", "-c", script, stdin=stdin)
            job.wait_for_output("got")
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        result = job.wait()
    assert result.exit_status == exit_status
    assert ("cannot read stdin: Connection reset by peer" in result.stderr) == (exit_status != 0)


def test_another_reader_of_stdin_does_not_block_the_launcher(runner, tmp_path):
    (tmp_path / "reader.c").write_text(COMPETING_READER_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "reader.c", "-o", "reader.so"], cwd=tmp_path, check=True)
    sanitizer_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    environment = {"LD_PRELOAD": str(tmp_path / "reader.so"), "ASAN_OPTIONS": sanitizer_options}
    job = runner.start_mpiexec("sleep", 1000, stdin=subprocess.PIPE, environment=environment)
    with job.process.stdin as stdin:
        os.write(stdin.fileno(), b"line\n")
        job.wait_for_output("line\n")
        job.process.terminate()
        assert job.wait(20).exit_status == 143


def test_the_second_hangup_of_a_closed_terminal_leaves_the_grace_period(runner, tmp_path):
    script = "trap 'echo hangup' HUP; trap 'echo saved; exit' USR1; echo ready; while :; do sleep 0.02; done"
    job = runner.start_mpiexec("sh", "-c", script, preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL))
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGHUP)
    job.wait_for_output("hangup\n")
    job.process.send_signal(signal.SIGHUP)
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait().stdout.endswith("saved\n")


def test_the_tail_of_a_stdio_block_waits_for_its_line_end(runner, tmp_path):
    """Rank 1 writes once its incomplete line, which has the same delay as other large writes, has appeared."""
    (tmp_path / "block").write_text("a\n" * 2047 + "bb")
    (tmp_path / "prompt").write_text("c\n" * 2048 + "prompt")
    wait_for = "until [ -e {} ]; do sleep 0.02; done".format
    first = f"cat block; {wait_for('stop')}; echo b"
    second = f"{wait_for('start')}; cat prompt; {wait_for('stop')}"
    job = runner.start_mpiexec("sh", "-c", first, ":", "sh", "-c", second, cwd=tmp_path)
    job.wait_for_output("a\n", 2047)
    (tmp_path / "start").touch()
    job.wait_for_output("prompt")
    (tmp_path / "stop").touch()
    assert "bbb\n" in job.wait().stdout


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("-genv THREADS nice -n 5 true", "is followed by the program nice"),
        ("-ppn 1 true : -ppn 2 true", "-ppn applies to the whole job, but has the values 1 and 2"),
    ],
)
def test_an_ambiguous_command_line_is_refused(runner, arguments, expected):
    result = runner.run_mpiexec(*arguments.split())
    assert result.exit_status == 2 and expected in result.stderr


def test_a_wrapper_in_a_pid_namespace_cannot_hide_the_job(runner):
    wrapper = ["env", "-i", "/usr/bin/unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc"]
    if subprocess.run([*wrapper, "/bin/true"], capture_output=True).returncode != 0:
        pytest.skip("PID namespaces are unavailable")
    result = runner.run_mpiexec("-n", 2, *wrapper, SUPERVISED, "identity")
    assert result.exit_status != 0 and "LIBRA_SEGMENT_FD is missing" in result.stderr
