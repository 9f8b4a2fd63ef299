"""Finds the processes of a job through a marker that they inherit in their environment."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Set
from dataclasses import dataclass
from pathlib import Path

MARKER_VARIABLE = "LIBRA_TEST_JOB_MARKER"
# The session id, and the inode number of the leader's directory in /proc, which changes when the id is reused.
Session = tuple[int, int | None]


@dataclass(frozen=True)
class ProcessInfo:
    pid: int
    parent_pid: int
    name: str
    state: str
    environment: dict[str, str]


def read_process_info(pid: int) -> ProcessInfo | None:
    """Returns None if the process has exited or belongs to another user."""
    try:
        entries = Path(f"/proc/{pid}/environ").read_text(errors="replace").split("\0")
        head, _, tail = Path(f"/proc/{pid}/stat").read_text(errors="replace").rpartition(")")
    except OSError:
        return None
    state, parent_pid = tail.split()[:2]
    environment = dict(entry.partition("=")[::2] for entry in entries)
    return ProcessInfo(pid, int(parent_pid), head.partition("(")[2], state, environment)


def has_marker(pid: int, marker: str) -> bool:
    try:
        return f"{MARKER_VARIABLE}={marker}".encode() in Path(f"/proc/{pid}/environ").read_bytes()
    except OSError:
        return False


def read_sessions() -> dict[int, Session]:
    """Maps each pid to its session. Unlike a read of the environment, this does not wait for a lock of the process."""
    with os.scandir("/proc") as entries:
        inodes = {int(entry.name): entry.inode() for entry in entries if entry.name.isdigit()}
    sessions = {}
    for pid in inodes:
        try:
            session_id = os.getsid(pid)
        except OSError:
            continue
        sessions[pid] = (session_id, inodes.get(session_id))
    return sessions


def list_other_sessions() -> set[Session]:
    """No later descendant of this process can belong to these, because a process cannot join an existing session."""
    own_id = os.getsid(0)
    return {
        (session_id, inode)
        for session_id, inode in read_sessions().values()
        if session_id != own_id and (inode is not None or session_id == 0)
    }


def list_marked_processes(marker: str, skipped_sessions: Set[Session] = frozenset()) -> list[ProcessInfo]:
    pids = [
        pid for pid, session in read_sessions().items() if session not in skipped_sessions and has_marker(pid, marker)
    ]
    return [process for process in map(read_process_info, pids) if process is not None]


def list_wait_channels(pid: int) -> list[str]:
    """Returns the kernel function in which each thread sleeps, or 0 for a runnable thread."""
    try:
        return [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/wchan")]
    except OSError:
        return []


def describe_processes(processes: list[ProcessInfo]) -> str:
    """Returns one line for each set of processes with the same name, state and wait channels."""
    labels = defaultdict(list)
    for process in processes:
        description = f"{process.name}, state {process.state}, threads in {' '.join(list_wait_channels(process.pid))}"
        rank = process.environment.get("LIBRA_RANK")
        labels[description].append(f"pid {process.pid}" if rank is None else f"rank {rank}")
    return "".join(f"{description}: {', '.join(names)}\n" for description, names in labels.items())


def send_signal_if_alive(pid: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)
