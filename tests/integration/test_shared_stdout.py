"""Launchers that append to one file do not split each other's lines."""

from collections import Counter

LINES = [letter * 900 for letter in "abc"]
LINE_COUNT = 20000


def test_lines_that_span_two_blocks_stay_intact(runner, tmp_path):
    with (tmp_path / "stdout").open("ab") as stdout:
        jobs = [
            runner.start_mpiexec(
                "-n", 1, "awk", f'BEGIN {{ while (i++ < {LINE_COUNT}) print "{line}" }}', stdout=stdout
            )
            for line in LINES
        ]
    assert [job.wait().exit_status for job in jobs] == [0] * len(LINES)
    counts = Counter((tmp_path / "stdout").read_text().splitlines())
    assert [counts[line] for line in LINES] == [LINE_COUNT] * len(LINES)
