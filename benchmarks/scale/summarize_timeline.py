"""Accounts for the time of a run of `coastal_model --timeline`, from the stderr of all its hosts.

Usage: summarize_timeline.py LOG...
"""

import re
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import TypeVar

EVENT_PATTERN = re.compile(
    r"event=(\w+) time=(\S+) restart=(\d+) node=(\d+) rank=(\d+) step=(\d+) communication_s=(\S+) compute_s=([\d.]+)"
    r"(?: text=(.*))?\n"
)
Key = TypeVar("Key")


@dataclass(frozen=True, order=True)
class Event:
    time: float
    name: str
    restart: int
    node: int
    rank: int
    step: int
    communication_s: float
    compute_s: float
    text: str


def parse_events(log: str) -> list[Event]:
    return sorted(
        Event(float(time), name, int(restart), int(node), int(rank), int(step), float(wait_s), float(compute_s), text)
        for name, time, restart, node, rank, step, wait_s, compute_s, text in EVENT_PATTERN.findall(log)
    )


def group_events(events: Iterable[Event], get_key: Callable[[Event], Key]) -> dict[Key, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups


def describe_steps(events: list[Event], start: Event) -> list[str]:
    """`events` are those of the rank of `start`. The step's time excludes saves; a pause counts."""
    lines = []
    intervals = []
    save, is_saving = start, False
    for previous, event in pairwise(events):
        is_saving = previous.name == "save" or (is_saving and previous.name != "confirmed")
        if not is_saving and event.step > previous.step >= start.step and previous.time >= start.time:
            intervals.append((event.time - previous.time, event.step - previous.step))
    step_s = sum(time for time, _ in intervals) / max(sum(count for _, count in intervals), 1)
    lines.append(f"  step outside saves: {1e3 * step_s:.2f} ms")
    stall_s = 0.0
    for event in events:
        delay_s = event.time - save.time - (event.step - save.step) * step_s
        if event.name == "save":
            save, stall_s = event, 0.0
        elif event.name == "after_save":
            stall_s = delay_s
        elif event.name == "confirmed":
            lines.append(
                f"  save of step {save.step}: stall {stall_s:.3f} s, confirmed after {event.time - save.time:.3f} s "
                f"and {event.step - save.step} steps, added {delay_s:.3f} s"
            )
    return lines


def describe_last_events(events: list[Event], first_step: int) -> list[str]:
    """`events` has the `error` or `end` event of each rank."""
    step_count = max(event.step for event in events) - first_step
    lines = []
    if step_count > 0:
        nodes = group_events(events, lambda event: event.node).values()
        compute_ms = [1e3 * sum(event.compute_s for event in node) / step_count for node in nodes]
        communication_ms = 1e3 * statistics.mean(event.communication_s for event in events) / step_count
        lines.append(
            f"  {step_count} steps; per step: communication {communication_ms:.2f} ms per rank, "
            f"compute {statistics.median(compute_ms):.2f} ms on the median node and {max(compute_ms):.2f} ms at most"
        )
    for text, group in group_events(events, lambda event: event.text).items():
        lines.append(f"  {len(group)} ranks from {group[0].time:.3f} to {group[-1].time:.3f}: {text or 'end'}")
    return lines


def summarize_events(events: list[Event]) -> list[str]:
    lines = []
    errors: list[Event] = []
    for restart, attempt in sorted(group_events(events, lambda event: event.restart).items()):
        by_name = group_events(attempt, lambda event: event.name)
        lines.append(f"restart {restart}: first event at {attempt[0].time:.3f}")
        first_step = max(event.step for event in attempt)
        if by_name["stepping"]:
            start = max(by_name["stepping"], key=lambda first: sum(event.rank == first.rank for event in attempt))
            first_step = start.step
            lines.append(f"  stepping at {start.time:.3f} from step {first_step}")
            if errors:
                lines[-1] += (
                    f", {start.time - errors[0].time:.3f} s after the first error; "
                    f"{max(event.step for event in errors) - first_step} steps recomputed"
                )
            lines += describe_steps([event for event in attempt if event.rank == start.rank], start)
        errors = by_name["error"]
        if last_events := errors or by_name["end"]:
            lines += describe_last_events(last_events, first_step)
    return lines


if __name__ == "__main__":
    logs = "".join(Path(path).read_text(errors="replace") for path in sys.argv[1:])
    print("\n".join(summarize_events(parse_events(logs))))
