"""A core dump, an exit or an exec that takes longer than the failure timeout is not a pause."""

import contextlib
import fcntl
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from support.paths import get_program_path, is_sanitized_build
from support.supervised import assert_survivor_errors, format_node
from support.waiting import wait_until

SLOW_EXIT = get_program_path("slow_exit")
OPTIONS = ("-n", 4, "--virtual-nodes", 2, "--failure-timeout", 3)
SURVIVORS = [0, 2, 3]
# The last command keeps the shell from executing the program in its own process.
WRAPPER = ("sh", "-c", '"$@"; exit $?', "sh")
BUSY_PROCESS_COUNT = 2
# Longer than the failure timeout, a grace period of 1 s and the 5 s that a killed rank is awaited.
CORE_DUMP_TIME_S = 12

needs_core_file = pytest.mark.skipif(
    not re.fullmatch(r"core[^/]*\n", Path("/proc/sys/kernel/core_pattern").read_text())
    or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY
    or is_sanitized_build(),
    reason="needs core files in the working directory, without a sanitizer's shadow memory",
)


class BusyCpu:
    """Starves the processes of the lowest priority on one CPU."""

    def __init__(self):
        cpus = sorted(os.sched_getaffinity(0))
        self.index = cpus[os.getpid() % len(cpus)]
        self.processes = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(BUSY_PROCESS_COUNT)]
        for process in self.processes:
            os.sched_setaffinity(process.pid, {self.index})

    def release(self, pid=None):
        for process in self.processes:
            process.kill()
            process.wait()
        for thread_path in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread_path.name), os.sched_getaffinity(0))
                os.sched_setscheduler(int(thread_path.name), os.SCHED_OTHER, os.sched_param(0))


@pytest.fixture
def busy_cpu():
    cpu = BusyCpu()
    yield cpu
    cpu.release()


def start_until_error(runner, directory, *arguments):
    """Returns the job and the pid of the process that ends."""
    job = runner.start_mpiexec(*OPTIONS, *arguments, cwd=directory)
    job.wait_for_output("error on", len(SURVIVORS))
    return job, int(re.search(r"ending (\d+)", job.read_stdout())[1])


def has_exited(pid):
    return not Path(f"/proc/{pid}").exists()


def assert_core_is_complete(directory):
    (path,) = directory.glob("core*")
    with path.open("rb") as file:
        header = file.read(1 << 20)
    (table_offset,) = struct.unpack_from("Q", header, 32)
    entry_size, entry_count = struct.unpack_from("HH", header, 54)
    segments = [
        struct.unpack_from("8xQ16xQ", header, table_offset + index * entry_size) for index in range(entry_count)
    ]
    file_size = path.stat().st_size
    path.unlink()
    assert file_size >= max(offset + size for offset, size in segments)


@needs_core_file
@pytest.mark.parametrize(
    ("scenario", "wrapper", "restart_count"),
    [("abort", (), 0), ("abort", WRAPPER, 0), ("abort", WRAPPER, 1), ("abort_before_init", (), 1)],
    ids=["direct", "wrapper", "restart", "before_init"],
)
def test_slow_core_dump_is_reported_as_a_crash_and_completes(
    runner, tmp_path, busy_cpu, scenario, wrapper, restart_count
):
    options = ("--grace-period", 1, "--max-restarts", restart_count)
    job, pid = start_until_error(runner, tmp_path, *options, *wrapper, SLOW_EXIT, scenario, busy_cpu.index)
    assert_survivor_errors(job.read_stdout(), SURVIVORS, r"rank 1 failed: killed by (signal 6|a signal, dumping core)")
    job.wait_for_output("done", 4 * restart_count)
    job.wait_for_output(f"waiting for the core dump of process {pid}")
    time.sleep(CORE_DUMP_TIME_S)
    assert not has_exited(pid)
    busy_cpu.release(pid)
    assert (job.wait().exit_status == 0) == (restart_count > 0)
    assert_core_is_complete(tmp_path)


@pytest.mark.parametrize("wrapper", [(), WRAPPER], ids=["direct", "wrapper"])
def test_slow_exit_is_reported_as_an_exit_and_delays_the_restart(runner, tmp_path, busy_cpu, wrapper):
    job, pid = start_until_error(runner, tmp_path, "--max-restarts", 1, *wrapper, SLOW_EXIT, "exit", busy_cpu.index)
    assert_survivor_errors(
        job.read_stdout(), SURVIVORS, "rank 1 failed: (exited with status 3|ended) without MPI_Finalize"
    )
    time.sleep(9)
    assert "done" not in job.read_stdout() or has_exited(pid)
    busy_cpu.release(pid)
    assert job.wait().exit_status == 0


@pytest.mark.parametrize(
    "command",
    [(SLOW_EXIT, "exec", 0), ("sh", "-c", f"{get_program_path('supervised')} exit 1 && sleep 1000")],
    ids=["exec", "lingering_wrapper"],
)
def test_rank_whose_program_has_ended_is_not_reported_as_paused(runner, command):
    result = runner.run_mpiexec(*OPTIONS, *command)
    assert_survivor_errors(result.stdout, SURVIVORS, f"rank 1 failed: ended without MPI_Finalize on {format_node(0)}")


@contextlib.contextmanager
def block_opening(path):
    """Like a file server that does not answer. The kernel ends a lease after 45 s."""
    with path.open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored by default.
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def create_slow_program(directory, slow_file):
    """Returns a program that prints "started", and a file that its start opens."""
    shell = Path(shutil.copy("/bin/sh", directory))
    script = directory / "script"
    script.write_text(f"#!{shell}\necho started\n")
    script.chmod(0o755)
    return script, {"program": script, "interpreter": shell}[slow_file]


@pytest.mark.parametrize("slow_file", ["program", "interpreter"])
def test_slow_exec_is_no_failure(runner, tmp_path, slow_file):
    script, path = create_slow_program(tmp_path, slow_file)
    with block_opening(path):
        job = runner.start_mpiexec(*OPTIONS[2:], "-n", 2, "true", ":", "-n", 2, script)
        time.sleep(8)
        assert job.read_stdout() == ""
    result = job.wait()
    assert (result.exit_status, result.stdout, result.stderr) == (0, "started\n" * 2, "")


def test_interrupt_ends_a_slow_exec(runner, tmp_path):
    script, path = create_slow_program(tmp_path, "interpreter")
    with block_opening(path):
        job = runner.start_mpiexec(*OPTIONS, script)
        wait_until(lambda: len(job.list_processes()) >= 5, "mpiexec, two agents and their children")
        job.process.terminate()
        result = job.wait(timeout_s=20)
    assert (result.exit_status, result.stdout) == (128 + signal.SIGTERM, "")
