"""P1 to P3: messages and collectives.

The workload receives the messages of one sender on one communicator in their order and within their step. So the
receives of such a channel are a prefix of its sends, which includes every step that the receiver finished.
"""

from collections import defaultdict

from audit.records import Attempt, Rank
from audit.report import Evidence, Report


def check_traffic(evidence: Evidence, report: Report) -> None:
    for attempt in evidence.attempts:
        blocks = {block: rank for rank in attempt.ranks if (block := rank.log.get_block()) is not None}
        check_messages(evidence, blocks, report)
        check_truncations(attempt, report)
        check_broadcasts(evidence, attempt, blocks, report)
        check_reductions(attempt, blocks, report)
    for attempt in [*evidence.attempts, evidence.reference]:
        check_node_collectives(attempt, report)


def check_messages(evidence: Evidence, blocks: dict[int, Rank], report: Report) -> None:
    channels = {(name, source, peer) for source, rank in blocks.items() for name, peer in rank.log.sends}
    channels |= {(name, peer, destination) for destination, rank in blocks.items() for name, peer in rank.log.receives}
    for name, source, destination in sorted(channels):
        if destination not in blocks:
            continue
        sender, receiver = blocks.get(source), blocks[destination]
        sends = sender.log.sends[name, destination] if sender else []
        receives = receiver.log.receives[name, source]
        if not evidence.is_log_complete(sender):
            receives = receives[: len(sends)]
        check_channel(f"from block {source} on communicator {name}", receiver, sends, receives, report)


def check_channel(channel: str, receiver: Rank, sends: list[str], receives: list[str], report: Report) -> None:
    report.counts["messages"] += len(receives)
    for index, (sent, received) in enumerate(zip(sends, receives, strict=False)):
        if sent != received:
            text = f"message {index} {channel} was sent as [{sent}], but {receiver} received [{received}]"
            report.add_violation("P1", f"{text} (step, tag, size, hash)")
            return
    if len(receives) > len(sends):
        report.add_violation("P3", f"{receiver} received the duplicate or unsent [{receives[len(sends)]}] {channel}")
    elif len(receives) < len(sends) and int(sends[len(receives)].split()[0]) <= receiver.log.get_last_step():
        report.add_violation("P3", f"{receiver} never received [{sends[len(receives)]}] {channel}")


def check_truncations(attempt: Attempt, report: Report) -> None:
    for record in attempt.list_records("truncation"):
        report.counts["truncations"] += 1
        step, class_name = record.get_fields()
        if class_name != "TRUNCATE":
            report.add_violation("P3", f"a truncated receive in step {step} of {attempt.key} returned {class_name}")


def group_calls(blocks: dict[int, Rank], kind: str) -> defaultdict[tuple[str, str], dict[int, str]]:
    """Maps the step and communicator of each call to its members' values, in the order of their blocks."""
    calls: defaultdict[tuple[str, str], dict[int, str]] = defaultdict(dict)
    for block in sorted(blocks):
        for record in blocks[block].log.records[kind]:
            step, name, value = record.text.split(" ", 2)
            calls[step, name][block] = value
    return calls


def check_broadcasts(evidence: Evidence, attempt: Attempt, blocks: dict[int, Rank], report: Report) -> None:
    inputs = group_calls(blocks, "broadcast_input")
    for (step, name), results in group_calls(blocks, "broadcast").items():
        report.counts["collectives"] += 1
        sent = list(inputs[step, name].values())
        if len({*sent, *results.values()}) != 1 or not (sent or evidence.allows_truncated_logs):
            report.add_violation("P2", f"the broadcast of {sent} on {name} in step {step} of {attempt.key}: {results}")


def sum_along_tree(operands: list[float]) -> float:
    """Uses the order of docs/collectives.md: a range splits after the largest power of two below its length."""
    if len(operands) == 1:
        return operands[0]
    split = 1 << ((len(operands) - 1).bit_length() - 1)
    return sum_along_tree(operands[:split]) + sum_along_tree(operands[split:])


def check_reductions(attempt: Attempt, blocks: dict[int, Rank], report: Report) -> None:
    member_counts = {"grid": attempt.rank_count, "even": (attempt.rank_count + 1) // 2, "odd": attempt.rank_count // 2}
    inputs = group_calls(blocks, "reduction_input")
    for (step, name), results in group_calls(blocks, "reduction").items():
        report.counts["collectives"] += 1
        call = f"the reduction on {name} in step {step} of {attempt.key}"
        operands = [float(operand) for operand in inputs[step, name].values()]
        total = float(next(iter(results.values())).split()[1])
        if len(set(results.values())) != 1:
            report.add_violation("P2", f"{call} gave different bits: {results}")
        elif len(operands) == member_counts[name] and total != sum_along_tree(operands):
            report.add_violation("P2", f"{call} gave {total!r}, expected {sum_along_tree(operands)!r}")


def check_node_collectives(attempt: Attempt, report: Report) -> None:
    for rank in attempt.ranks:
        for record in rank.log.records["node_collective"]:
            step, name, member_count, byte_count, result, expected = record.get_fields()
            report.counts["results of collectives within a node"] += int(member_count) > 1
            if result != expected:
                call = f"the {name} of {byte_count} bytes among the {member_count} ranks of a node in step {step}"
                report.add_violation("P2", f"{call} gave {rank} the hash {result}, expected {expected}")
