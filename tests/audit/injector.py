"""Chooses the target and the time of a fault, and records it."""

import contextlib
import enum
import random
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from audit.cluster import PROGRESS_TIMEOUT_S, Cluster, format_hosts, send_signal
from audit.faults import MAX_HARMLESS_DURATION_S, SILENCE_REPORT_LIMIT_S, Fault
from audit.records import Rank

SAVE_PHASES = ("any", "save_begin", "shard", "commit", "save_confirmed")
# Leaves time to undo the fault within MAX_HARMLESS_DURATION_S.
UNDO_MARGIN_S = 0.3


class Duration(enum.Enum):
    """A pause or cut must not be reported, may be, or must be."""

    SHORT = "short"
    BORDERLINE = "borderline"
    LONG = "long"


@dataclass
class Injector:
    cluster: Cluster
    generator: random.Random
    faults: list[Fault] = field(default_factory=list)
    scenario_name: str = ""
    # Describes the next fault.
    details: list[str] = field(default_factory=list)

    def choose_rank(self) -> Rank:
        ranks = self.cluster.read_attempt().ranks
        return ranks[0] if self.generator.random() < 0.2 else self.generator.choice(ranks)

    def choose_hosts(self, count: int = 1) -> list[int]:
        """Chooses node 0 more often than the others."""
        hosts = self.cluster.list_active_hosts()
        if self.generator.random() < 0.25:
            return [hosts[0], *self.generator.sample(hosts[1:], count - 1)]
        return self.generator.sample(hosts, count)

    def choose_detail(self, *options: str) -> str:
        self.details.append(self.generator.choice(options))
        return self.details[-1]

    def wait_for_save_phase(self, host: int) -> None:
        """Returns as soon as `host` is in a random phase of a save."""
        phase = self.choose_detail(*SAVE_PHASES)
        if phase == "any":
            time.sleep(self.generator.uniform(0, 0.5))
            return
        pattern = "checkpoint-*/rank-*" if phase == "shard" else "checkpoint-*/commit"
        if phase in ("shard", "commit"):
            wait_for_new_item(lambda: self.cluster.disks.list_paths(host, pattern), phase)
            return
        log = self.cluster.list_ranks([host])[0].log

        def read_records() -> set[object]:
            log.read_new_records()
            return set(log.records[phase])

        wait_for_new_item(read_records, phase)

    def create_fault(self, kind: str, hosts: Iterable[int] = (), ranks: Iterable[int] = ()) -> Fault:
        spare_hosts = format_hosts(self.cluster.list_spare_hosts())
        return Fault(kind, 0, ranks=list(ranks), hosts=format_hosts(hosts), spare_hosts=spare_hosts)

    def record_fault(self, fault: Fault) -> None:
        fault.description = " ".join([self.scenario_name, *self.details])
        self.details.clear()
        fault.time = time.time()
        self.faults.append(fault)

    @contextlib.contextmanager
    def record_injection(self, fault: Fault) -> Iterator[None]:
        self.record_fault(fault)
        yield
        fault.injection_s = time.time() - fault.time

    def inject_signal(self, fault: Fault, pids: list[int], signal_number: int) -> None:
        assert pids, f"{self.scenario_name} found no process"
        with self.record_injection(fault):
            send_signal(pids, signal_number)

    def draw_duration_s(self, fault: Fault, duration: Duration) -> float:
        if duration is Duration.LONG:
            return fault.injection_s + SILENCE_REPORT_LIMIT_S + self.generator.uniform(0.5, 3)
        if duration is Duration.BORDERLINE:
            return self.generator.uniform(9.3, 11.3)
        return min(self.generator.uniform(1, 14), MAX_HARMLESS_DURATION_S - UNDO_MARGIN_S)

    def hold_fault(self, fault: Fault, duration: Duration, undo: Callable[[], None]) -> None:
        """Undoes `fault` after `duration`, and returns once any report of it is due."""
        sleep_until(fault.time + self.draw_duration_s(fault, duration))
        undo_time = time.time()
        undo()
        fault.undo_s = time.time() - undo_time
        fault.duration_s = undo_time + fault.undo_s - fault.time
        if duration is Duration.BORDERLINE:
            sleep_until(fault.time + SILENCE_REPORT_LIMIT_S)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def wait_for_new_item(list_items: Callable[[], Iterable[object]], description: str) -> None:
    """Polls faster than wait_until, since a phase of a save lasts about a millisecond."""
    old_items = set(list_items())
    deadline = time.monotonic() + PROGRESS_TIMEOUT_S
    while old_items.issuperset(list_items()):
        assert time.monotonic() < deadline, f"timeout_s={PROGRESS_TIMEOUT_S} expired while waiting for {description}"
        time.sleep(0.0002)
