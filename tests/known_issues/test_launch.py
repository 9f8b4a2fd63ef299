"""Open bugs of the launcher."""

import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support.daemons import run_slurm
from support.paths import get_program_path, get_tool_path
from support.toolchain import run_checked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LD_AUDIT limits static thread-local storage")
def test_a_script_can_run_a_program_with_large_static_tls(runner, tmp_path):
    """known_k33_script_with_static_tls_library_fails"""
    (tmp_path / "library.c").write_text("__thread char data[1 << 16]; char* get_data(void) { return data; }")
    (tmp_path / "main.c").write_text("char* get_data(void); int main(void) { return *get_data(); }")
    options = ["-shared", "-fPIC", "-ftls-model=initial-exec"]
    subprocess.run(["cc", *options, "library.c", "-o", "library.so"], cwd=tmp_path, check=True)
    subprocess.run(["cc", "main.c", "./library.so", "-o", "main"], cwd=tmp_path, check=True)
    run_checked(runner, get_tool_path("mpiexec"), "sh", "-c", "./main", cwd=tmp_path)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a wait for stdin alone without a timeout is noticed"
)
def test_a_repeated_poll_of_unavailable_input_ends_the_job(runner):
    """What remains of known_k26_poll_on_stdin_hangs_after_launcher_loss, whose script passes."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as stdin:
        with server.accept()[0] as writer:
            writer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        script = "import select\nwhile not select.select([0], [], [], 0.1)[0]: pass"
        job = runner.start_mpiexec(sys.executable, "-c", script, stdin=stdin)
        assert "rank 0 reads stdin" in job.wait(timeout_s=5).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only Slurm's own signals are not forwarded again")
def test_a_signal_to_every_process_reaches_a_rank_once(runner):
    script = "trap 'echo signalled' TERM; echo ready; while :; do sleep 0.02; done"
    job = runner.start_mpiexec("--grace-period", 3, "sh", "-c", script)
    job.wait_for_output("ready")
    rank = job.find_rank(0)
    os.kill(rank.pid, signal.SIGTERM)
    job.wait_for_output("signalled")  # Two pending signals would merge.
    os.kill(rank.parent_pid, signal.SIGTERM)
    job.process.terminate()
    assert job.wait().stdout.count("signalled") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Slurm signals only the ranks, and its job keeps running")
def test_sigterm_to_a_running_step_under_srun_is_an_interrupt(runner, tmp_path):
    """What remains of slurm_sigterm_under_pmi_marks_job_finished, whose script passes."""
    with tempfile.TemporaryDirectory() as directory, run_slurm(Path(directory)) as slurm:
        environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {tmp_path}/saves"}
        command = ["srun", "--mpi=pmi2", "-N", 2, "--job-name=model", get_program_path("save_on_signal")]
        job = runner.start_command(*command, environment=environment)
        job.wait_for_output("ready")
        subprocess.run(["scancel", "--signal=TERM", "--name=model"], env={**os.environ, **slurm}, check=True)
        assert job.wait().exit_status != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these settings are ignored without a warning")
@pytest.mark.parametrize("setting", ["btl_tcp_if_include", "PBS_NODEFILE"])
def test_an_unsupported_site_setting_is_reported(runner, tmp_path, setting):
    """What remains of known_k66_site_settings_ignored."""
    (tmp_path / "nodes").write_text("localhost\nlocalhost\n")
    is_pbs = setting == "PBS_NODEFILE"
    environment = {"PBS_JOBID": "1", "PBS_NODEFILE": str(tmp_path / "nodes")} if is_pbs else {}
    options = [] if is_pbs else ["--mca", setting, "missing0"]
    result = runner.run_command(get_tool_path("mpiexec"), *options, "echo", "rank", environment=environment)
    assert result.stderr or result.stdout.count("rank") == 2
