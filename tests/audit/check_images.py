"""P8 to P11 for a job that makes no checkpoint call, and the other promises for what its restores have left."""

import itertools
import re
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from audit.check_failures import find_format_problem
from audit.checker import check_evidence, read_histories, run_reference
from audit.faults import FAILURE_KINDS, FAULT_FILE_NAME, MAX_HARMLESS_DURATION_S, Fault, read_faults
from audit.image_records import (
    HEARTBEAT_PATTERN,
    NUMBERED_LOG_PATTERN,
    Heartbeat,
    NumberedLog,
    parse_rank,
    read_heartbeats,
    read_numbered_log,
)
from audit.records import Attempt, LogDirectory, parse_error
from audit.report import Evidence, Report

SHARED_FILE_PATTERN = "shared-*.bin"
# Their first field is the step, and the other ones are the same in every run.
DETERMINISTIC_KINDS = ("send", "receive", "broadcast", "reduction", "file_read", "window_read", "step")


@dataclass
class ImageEvidence:
    """`history` has the surviving records as one attempt without faults. The dictionaries have ranks as keys."""

    history: Evidence
    faults: list[Fault]
    logs: dict[int, NumberedLog]
    heartbeats: dict[int, list[Heartbeat]]
    stdout: str
    shared_files: dict[str, bytes]
    reference_files: dict[str, bytes]

    def list_failures(self) -> list[Fault]:
        return [
            fault
            for fault in self.faults
            if fault.kind in FAILURE_KINDS and fault.get_duration_s() > MAX_HARMLESS_DURATION_S
        ]

    def list_causes(self, time: float) -> list[Fault]:
        """Returns the failures after which the job had not settled by `time`."""
        return [fault for fault in self.list_failures() if fault.time <= time <= (fault.settled_time or time)]


def read_shared_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.glob(SHARED_FILE_PATTERN)}


def create_attempt(logs: dict[int, NumberedLog]) -> Attempt:
    with tempfile.TemporaryDirectory() as directory:
        for rank, log in logs.items():
            Path(directory, f"attempt-{rank}.log").write_text("".join(f"{line}\n" for line in log.surviving_lines))
        return LogDirectory(Path(directory)).read_attempts()[-1]


def read_image_evidence(directory: Path, earlier: ImageEvidence | None = None) -> ImageEvidence:
    """Takes the fault-free run from `earlier`, or else computes it."""
    logs = {parse_rank(path): read_numbered_log(path) for path in directory.rglob(NUMBERED_LOG_PATTERN)}
    attempt = create_attempt(logs)
    if earlier:
        reference, reference_files = earlier.history.reference, earlier.reference_files
    else:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as shared_directory:
            reference = run_reference([attempt], "--shared-directory", shared_directory)
            reference_files = read_shared_files(Path(shared_directory))
    stderr = (directory / "stderr.txt").read_text()
    return ImageEvidence(
        Evidence([attempt], [], {}, read_histories(directory), reference, stderr),
        read_faults(directory / FAULT_FILE_NAME),
        logs,
        {parse_rank(path): read_heartbeats(path) for path in directory.rglob(HEARTBEAT_PATTERN)},
        (directory / "stdout.txt").read_text(),
        read_shared_files(directory / "history"),
        reference_files,
    )


def check_image_evidence(evidence: ImageEvidence) -> Report:
    report = check_evidence(evidence.history)
    report.counts["faults"] = len(evidence.faults)
    for rank, log in evidence.logs.items():
        check_single_copy(rank, log, evidence.heartbeats[rank], report)
        check_restores(evidence, rank, report)
        check_discarded_results(rank, log, report)
        check_discarded_errors(evidence, rank, report)
    for check in (check_restart_fencing, check_shared_files, check_stdout):
        check(evidence, report)
    return report


def check_single_copy(rank: int, log: NumberedLog, heartbeats: list[Heartbeat], report: Report) -> None:
    """All copies of a rank append to the same files, so this needs no clock."""
    report.counts["output lines"] += len(heartbeats)
    for line in log.foreign_lines[:1]:
        report.add_violation("P8", f"a second copy of rank {rank} wrote {line!r}")
    for first, second in itertools.pairwise(heartbeats):
        if second.number > first.number + 1:
            report.add_violation("P8", f"a second copy of rank {rank} wrote {second} after {first}")
            return
    pids = [pid for pid, _ in itertools.groupby(heartbeat.pid for heartbeat in heartbeats)]
    for pid, count in Counter(pids).items():
        if count > 1:
            report.add_violation("P8", f"process {pid} of rank {rank} ran again after another copy had")


def list_restores(heartbeats: list[Heartbeat]) -> list[tuple[Heartbeat, Heartbeat]]:
    """Returns the first heartbeat after each restore that lost work, with the one that had had its number before."""
    originals: dict[int, Heartbeat] = {}
    restores = []
    for first, second in itertools.pairwise(heartbeats):
        originals[first.number] = first
        if second.number <= first.number:
            restores.append((second, originals.get(second.number, first)))
    return restores


