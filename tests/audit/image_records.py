"""Reads the logs of audit_workload --images, which a rank continues through restores and moves."""

import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from audit.records import read_complete_lines

NUMBERED_LOG_PATTERN = "numbered-*.log"
HEARTBEAT_PATTERN = "heartbeats-*.txt"
TAIL_BYTE_COUNT = 256


class Heartbeat(NamedTuple):
    number: int
    time: float
    host: str
    pid: int


@dataclass
class NumberedLog:
    """The lines lack their numbers."""

    surviving_lines: list[str] = field(default_factory=list)
    # What each restore has undone.
    discarded_runs: list[list[str]] = field(default_factory=list)
    # The lines whose number skips others: another copy of the rank has written them.
    foreign_lines: list[str] = field(default_factory=list)


def parse_rank(path: Path) -> int:
    return int(path.stem.rpartition("-")[2])


def read_numbered_log(path: Path) -> NumberedLog:
    log = NumberedLog()
    for text in read_complete_lines(path).decode(errors="replace").splitlines():
        number, line = text.split(" ", 1)
        if int(number) > len(log.surviving_lines):
            log.foreign_lines.append(line)
            continue
        if discarded_lines := log.surviving_lines[int(number) :]:
            log.discarded_runs.append(discarded_lines)
        log.surviving_lines[int(number) :] = [line]
    return log


def parse_heartbeats(lines: Iterable[bytes]) -> list[Heartbeat]:
    rows = map(bytes.split, lines)
    return [Heartbeat(int(number), float(time), host.decode(), int(pid)) for number, time, host, pid in rows]


def read_heartbeats(path: Path) -> list[Heartbeat]:
    """Skips a repeated line: it was formatted before an image, and each process from that image writes it."""
    return parse_heartbeats(dict.fromkeys(read_complete_lines(path).splitlines()))


def read_last_heartbeats(directory: Path) -> dict[int, Heartbeat]:
    last_heartbeats = {}
    for path in directory.glob(HEARTBEAT_PATTERN):
        offset = max(os.path.getsize(path) - TAIL_BYTE_COUNT, 0)
        for heartbeat in parse_heartbeats(read_complete_lines(path, offset).splitlines()[-1:]):
            last_heartbeats[parse_rank(path)] = heartbeat
    return last_heartbeats
