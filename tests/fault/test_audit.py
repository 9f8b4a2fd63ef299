"""A short audit passes, and the checker rejects its record after each kind of tampering."""

import re
import shutil

import pytest

from audit.checker import check_evidence, read_evidence
from audit.driver import JobOptions, audit_job
from audit.faults import FAULT_FILE_NAME, Fault, read_faults, write_faults
from support.namespaces import find_namespace_error

SEED = 3

pytestmark = pytest.mark.skipif(find_namespace_error() is not None, reason="network namespaces are unavailable")


def edit_log(name, pattern, replacement):
    """Returns a function that replaces the first match of `pattern` in the logs that match `name`."""

    def edit_directory(directory):
        edit_count = 0
        for path in (directory / "logs").glob(f"attempt-{name}-*.log"):
            text, count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.MULTILINE)
            path.write_text(text)
            edit_count += count
        assert edit_count > 0, f"no log of {name} matches {pattern!r}"

    return edit_directory


def edit_crash(**values):
    def edit_directory(directory):
        crash, *others = read_faults(directory / FAULT_FILE_NAME)
        write_faults(directory / FAULT_FILE_NAME, [Fault(**{**vars(crash), **values}), *others])

    return edit_directory


def hide_pause(directory):
    edit_crash(kind="pause", duration_s=11.5)(directory)
    edit_log("0-0", r"^error .*\n", "")(directory)


def add_seconds(seconds):
    return lambda match: f"{match[1]} {float(match[2]) + seconds}"


def duplicate_rank(directory):
    path = next((directory / "logs").glob("attempt-0-1-rank-0-*"))
    shutil.copy(path, path.with_name("attempt-0-1-rank-0-1.log"))


def append_old_output(directory):
    """The line has an early time, as if its rank had been paused just before the write."""
    path = directory / "logs" / "output-0.txt"
    text = path.read_text()
    path.write_text(text + text.splitlines(keepends=True)[0])


def repeat_history_line(directory):
    path = directory / "history" / "history-0.txt"
    lines = path.read_text().splitlines(keepends=True)
    path.write_text("".join([*lines[:30], *lines[29:]]))


def add_rollback(directory):
    faults = read_faults(directory / FAULT_FILE_NAME)
    write_faults(directory / FAULT_FILE_NAME, [*faults, Fault("rollback", faults[0].time, resume_step=1)])


