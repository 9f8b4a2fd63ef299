"""The list of injected faults, and the report that the promises require for each."""

import json
import math
from dataclasses import asdict, dataclass, field
from pathlib import Path

from audit.records import Attempt, Rank

FAULT_FILE_NAME = "faults.jsonl"
MAX_HARMLESS_DURATION_S = 8
FAILURE_TIMEOUT_S = 10
# Heartbeats are sampled, so a pause can end between the failure timeout and the next sample.
PAUSE_RESOLUTION_S = 1
CRASH_REPORT_LIMIT_S = 1
SILENCE_REPORT_LIMIT_S = 15
SPARE_RECOVERY_LIMIT_S = 30
STOPPING_KINDS = ("crash", "pause", "power_loss", "disk_failure")
FAILURE_KINDS = (*STOPPING_KINDS, "cut", "pair_cut", "full_cut")
OTHER_KINDS = ("harmless", "deadlock", "full_disk", "checkpoint_loss", "rollback", "image")


@dataclass
class Fault:
    """It took effect in the first `injection_s` of `duration_s`, and ended in the last `undo_s`, or else never."""

    kind: str
    time: float
    injection_s: float = 0
    duration_s: float | None = None
    undo_s: float = 0
    ranks: list[int] = field(default_factory=list)
    hosts: list[str] = field(default_factory=list)
    spare_hosts: list[str] = field(default_factory=list)
    recovery_limit_s: float | None = None
    # The storage timeout, if a disk stalls.
    detection_s: float = 0
    # The step that a rollback asks for, or None for any complete save.
    resume_step: int | None = None
    # In a job of images, when it had stepped and saved again after the fault.
    settled_time: float | None = None
    description: str = ""

    def __post_init__(self) -> None:
        if self.kind not in FAILURE_KINDS + OTHER_KINDS:
            raise ValueError(f"kind={self.kind!r} is not one of {', '.join(FAILURE_KINDS + OTHER_KINDS)}")

    def __str__(self) -> str:
        return f"{self.description or self.kind} of {self.hosts or self.ranks} at {self.time:.3f}"

    def get_duration_s(self) -> float:
        return math.inf if self.duration_s is None else self.duration_s

    def get_undo_time(self) -> float:
        return self.time + self.get_duration_s() - self.undo_s

    def is_pause_longer_than(self, duration_s: float) -> bool:
        return self.kind == "pause" and self.get_undo_time() > self.time + self.injection_s + duration_s

    def get_report_limit_s(self) -> float:
        return CRASH_REPORT_LIMIT_S if self.kind == "crash" else self.detection_s + SILENCE_REPORT_LIMIT_S

    def find_ranks(self, attempt: Attempt) -> set[int]:
        """A rank on an unknown host was lost before its first record."""
        hosts = attempt.map_hosts()
        unknown_ranks = set(range(attempt.rank_count)) - hosts.keys() if self.hosts else set()
        return set(self.ranks) | unknown_ranks | {rank for rank, host in hosts.items() if host in self.hosts}

    def get_report_deadline(self) -> float:
        return self.time + self.injection_s + self.get_report_limit_s()

    def is_failure(self, attempt: Attempt) -> bool:
        """A pause or cut of borderline duration is a failure if any rank gets an error before the deadline."""
        if self.kind not in FAILURE_KINDS or self.get_duration_s() <= MAX_HARMLESS_DURATION_S:
            return False
        is_reported = any(error.time <= self.get_report_deadline() for error in attempt.list_records("error"))
        is_long_pause = self.is_pause_longer_than(FAILURE_TIMEOUT_S + PAUSE_RESOLUTION_S)
        is_due = is_long_pause or self.get_duration_s() >= SILENCE_REPORT_LIMIT_S
        return (is_due or is_reported) and bool(self.find_ranks(attempt))

    def stops_rank(self, attempt: Attempt, rank: Rank) -> bool:
        return self.kind in STOPPING_KINDS and rank.index in self.find_ranks(attempt)

    def is_in_minority(self, attempt: Attempt, observer: Rank) -> bool:
        """Returns whether `observer` reaches fewer than half of the agents."""
        if self.kind in ("crash", "pair_cut") or not self.hosts or self.stops_rank(attempt, observer):
            return False
        agents = {*attempt.map_hosts().values(), *self.spare_hosts, *self.hosts}
        if self.kind == "full_cut":
            return len(agents) > 2
        side = set(self.hosts) if observer.host in self.hosts else agents - set(self.hosts)
        return 2 * len(side) < len(agents)

    def get_expected_ranks(self, attempt: Attempt, observer: Rank) -> set[int]:
        """Returns the ranks that the error of `observer` must name."""
        hosts, all_ranks = attempt.map_hosts(), set(range(attempt.rank_count))
        affected_ranks = self.find_ranks(attempt)
        if self.kind in ("crash", "pair_cut") or self.stops_rank(attempt, observer):
            return affected_ranks
        if self.kind == "full_cut":
            side = {rank for rank, host in hosts.items() if host == observer.host}
        else:
            side = affected_ranks if observer.index in affected_ranks else all_ranks - affected_ranks
        return side if self.is_in_minority(attempt, observer) else all_ranks - side


def write_faults(path: Path, faults: list[Fault]) -> None:
    path.write_text("".join(json.dumps(asdict(fault)) + "\n" for fault in faults))


def read_faults(path: Path) -> list[Fault]:
    try:
        return [Fault(**json.loads(line)) for line in path.read_text().splitlines() if line.strip()]
    except (TypeError, ValueError) as error:
        raise ValueError(f"{path} has an invalid fault: {error}") from error
