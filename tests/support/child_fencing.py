"""A job whose rank 2 has a wrapper with a background process, which writes output-ATTEMPT once it is released."""

import os
import signal
from pathlib import Path

from support.job import Job, JobRunner
from support.paths import get_program_path
from support.processes import read_process_info
from support.waiting import wait_until

# The read from the empty FIFO is a sleep without a further process.
WRAPPER_SCRIPT = """
if [ "$LIBRA_RANK" = 2 ]; then
  (until [ -e release ]; do read -t 0.05 <>fifo; done; : >"output-$LIBRA_RESTART_COUNT") &
  echo $! >child.pid
fi
exec "$@"
"""


def replace_node_with_child_process(runner: JobRunner, directory: Path) -> tuple[Job, int]:
    """Pauses rank 2 and its agent until the job has restarted. Returns the job and the first background process."""
    options = ["--virtual-nodes", 3, "--spare-nodes", 1, "--max-restarts", 1, "--failure-timeout", 3]
    os.mkfifo(directory / "fifo")
    (directory / "state").write_bytes(bytes(64))
    command = ["bash", "-c", WRAPPER_SCRIPT, "bash", get_program_path("attempt_probe"), "state"]
    job = runner.start_mpiexec(*options, *command, cwd=directory)
    job.wait_for_output("ready", 3)
    child_pid = int((directory / "child.pid").read_text())
    rank = read_process_info(read_process_info(child_pid).parent_pid)
    for pid in (rank.parent_pid, rank.pid):
        os.kill(pid, signal.SIGSTOP)
    job.wait_for_output("ready", 6)
    return job, child_pid


def release_child_processes(directory: Path) -> None:
    (directory / "release").touch()
    wait_until((directory / "output-1").exists, "the output of the second attempt")
