"""The input and the output of the checks."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from audit.faults import Fault
from audit.records import Attempt, OutputLine, Rank

MAX_PRINTED_VIOLATIONS = 12


@dataclass
class Evidence:
    attempts: list[Attempt]
    faults: list[Fault]
    outputs: dict[Path, list[OutputLine]]
    histories: dict[Path, list[str]]
    # A run of the same workload on one node, without faults or checkpoints.
    reference: Attempt
    # Of all hosts, if it was collected.
    stderr: str = ""
    clock_tolerance_s: float = 0
    allows_truncated_logs: bool = False

    def is_log_complete(self, rank: Rank | None) -> bool:
        if not self.allows_truncated_logs:
            return True
        return rank is not None and bool(rank.log.records["error"] or rank.log.records["finish"])

    def list_faults_in(self, attempt: Attempt) -> list[Fault]:
        """Returns the faults that were injected after the start of `attempt` and before that of the next."""
        start_time = attempt.get_start_time()
        end_times = [other.get_start_time() for other in self.attempts if other.key > attempt.key]
        faults = [fault for fault in self.faults if fault.time >= start_time]
        return [fault for fault in faults if not end_times or fault.time < end_times[0]]

    def list_active_faults(self, attempt: Attempt) -> list[Fault]:
        """Includes a host's fault that began before `attempt` and was undone during it; a rank's ends with the rank."""
        start_time = attempt.get_start_time()
        earlier = [fault for fault in self.faults if fault.time < start_time < fault.time + (fault.duration_s or 0)]
        return [fault for fault in earlier if not fault.ranks] + self.list_faults_in(attempt)


@dataclass
class Report:
    violations: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    latencies_s: defaultdict[str, list[float]] = field(default_factory=lambda: defaultdict(list))

    def add_violation(self, promise: str, text: str) -> None:
        self.violations.append(f"{promise}: {text}")

    def add_latency(self, name: str, latency_s: float) -> None:
        self.latencies_s[name].append(max(latency_s, 0))

    def merge_report(self, other: "Report") -> None:
        self.violations += other.violations
        self.counts += other.counts
        for name, values in other.latencies_s.items():
            self.latencies_s[name] += values

    def format_violations(self) -> str:
        lines = self.violations[:MAX_PRINTED_VIOLATIONS]
        if len(self.violations) > len(lines):
            lines.append(f"... ({len(self.violations)} violations)")
        return "".join(f"  {line}\n" for line in lines)

    def format_summary(self) -> str:
        lines = [f"{count:>10} {name}" for name, count in sorted(self.counts.items())]
        for name, values in sorted(self.latencies_s.items()):
            median_s = sorted(values)[len(values) // 2]
            lines.append(f"{len(values):>10} {name}: median {median_s:.2f} s, maximum {max(values):.2f} s")
        verdict = f"failed with {len(self.violations)} violations" if self.violations else "passed"
        return "\n".join([*lines, f"audit {verdict}"])
