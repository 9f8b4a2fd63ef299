"""Finds the lines of stderr that no event explains."""

import re
from collections.abc import Iterable

ROUTINE_PATTERNS = (
    r".* holds no checkpoint; starting from the beginning",
    r"resuming from image \d+, .*",
    r"rolled back .*",
    r"restored .* from the checkpoint on .*",
    r"node \d+ moves from .*",
    r"the ranks of this host and their output continue .*",
    r"(?:warning: )?until the next image, .*",
    r"this host has been drained, .*",
    r"stopped at image \d+",
    r"to resume, .*",
    r"warning: no spare is left, .*",
)


def join_names(hosts: Iterable[int]) -> str:
    return "(?:" + "|".join(["none", *(f"host{host}" for host in hosts)]) + ")"


def find_false_reports(stderr: str, lost_hosts: set[int], slow_hosts: set[int]) -> list[str]:
    lost, slow = join_names(lost_hosts), join_names(slow_hosts)
    patterns = [
        *ROUTINE_PATTERNS,
        rf"(?:fatal error on ranks \S+ )?ranks \S+ failed: nodes? \S+ \({lost}(?:, {lost})*\) unreachable for \S+ s",
        rf"restarting the job \(restart (?:{'|'.join(str(count + 1) for count in range(len(lost_hosts)))})\)",
        rf"warning: the host of node \d+ \({slow}\) has \d+% of the others' speed, .*",
        rf"note: the job waits for ranks \S+ on node \d+ \({slow}\), .*",
    ]
    expression = re.compile(f"mpiexec: (?:{'|'.join(patterns)})")
    return [f"unexpected report: {line}" for line in stderr.splitlines() if not expression.fullmatch(line)]
