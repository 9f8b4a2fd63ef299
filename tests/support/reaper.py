"""Usage: reaper.py COMMAND... Kills all descendants once the command exits or this process gets SIGTERM.

slurmd leaves its slurmstepd processes running, in sessions of their own.
"""

import contextlib
import ctypes
import os
import signal
import sys
from pathlib import Path

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36


def read_parent_pid(stat_path: Path) -> int:
    try:
        return int(stat_path.read_text(errors="replace").rpartition(")")[2].split()[1])
    except (OSError, IndexError):
        return 0


def list_descendants() -> list[int]:
    parent_pids = {int(pid): read_parent_pid(Path(f"/proc/{pid}/stat")) for pid in os.listdir("/proc") if pid.isdigit()}
    pids = [os.getpid()]
    for parent_pid in pids:
        pids.extend([pid for pid in parent_pids if parent_pids[pid] == parent_pid])
    return pids[1:]


def signal_processes(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def kill_descendants() -> None:
    """Stops all of them first, so that none can report the death of another.

    Children die before their parents, since a stopped process group that is orphaned gets SIGHUP and continues.
    """
    while pids := list_descendants():
        signal_processes(pids, signal.SIGSTOP)
        signal_processes(pids[::-1], signal.SIGKILL)
        with contextlib.suppress(ChildProcessError):
            os.wait()
            while os.waitpid(-1, os.WNOHANG)[0] != 0:
                pass


def run_command(command: list[str]) -> None:
    library = ctypes.CDLL(None)
    library.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    library.prctl(PR_SET_PDEATHSIG, int(signal.SIGTERM), 0, 0, 0)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        pid = os.posix_spawn(command[0], command, os.environ, setsigdef=[signal.SIGPIPE, signal.SIGXFSZ])
        while os.wait()[0] != pid:
            pass
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        kill_descendants()


if __name__ == "__main__":
    run_command(sys.argv[1:])
