"""P9: the files of a finished job equal those of a fault-free run."""

from audit.report import Evidence, Report


def check_histories(evidence: Evidence, report: Report) -> None:
    """A host that a block has left may keep an older copy of its file."""
    if not evidence.histories or not evidence.attempts[-1].list_records("finish"):
        return
    for rank in evidence.reference.ranks:
        name = f"history-{rank.log.get_block()}.txt"
        expected = [f"{rank.log.get_last_step():20}", *(record.text for record in rank.log.records["step"])]
        copies = [lines for path, lines in evidence.histories.items() if path.name == name]
        report.counts["history lines"] += len(expected)
        if expected not in copies:
            lines: list[str] = max(copies, key=len, default=[])
            index = next((index for index, line in enumerate(expected) if lines[index : index + 1] != [line]), None)
            text = "further lines" if index is None else f"{lines[index : index + 1]} at line {index + 1}"
            report.add_violation("P9", f"{name} has {text}, unlike the fault-free run")
