"""A short audit of a job of images passes, and the checker rejects its record after each kind of tampering."""

import dataclasses
import re
import shutil

import pytest

from audit.check_images import check_image_evidence, read_image_evidence
from audit.driver import JobOptions, audit_job
from audit.faults import FAULT_FILE_NAME, Fault, read_faults, write_faults
from audit.image_records import read_heartbeats
from support.image_job import needs_images
from support.namespaces import find_namespace_error

SEED = 2

pytestmark = [
    needs_images,
    pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable"),
]


def edit_files(name_pattern, pattern, replacement, count=1):
    def edit_directory(directory):
        edit_count = 0
        for path in directory.glob(name_pattern):
            text, match_count = re.subn(pattern, replacement, path.read_text(), count=count, flags=re.MULTILINE)
            path.write_text(text)
            edit_count += match_count
        assert edit_count > 0, f"no file of {name_pattern} matches {pattern!r}"

    return edit_directory


def edit_crash(edit_fault):
    """`edit_fault` returns the faults that replace the crash."""

    def edit_directory(directory):
        faults = read_faults(directory / FAULT_FILE_NAME)
        edited = [new for fault in faults for new in (edit_fault(fault) if fault.kind == "crash" else [fault])]
        write_faults(directory / FAULT_FILE_NAME, edited)

    return edit_directory


def append_old_heartbeat(number_offset, time_offset_s):
    """The first process of rank 0 writes once more, after all others."""

    def edit_directory(directory):
        path = directory / "logs" / "heartbeats-0.txt"
        first, *_, last = read_heartbeats(path)
        line = f"{last.number + number_offset} {last.time + time_offset_s} {first.host} {first.pid}\n"
        path.write_text(path.read_text() + line)

    return edit_directory


def delay_last_old_heartbeat(directory):
    """Only the times show that it ran beside the other ranks' new processes."""
    path = directory / "logs" / "heartbeats-0.txt"
    heartbeats = read_heartbeats(path)
    index = max(index for index, heartbeat in enumerate(heartbeats) if heartbeat.pid == heartbeats[0].pid)
    heartbeats[index] = heartbeats[index]._replace(time=heartbeats[-1].time)
    path.write_text("".join(" ".join(map(str, heartbeat)) + "\n" for heartbeat in heartbeats))


def flip_shared_byte(directory):
    path = directory / "history" / "shared-ring.bin"
    contents = bytearray(path.read_bytes())
    contents[-1] ^= 1
    path.write_bytes(contents)


RANK_LOG = "logs/numbered-0.log"
ALL_LOGS = "logs/numbered-*.log"
TAMPERINGS = [
    ("P1: message", edit_files(RANK_LOG, r"^(\d+ receive .*) \d+$", r"\1 1", count=0)),
    ("P4: false report", edit_crash(lambda crash: [dataclasses.replace(crash, kind="harmless")])),
    ("P4: .* expected ranks among", edit_crash(lambda crash: [dataclasses.replace(crash, ranks=[])])),
    ("P4: .* names no ranks", edit_files(ALL_LOGS, r"rank \d+ failed: ", "")),
    ("P6: .* before the confirmed", edit_crash(lambda crash: [Fault("image", crash.time + 0.001), crash])),
    ("P6: .* differs from the fault-free run", edit_files(RANK_LOG, r"^(\d+ step .*) \d+$", r"\1 1", count=0)),
    ("P8: a second copy of rank 0 wrote 'step", edit_files(RANK_LOG, r"^\d+ step .*\n", r"\g<0>9999999 step 0 1 1\n")),
    ("P8: a second copy of rank 0 wrote Heartbeat", append_old_heartbeat(2, 0)),
    ("P8: process .* ran again", append_old_heartbeat(1, -1000)),
    ("P8: the old rank 0 ran", delay_last_old_heartbeat),
    ("P9: history-0.txt", edit_files("history/history-0.txt", r"^2 .*\n", "")),
    ("P9: shared-ring.bin differs", flip_shared_byte),
    ("P9: stdout lacks the line of step 2$", edit_files("stdout.txt", r"^step 2\n", "", count=0)),
    ("P9: stdout repeats", edit_files("stdout.txt", r"^step 2\n", r"\g<0>" * 10_000)),
    ("P10: .* without a failure", edit_crash(lambda crash: [])),
    ("P10: .* window_read", edit_files(RANK_LOG, r"^(\d+ window_read .*) \d+\n", r"\1 1\n\g<0>")),
]


@pytest.mark.slow
def test_checker_rejects_each_tampering_of_a_passing_record(tmp_path):
    options = JobOptions(tmp_path, ["image_kill_rank", "drain_host"], keeps_logs=True, has_history_in_memory=True)
    report = audit_job(options, SEED)
    assert report.violations == []
    assert report.counts["moves of a rank"] > 0
    original = tmp_path / f"seed-{SEED}"
    evidence = read_image_evidence(original)
    for index, (expected, tamper) in enumerate(TAMPERINGS):
        directory = shutil.copytree(original, tmp_path / "tampered")
        tamper(directory)
        violations = check_image_evidence(read_image_evidence(directory, evidence)).violations
        assert any(re.match(expected, violation) for violation in violations), (index, expected, violations)
        shutil.rmtree(directory)
