#!/usr/bin/env python3
"""Prints when the agents of a job passed each phase of each attempt, from the files of LIBRA_PHASE_LOG.

The hosts' clocks must be synchronized. Times are seconds since the last --fault-time before the attempt, or else since
the first line of that attempt.
"""

import argparse
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

PHASES_BEFORE_PLAN = {
    "suspected",
    "verified_early",
    "fetched_early",
    "stopped",
    "ranks_ended",
    "all_ended",
    "assigned",
    "proposed",
}


@dataclass(frozen=True, order=True)
class Event:
    unix_time_s: float
    agent: str
    phase: str


def read_attempts(paths: list[Path]) -> dict[int, list[Event]]:
    """Returns the events by epoch. Those that lead to a plan count for its attempt."""
    attempts: dict[int, list[Event]] = defaultdict(list)
    for path in paths:
        epochs: dict[str, int] = defaultdict(int)
        unplanned_events: dict[str, list[Event]] = defaultdict(list)
        for line in path.read_text().splitlines():
            time_text, pid, phase, *values = line.split()
            if phase == "planned":
                epochs[pid] = int(values[0])
                attempts[epochs[pid]] += unplanned_events.pop(pid, [])
            events = unplanned_events[pid] if phase in PHASES_BEFORE_PLAN else attempts[epochs[pid]]
            events.append(Event(float(time_text), f"{path}:{pid}", phase))
    return attempts


def print_attempt(epoch: int, events: list[Event], fault_times: list[float]) -> None:
    plan_time = min(event.unix_time_s for event in events if event.phase == "planned")
    origin = max((time for time in fault_times if time <= plan_time), default=min(events).unix_time_s)
    phases: dict[str, dict[str, Event]] = defaultdict(dict)
    for event in sorted(events):
        phases[event.phase].setdefault(event.agent, event)
    print(f"epoch {epoch}, seconds since {origin:.3f}")
    print(f"  {'phase':<18}{'agents':>7}{'first':>8}{'50%':>8}{'90%':>8}{'last':>8}  last agent")
    for phase, by_agent in sorted(phases.items(), key=lambda item: max(item[1].values())):
        ordered = list(by_agent.values())
        times = [ordered[round(share * (len(ordered) - 1))].unix_time_s - origin for share in (0, 0.5, 0.9, 1)]
        print(f"  {phase:<18}{len(ordered):>7}{''.join(f'{time:8.2f}' for time in times)}  {ordered[-1].agent}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path)
    parser.add_argument("--fault-time", action="append", type=float, default=[], help="Unix time; may be repeated")
    arguments = parser.parse_args()
    for epoch, events in sorted(read_attempts(arguments.logs).items()):
        if any(event.phase == "planned" for event in events):
            print_attempt(epoch, events, arguments.fault_time)


if __name__ == "__main__":
    main()
