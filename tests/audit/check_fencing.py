"""P8: no rank runs program code once a rank of a later attempt has started."""

import itertools

from audit.records import AttemptKey
from audit.report import Evidence, Report


def check_fencing(evidence: Evidence, report: Report) -> None:
    start_times: dict[AttemptKey, float] = {}
    end_times: dict[AttemptKey, float] = {}
    for path, lines in evidence.outputs.items():
        report.counts["output lines"] += len(lines)
        for line in lines:
            start_times[line.key] = min(start_times.get(line.key, line.time), line.time)
            end_times[line.key] = max(end_times.get(line.key, line.time), line.time)
        for first, second in itertools.pairwise(lines):
            if second.key < first.key:
                report.add_violation("P8", f"{second.key} wrote to {path.name} at {second.time:.3f}, after {first.key}")
                break
    for attempt in evidence.attempts:
        times = [records[-1].time for rank in attempt.ranks for records in rank.log.records.values() if records]
        end_times[attempt.key] = max(end_times.get(attempt.key, 0), *times)
    for key, end_time in end_times.items():
        later_times = [time for other, time in start_times.items() if other > key]
        if (overlap_s := end_time - min(later_times, default=end_time)) > evidence.clock_tolerance_s:
            report.add_violation("P8", f"a rank of {key} ran {overlap_s:.3f} s after the start of a later attempt")
