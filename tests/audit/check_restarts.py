"""P6: restarts use the right checkpoint, and every step has the bits of the fault-free run."""

from collections import Counter

from audit.faults import Fault
from audit.records import Attempt, Rank
from audit.report import Evidence, Report


def check_restarts(evidence: Evidence, report: Report) -> None:
    for index, attempt in enumerate(evidence.attempts):
        report.counts["attempts"] += 1
        check_unique_ranks(attempt, report)
        check_saves(evidence, attempt, report)
        check_restores(evidence, evidence.attempts[:index], attempt, report)
        check_model_data(attempt, report)
        check_states(evidence, attempt, report)
        check_recovery_time(evidence, attempt, evidence.attempts[index + 1 :], report)
    check_final_checksum(evidence, report)


def check_unique_ranks(attempt: Attempt, report: Report) -> None:
    for index, count in Counter(rank.index for rank in attempt.ranks).items():
        if count > 1:
            report.add_violation("P6", f"rank {index} of {attempt.key} ran {count} times")


def collect_steps(attempts: list[Attempt], kind: str) -> set[int]:
    return {int(record.get_fields()[0]) for attempt in attempts for record in attempt.list_records(kind)}


def list_complete_saves(evidence: Evidence, attempt: Attempt) -> set[int]:
    """Returns the steps whose save every rank began and none saw fail."""
    if len(attempt.ranks) < attempt.rank_count and not evidence.allows_truncated_logs:
        return set()
    steps = collect_steps([attempt], "save_begin") - collect_steps([attempt], "save_failed")
    for rank in filter(evidence.is_log_complete, attempt.ranks):
        steps &= rank.log.index_by_step("save_begin").keys()
    return steps


def check_saves(evidence: Evidence, attempt: Attempt, report: Report) -> None:
    confirmed_steps = collect_steps([attempt], "save_confirmed")
    report.counts["confirmed saves"] += len(confirmed_steps)
    report.counts["failed saves"] += len(collect_steps([attempt], "save_failed"))
    for step in sorted(confirmed_steps - list_complete_saves(evidence, attempt)):
        report.add_violation("P6", f"step {step} of {attempt.key} was confirmed, but a rank failed or never saved it")
    failures = attempt.list_records("save_failed")
    if failures and not any(fault.kind == "full_disk" for fault in evidence.list_active_faults(attempt)):
        report.add_violation("P6", f"a save of {attempt.key} failed without a full disk: step {failures[0].text}")


def find_rollback(evidence: Evidence, attempt: Attempt) -> Fault | None:
    """Returns the request to resume from an older checkpoint that followed `attempt`."""
    return next((fault for fault in evidence.list_faults_in(attempt) if fault.kind == "rollback"), None)


def find_min_restore_step(evidence: Evidence, earlier: list[Attempt]) -> int:
    """A rollback allows any complete save, but no fresh start."""
    min_step = 0
    for attempt in earlier:
        steps = collect_steps([attempt], "save_confirmed") | collect_steps([attempt], "restore")
        min_step = 1 if find_rollback(evidence, attempt) else max({min_step, *steps})
    return min_step


def check_restores(evidence: Evidence, earlier: list[Attempt], attempt: Attempt, report: Report) -> None:
    steps = collect_steps([attempt], "restore")
    if len(steps) > 1:
        report.add_violation("P6", f"the ranks of {attempt.key} restored different steps: {sorted(steps)}")
    min_step = find_min_restore_step(evidence, earlier)
    rollback = find_rollback(evidence, earlier[-1]) if earlier else None
    for step in steps:
        if rollback and rollback.resume_step not in (None, step):
            report.add_violation("P6", f"{attempt.key} restored step {step}, expected step {rollback.resume_step}")
        if step < min_step:
            report.add_violation("P6", f"{attempt.key} restored step {step}, but step {min_step} was confirmed")
        if step == 0:
            continue
        report.counts["restores"] += 1
        sources = [source for source in earlier if step in list_complete_saves(evidence, source)]
        if not sources:
            report.add_violation("P6", f"{attempt.key} restored step {step}, which has no complete save")
        for rank in attempt.ranks:
            check_restored_bytes(sources, rank, step, report)


def check_restored_bytes(sources: list[Attempt], rank: Rank, step: int, report: Report) -> None:
    logs = [saver.log for source in sources for saver in source.ranks if saver.index == rank.index]
    digests = [log.index_by_step("save_begin").get(step) for log in logs]
    expected = [(log.get_block(), f"1 {digest}") for log, digest in zip(logs, digests, strict=True) if digest]
    restored = rank.log.index_by_step("restore").get(step)
    if restored and expected and (rank.log.get_block(), restored) not in expected:
        text = f"{rank} restored {(rank.log.get_block(), restored)} at step {step}, expected {expected[-1]}"
        report.add_violation("P6", f"{text} (block, found, digest)")


def check_model_data(attempt: Attempt, report: Report) -> None:
    for rank in attempt.ranks:
        for record in rank.log.records["restored_model_data"]:
            step, equal_byte_count, byte_count = map(int, record.get_fields())
            report.counts["restored bytes of model data"] += byte_count
            if equal_byte_count != byte_count:
                text = f"{rank} restored a wrong byte at offset {equal_byte_count} of {byte_count}"
                report.add_violation("P6", f"{text} in the model data of step {step}")


def check_states(evidence: Evidence, attempt: Attempt, report: Report) -> None:
    reference_logs = {rank.log.get_block(): rank.log for rank in evidence.reference.ranks}
    for rank in attempt.ranks:
        if states := rank.log.index_by_step("step"):
            report.counts["states"] += len(states)
            expected = reference_logs[rank.log.get_block()].index_by_step("step")
            if steps := [step for step, state in states.items() if expected.get(step, state) != state]:
                report.add_violation("P6", f"{rank} differs from the fault-free run from step {steps[0]} on")


def check_recovery_time(evidence: Evidence, attempt: Attempt, later: list[Attempt], report: Report) -> None:
    for fault in evidence.list_faults_in(attempt):
        if fault.recovery_limit_s is None:
            continue
        times = [
            rank.log.records["step"][0].time for other in later for rank in other.ranks if rank.log.records["step"]
        ]
        if times:
            latency_s = min(times) - fault.time - fault.injection_s
            report.add_latency(f"recoveries from a {fault.kind}", latency_s)
            if latency_s > fault.recovery_limit_s + evidence.clock_tolerance_s:
                report.add_violation("P6", f"the first step came {latency_s:.2f} s after {fault}")


def check_final_checksum(evidence: Evidence, report: Report) -> None:
    attempt = evidence.attempts[-1]
    results = [record.text for record in attempt.list_records("finish")]
    expected = evidence.reference.list_records("finish")[0].text
    if not results and any(fault.kind == "checkpoint_loss" for fault in evidence.faults):
        report.counts["refusals"] += 1
    elif results == [expected] * attempt.rank_count:
        report.counts["final checksums"] += 1
    else:
        text = f"{len(results)} of {attempt.rank_count} ranks of {attempt.key} finished, with {sorted(set(results))}"
        report.add_violation("P6", f"{text}, expected [{expected}] (step, checksum)")
