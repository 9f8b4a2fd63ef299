"""P4 and P5: every failure and deadlock is reported in time with the right ranks, and nothing else is."""

import math
import re

from audit.faults import FAILURE_TIMEOUT_S, SILENCE_REPORT_LIMIT_S, Fault
from audit.records import Attempt, Rank, RankError, parse_ranks
from audit.report import Evidence, Report

DEADLOCK_REPORT_LIMIT_S = 10
LATER_CALL_COUNT = 4


def check_failures(evidence: Evidence, report: Report) -> None:
    for attempt in evidence.attempts:
        causes = [fault for fault in evidence.list_active_faults(attempt) if fault.is_failure(attempt)]
        for fault in evidence.list_faults_in(attempt):
            if fault.is_pause_longer_than(FAILURE_TIMEOUT_S) and fault not in causes:
                report.counts["unreported pauses past the failure timeout"] += 1
        next_attempt = find_next_attempt(evidence, attempt)
        if next_attempt and not causes and not is_planned_restart(evidence, attempt, next_attempt):
            report.add_violation("P4", f"{attempt.key} was restarted without a failure")
        if attempt.list_records("deadlock") and not causes:
            check_deadlock(evidence, attempt, report)
            continue
        for rank in attempt.ranks:
            if error := rank.log.get_error():
                report.counts["errors"] += 1
                check_error(evidence, attempt, causes, rank, error, report)
            check_report_time(evidence, attempt, rank, report)


def find_next_attempt(evidence: Evidence, attempt: Attempt) -> Attempt | None:
    later = [other for other in evidence.attempts if other.key > attempt.key and other.key[0] == attempt.key[0]]
    return later[0] if later else None


def is_planned_restart(evidence: Evidence, attempt: Attempt, next_attempt: Attempt) -> bool:
    """A job that runs on the survivors restarts to give ranks to a host that has returned, and says so."""
    pattern = r"stands by, so it takes ranks .*\n(.* failed before the job had stopped\n)?"
    pattern += rf".*restarting the job \(restart {next_attempt.key.restart_count}\)"
    has_more_hosts = len(set(next_attempt.map_hosts().values())) > len(set(attempt.map_hosts().values()))
    return has_more_hosts and re.search(pattern, evidence.stderr) is not None


def is_ended_by_planned_restart(evidence: Evidence, attempt: Attempt, rank: Rank, deadline: float) -> bool:
    """Such a restart kills the ranks without an error, and may do so before that of a fault is due."""
    next_attempt = find_next_attempt(evidence, attempt)
    if next_attempt is None or not is_planned_restart(evidence, attempt, next_attempt):
        return False
    lines = [line for path, lines in evidence.outputs.items() if path.stem == f"output-{rank.index}" for line in lines]
    return max((line.time for line in lines if line.key == attempt.key), default=math.inf) <= deadline


def check_error(
    evidence: Evidence, attempt: Attempt, causes: list[Fault], rank: Rank, error: RankError, report: Report
) -> None:
    subject = f"{rank} got {error.class_name} {error.text!r} in {error.function_name} at {error.time:.3f}"
    causes = [fault for fault in causes if fault.time <= error.time + evidence.clock_tolerance_s]
    if error.class_name == "DEADLOCK":
        report.add_violation("P5", f"false deadlock: {subject}")
    elif not causes:
        report.add_violation("P4", f"false report: {subject}")
    elif problem := find_format_problem(error) or find_naming_problem(attempt, causes, rank, error):
        report.add_violation("P4", f"{subject}: {problem}, after {', '.join(map(str, causes))}")
    elif not any(fault.stops_rank(attempt, rank) for fault in causes):
        check_later_calls(rank, report)


def find_format_problem(error: RankError) -> str | None:
    classes = ("PROC_ABORTED", "IN_STATUS") if error.function_name == "MPI_Waitall" else ("PROC_ABORTED",)
    if error.class_name not in classes:
        return "expected MPI_ERR_PROC_ABORTED"
    named_ranks = find_named_ranks(error)
    if not named_ranks:
        return "the text names no ranks"
    return None if named_ranks <= error.failed_ranks else f"MPIX_Get_failed_ranks returned {sorted(error.failed_ranks)}"