def check_restores(evidence: ImageEvidence, rank: int, report: Report) -> None:
    """Only a failure loses work, and none from before a confirmed image."""
    heartbeats = evidence.heartbeats[rank]
    report.counts["moves of a rank"] += sum(
        second.number == first.number + 1 and second.host != first.host
        for first, second in itertools.pairwise(heartbeats)
    )
    for restored, original in list_restores(heartbeats):
        report.counts["restores of a rank from an image"] += 1
        if not evidence.list_causes(restored.time):
            report.add_violation(
                "P10", f"rank {rank} went back to {original} at {restored.time:.3f}, without a failure"
            )
        for image in (fault for fault in evidence.faults if fault.kind == "image"):
            if original.time < image.time and image.time + image.injection_s < restored.time:
                report.add_violation("P6", f"rank {rank} went back to {original}, before the confirmed {image}")


def split_line(line: str) -> tuple[str, float, str]:
    kind, time, *text = line.split(" ", 2)
    return kind, float(time), "".join(text)


def check_discarded_results(rank: int, log: NumberedLog, report: Report) -> None:
    """What a rank sent and got before a restore must be what it sends and gets after it."""
    surviving = {(kind, text) for kind, _, text in map(split_line, log.surviving_lines)}
    last_step = max((int(text.split()[0]) for kind, text in surviving if kind == "step"), default=0)
    for kind, _, text in map(split_line, itertools.chain(*log.discarded_runs)):
        if kind in DETERMINISTIC_KINDS and int(text.split()[0]) <= last_step:
            report.counts["repeated records"] += 1
            if (kind, text) not in surviving:
                report.add_violation(
                    "P10", f"rank {rank} recorded the {kind} [{text}] before a restore, but not after it"
                )
                return


def check_discarded_errors(evidence: ImageEvidence, rank: int, report: Report) -> None:
    for kind, time, text in map(split_line, itertools.chain(*evidence.logs[rank].discarded_runs)):
        if kind != "error":
            continue
        report.counts["errors"] += 1
        error, causes = parse_error(time, text), evidence.list_causes(time)
        victims = {victim for fault in causes for victim in fault.ranks}
        subject = f"rank {rank} got {error.class_name} {error.text!r} in {error.function_name} at {time:.3f}"
        if not causes:
            report.add_violation("P4", f"false report: {subject}")
        elif problem := find_format_problem(error):
            report.add_violation("P4", f"{subject}: {problem}")
        elif rank not in victims and not error.failed_ranks <= victims:
            report.add_violation("P4", f"{subject}: expected ranks among {sorted(victims)}")


def check_restart_fencing(evidence: ImageEvidence, report: Report) -> None:
    """No process from before a failure runs once any rank has been restored after it."""
    restore_times = [restored.time for lines in evidence.heartbeats.values() for restored, _ in list_restores(lines)]
    for fault in evidence.list_failures():
        later_times = [time for time in restore_times if fault.time < time <= (fault.settled_time or time)]
        # The ranks of one restore can start before and after a second failure.
        if not later_times or len(evidence.list_causes(fault.time)) > 1:
            continue
        for rank, heartbeats in evidence.heartbeats.items():
            old_pids = [heartbeat.pid for heartbeat in heartbeats if heartbeat.time < fault.time][-1:]
            end_time = max((heartbeat.time for heartbeat in heartbeats if heartbeat.pid in old_pids), default=0)
            if (overlap_s := end_time - min(later_times)) > 0:
                report.add_violation("P8", f"the old rank {rank} ran {overlap_s:.3f} s into the restart after {fault}")


def check_shared_files(evidence: ImageEvidence, report: Report) -> None:
    if not evidence.history.attempts[0].list_records("finish"):
        return
    for name, expected in evidence.reference_files.items():
        report.counts["bytes of MPI-IO files"] += len(expected)
        if evidence.shared_files.get(name) != expected:
            report.add_violation("P9", f"{name} differs from that of the fault-free run")


def check_stdout(evidence: ImageEvidence, report: Report) -> None:
    """A line is printed again only if a restore has discarded its step."""
    counts = Counter(map(int, re.findall(r"^step (\d+)$", evidence.stdout, re.MULTILINE)))
    report.counts["lines of stdout"] += counts.total()
    for rank in (rank for rank in evidence.history.attempts[0].ranks if rank.log.get_block() == 0):
        # The image can lie between a step's record and its line.
        runs = evidence.logs[rank.index].discarded_runs
        restore_count = len(list_restores(evidence.heartbeats[rank.index]))
        discarded_count = sum(line.startswith("step ") for run in runs for line in run) + restore_count
        for step in [step for step in range(1, rank.log.get_last_step() + 1) if not counts[step]][:1]:
            report.add_violation("P9", f"stdout lacks the line of step {step}")
        if (repeated_count := counts.total() - len(counts)) > discarded_count:
            report.add_violation("P9", f"stdout repeats {repeated_count} lines, but restores undid {discarded_count}")