FIRST_RANK = "0-0-rank-0"
RESTARTED_RANK = "0-1-rank-0"
RESUMED_RANK = "1-0-rank-0"
TAMPERINGS = [
    ("P1: message", edit_log(FIRST_RANK, r"^(receive .*) \d+$", r"\1 1")),
    (
        "P1: message",
        edit_log(
            FIRST_RANK, r"^(receive \S+ 1 (?:even|odd) .*\n)((?s:.*?))^(receive \S+ 2 (?:even|odd) .*\n)", r"\3\2\1"
        ),
    ),
    ("P1: message", edit_log(FIRST_RANK, r"^receive .*\n", r"\g<0>\g<0>")),
    ("P1: message", edit_log(FIRST_RANK, r"^(receive \S+ \d+) grid", r"\1 first")),
    ("P3: .* never received", edit_log(RESUMED_RANK, r"^receive .*\n(?!(?s:.*)^receive )", "")),
    ("P3: .* duplicate", edit_log(RESUMED_RANK, r"^receive .*\n(?!(?s:.*)^receive )", r"\g<0>\g<0>")),
    ("P3: a truncated receive", edit_log(FIRST_RANK, r" TRUNCATE$", " SUCCESS")),
    ("P2: the broadcast", edit_log(FIRST_RANK, r"^(broadcast .*) \d+$", r"\1 1")),
    ("P2: .* different bits", edit_log(FIRST_RANK, r"^(reduction \S+ 1 grid) \d+", r"\1 1")),
    ("P2: .* expected", edit_log("0-0", r"^(reduction \S+ 1 grid \d+) \S+", r"\1 1.5")),
    ("P2: .* ranks of a node", edit_log("0-0", r"^(node_collective .*) \d+$", r"\1 1")),
    ("P4: .* got no error", edit_log("0-0", r"^error .*\n", "")),
    ("P4: .* got no error", hide_pause),
    ("P4: .* got its error", edit_log("0-0", r"^(error) (\S+)", add_seconds(1.1))),
    ("P4: .* names no ranks", edit_log("0-0", r"rank \d+ failed: ", "")),
    ("P4: MPI_Iprobe returned SUCCESS", edit_log("0-0", r"MPI_Iprobe PROC_ABORTED$", "MPI_Iprobe SUCCESS")),
    ("P4: .* never returned", edit_log("0-0", r"^later_call \S+ MPI_Barrier .*\n", "")),
    ("P4: .* expected ranks", edit_crash(ranks=[0, 1])),
    ("P4: false report", edit_crash(kind="pause", duration_s=8)),
    ("P4: .* restarted without a failure", edit_crash(kind="harmless")),
    ("P5: false deadlock", edit_log("0-0", r"^(error \S+ \S+) \S+", r"\1 DEADLOCK")),
    ("P5: .* expected 'deadlock", edit_log("0-1", r"deadlock: rank \d+ -> ", "deadlock: ")),
    ("P5: .* deadlock error after", edit_log("0-1", r"^(error) (\S+)", add_seconds(10.1))),
    ("P6: .* was confirmed$", edit_log("0-1", r"^(restore \S+) \d+", r"\1 20")),
    ("P6: .* no complete save", edit_log("0-1", r"^(restore \S+) \d+", r"\1 9999")),
    ("P6: .* different steps", edit_log(RESTARTED_RANK, r"^(restore \S+) \d+", r"\1 20")),
    ("P6: .* digest", edit_log(RESTARTED_RANK, r"^(restore .*) \d+$", r"\1 1")),
    ("P6: .* wrong byte", edit_log(RESTARTED_RANK, r"^(restored_model_data \S+ \d+) \d+", r"\1 1")),
    ("P6: .* never saved", edit_log(FIRST_RANK, r"^save_begin .*\n", "")),
    ("P6: .* differs from the fault-free run", edit_log(RESTARTED_RANK, r"^(step .*) \d+$", r"\1 1")),
    ("P6: .* ranks of .* finished", edit_log("*", r"^(finish .*) \d+$", r"\1 1")),
    ("P6: .* ran 2 times", duplicate_rank),
    ("P6: the first step came", edit_crash(recovery_limit_s=-1)),
    ("P6: .* expected step 1$", add_rollback),
    ("P8: attempt 0-0 wrote to output-0", append_old_output),
    ("P8: a rank of attempt 0-0 ran", edit_log(FIRST_RANK, r"^(block) (\S+)", add_seconds(60))),
    ("P9: history-0.txt has .* at line 31", repeat_history_line),
]


def test_checker_rejects_each_tampering_of_a_passing_record(tmp_path):
    options = JobOptions(tmp_path, ["kill_rank", "deadlock"], keeps_logs=True, has_history_in_memory=True)
    report = audit_job(options, SEED)
    assert report.violations == []
    original = tmp_path / f"seed-{SEED}"
    evidence = read_evidence(original)
    for index, (expected, tamper) in enumerate(TAMPERINGS):
        directory = shutil.copytree(original, tmp_path / "tampered")
        tamper(directory)
        violations = check_evidence(read_evidence(directory, evidence.reference)).violations
        assert any(re.match(expected, violation) for violation in violations), (index, expected, violations)
        shutil.rmtree(directory)


@pytest.mark.parametrize(
    "scenarios", [["reset_connections", "kill_agent", "fill_disk"], ["cut_one_way_long", "lose_checkpoint"]]
)
@pytest.mark.usefixtures("each_network")
def test_audit_passes(tmp_path, scenarios):
    report = audit_job(JobOptions(tmp_path, scenarios, has_history_in_memory=True), SEED)
    assert report.violations == []
    assert report.counts["faults"] >= len(scenarios)
    assert report.counts["messages"] > 0


@pytest.mark.exclusive
def test_recoveries_meet_their_limits_with_the_history_on_a_disk(tmp_path):
    report = audit_job(JobOptions(tmp_path, ["kill_rank", "kill_agent"]), SEED)
    assert report.violations == []
    assert report.counts["history lines"] > 0
