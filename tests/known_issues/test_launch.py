"""Open bugs of the launcher."""

import os
import signal
import socket
import struct
import sys
import tempfile
from pathlib import Path

import pytest

from support.daemons import run_slurm
from support.known_issues import mark_timing_dependent_bug, require_setup
from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path, is_sanitized_build
from support.processes import read_process_info
from support.supervised import SUPERVISED, TRAPPING_WRAPPER
from support.toolchain import run_checked
from support.waiting import wait_until


@pytest.fixture(scope="module")
def slurm():
    with tempfile.TemporaryDirectory() as name, run_slurm(Path(name), ProctrackType="proctrack/linuxproc") as variables:
        yield variables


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


@mark_timing_dependent_bug("only Slurm's own signals are not forwarded again")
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


@mark_timing_dependent_bug("only Slurm gets the wait status of its tasks")
def test_a_job_under_srun_that_is_killed_after_finalize_has_not_finished(runner, slurm, checkpoint_client):
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {checkpoint_client.directory} --resume-or-start"}
    program = checkpoint_client.create_program_arguments("restore save=1 finalize kill")
    results = [runner.run_command("srun", "--mpi=pmi2", "-N", 2, *program, environment=environment) for _ in range(2)]
    assert "has finished" not in results[1].stderr


@mark_timing_dependent_bug("the recorder cannot be a descendant of a wrapper")
def test_sigterm_to_a_wrapped_step_under_linuxproc_is_an_interrupt(runner, slurm, tmp_path):
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {tmp_path}/saves"}
    command = ["srun", "--mpi=pmi2", "-N", 2, "--job-name=model", *TRAPPING_WRAPPER, get_program_path("save_on_signal")]
    job = runner.start_command(*command, environment=environment)
    job.wait_for_output("ready")
    runner.run_command("scancel", "--signal=TERM", "--name=model", environment=slurm)
    assert job.wait().exit_status != 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="CMake passes -Wl,-rpath,PATH, which is split at each comma"
)
def test_cmake_links_a_program_under_a_prefix_with_a_comma(runner, tmp_path):
    prefix = tmp_path / "a,b"
    with require_setup():
        assert runner.run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix).exit_status == 0
    (tmp_path / "model.c").write_text("#include <mpi.h>\nint main(void) { return MPI_Init(0, 0); }\n")
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.22)\nproject(Model C)\nfind_package(MPI REQUIRED)\n"
        "add_executable(model model.c)\ntarget_link_libraries(model MPI::MPI_C)\n"
    )
    script = 'cmake -B build -DMPI_HOME="$0" && cmake --build build'
    assert runner.run_command("sh", "-c", script, prefix, cwd=tmp_path).exit_status == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the launcher and the agent inherit orphans")
def test_a_background_process_ends_if_mpiexec_and_its_agent_are_killed_together(runner):
    job = runner.start_mpiexec("sh", "-c", "sleep 1000 & echo $! ready; wait")
    job.wait_for_output("ready")
    child_pid = int(job.read_stdout().split()[0])
    # A process has no environment during its exec, so job.wait() would miss it.
    wait_until(lambda: "sleep" in [process.name for process in job.list_processes()], "the child to execute sleep")
    agent_pid = read_process_info(read_process_info(child_pid).parent_pid).parent_pid
    job.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: read_process_info(job.process.pid).state == "T", "the launcher to stop")
    os.kill(agent_pid, signal.SIGKILL)
    job.process.kill()
    job.wait()


@mark_timing_dependent_bug("the grace period does not run while output is blocked")
def test_an_endless_filter_with_a_slow_reader_is_killed(runner, tmp_path):
    """endless_filter_with_slow_reader_hangs_job"""
    rank_script = "{ touch ready; cat; } < <(yes) & until [ -e ready ]; do sleep 0.01; done"
    script = 'timeout 5 "$@" | while [ -n "$(head -c 65536)" ]; do sleep 0.1; done; exit "${PIPESTATUS[0]}"'
    command = [get_tool_path("mpiexec"), "--grace-period", 2, "bash", "-c", rank_script]
    assert runner.run_command("bash", "-c", script, "bash", *command, cwd=tmp_path).exit_status == 0


# The recorder kills its task before it leaves the task's process group.
KILLING_RECORDER_SOURCE = """
#include <signal.h>
#include <string.h>
#include <unistd.h>
__attribute__((constructor)) static void kill_task(int argument_count, char** arguments) {
  if (argument_count != 3 || strcmp(arguments[1], "--record-signals") != 0) return;
  while (kill(getpgrp(), SIGKILL) == 0) usleep(10000);
  sleep(10);
}
"""


@pytest.mark.large
@pytest.mark.slow
@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer must be the first library")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slurmstepd does not reap the signal recorder")
def test_a_task_that_is_killed_before_its_recorder_runs_leaves_no_zombie(runner, tmp_path):
    (tmp_path / "kill.c").write_text(KILLING_RECORDER_SOURCE)
    variables = [f"LD_PRELOAD={tmp_path}/kill.so", f"LIBRA_OPTIONS=--checkpoint-dir {tmp_path}/saves"]
    command = ["srun", "--mpi=pmi2", "env", *variables, SUPERVISED, "identity"]
    with require_setup():
        run_checked(runner, "cc", "-shared", "-fPIC", "kill.c", "-o", "kill.so", cwd=tmp_path)
        with tempfile.TemporaryDirectory() as directory, run_slurm(Path(directory)) as slurm:
            result = runner.run_command(*command, environment=slurm, timeout_s=180)
        assert "Killed" in result.stderr or "slurmstepd" in result.stderr, result
    assert "slurmstepd" not in result.stderr