def find_named_ranks(error: RankError) -> set[int]:
    """A text that abbreviates its list stands for the result of MPIX_Get_failed_ranks too."""
    match = re.match(r"ranks? (\d[\d,-]*)( ?\.\.\. \(\d+ ranks\))? failed: ", error.text)
    if not match:
        return set()
    return set(parse_ranks(match[1].rstrip(","))) | (error.failed_ranks if match[2] else set())


def find_naming_problem(attempt: Attempt, causes: list[Fault], rank: Rank, error: RankError) -> str | None:
    """After several faults, the text must name all ranks of one. It and the list may have those of the others."""
    expected = [fault.get_expected_ranks(attempt, rank) for fault in causes]
    is_complete = any(ranks <= find_named_ranks(error) for ranks in expected)
    if not is_complete or error.failed_ranks.difference(*expected):
        return f"expected ranks {' or '.join(str(sorted(ranks)) for ranks in expected)}"
    # Once a cut has healed, the minority can learn the verdict from the majority.
    is_cut_off = all(
        fault.is_in_minority(attempt, rank)
        and (error.time < fault.get_undo_time() or fault.get_duration_s() >= SILENCE_REPORT_LIMIT_S)
        for fault in causes
    )
    if is_cut_off and "cut off from the majority" not in error.text:
        return "expected 'cut off from the majority'"
    return None


def check_later_calls(rank: Rank, report: Report) -> None:
    for record in rank.log.records["later_call"]:
        report.counts["calls after a failure"] += 1
        function_name, class_name = record.get_fields()
        if class_name != "PROC_ABORTED":
            report.add_violation("P4", f"{function_name} returned {class_name} after a failure on {rank}")


def check_report_time(evidence: Evidence, attempt: Attempt, rank: Rank, report: Report) -> None:
    failures = [fault for fault in evidence.list_faults_in(attempt) if fault.is_failure(attempt)]
    if not failures or any(fault.stops_rank(attempt, rank) for fault in failures) or rank.log.records["finish"]:
        return
    fault = min(failures, key=Fault.get_report_deadline)
    error = rank.log.get_error()
    if error is None:
        if is_ended_by_planned_restart(evidence, attempt, rank, fault.get_report_deadline()):
            report.counts["ranks that a planned restart ended before their error"] += 1
        elif evidence.is_log_complete(rank) or not is_host_lost_later(evidence, rank, fault):
            report.add_violation("P4", f"{rank} got no error after {fault}")
        return
    compute_ends = [record.time for record in rank.log.records["compute_end"]]
    latency_s = error.time - max([fault.time + fault.injection_s, *compute_ends])
    report.add_latency(f"reports of a {fault.kind}", latency_s)
    if latency_s > fault.get_report_limit_s() + evidence.clock_tolerance_s:
        report.add_violation("P4", f"{rank} got its error {latency_s:.2f} s after {fault}")
    if error.failed_ranks and len(rank.log.records["later_call"]) < LATER_CALL_COUNT:
        report.add_violation("P4", f"a call after the error of {rank} never returned")


def is_host_lost_later(evidence: Evidence, rank: Rank, fault: Fault) -> bool:
    later_faults = [other for other in evidence.faults if other.time > fault.time and other.kind == "power_loss"]
    return any(rank.host in other.hosts for other in later_faults)


def check_deadlock(evidence: Evidence, attempt: Attempt, report: Report) -> None:
    records = attempt.list_records("deadlock")
    cycle = parse_ranks(records[0].text)
    rotations = [[*cycle[index:], *cycle[: index + 1]] for index in range(len(cycle))]
    texts = ["deadlock: " + " -> ".join(f"rank {rank}" for rank in rotation) for rotation in rotations]
    for rank in attempt.ranks:
        error = rank.log.get_error()
        if rank.index not in cycle:
            if error and error.class_name == "DEADLOCK":
                report.add_violation("P5", f"{rank} was running, but got {error.text!r}")
        elif error is None or error.class_name != "DEADLOCK" or not re.match(f"({'|'.join(texts)})\\b", error.text):
            report.add_violation("P5", f"{rank} got {error and error.text!r}, expected {texts[0]!r}")
        else:
            latency_s = error.time - max(record.time for record in records)
            report.add_latency("reports of a deadlock", latency_s)
            if latency_s > DEADLOCK_REPORT_LIMIT_S + evidence.clock_tolerance_s:
                report.add_violation("P5", f"{rank} got its deadlock error after {latency_s:.2f} s")
