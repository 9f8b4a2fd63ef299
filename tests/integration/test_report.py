"""mpiexec --report and --report-json. Times are compared only with sleeps, which a slow machine cannot shorten."""

import json
import re
import signal
import socket

import pytest

from support.job import JobRunner
from support.join_mode import create_join_options
from support.paths import get_program_path
from support.processes import send_signal_if_alive
from support.supervised import SUPERVISED

PROGRAM = get_program_path("timed_phases")
DELAY_S = 0.5


@pytest.fixture
def report_path(tmp_path):
    return tmp_path / "report.json"


def run_scenario(runner: JobRunner, report_path, scenario, *options, slow_rank=2):
    layout = ["-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", report_path.parent / "checkpoints"]
    result = runner.run_mpiexec(*layout, "--report-json", report_path, *options, PROGRAM, scenario, slow_rank)
    report = json.loads(report_path.read_text())
    assert report["exit_status"] == result.exit_status
    assert sum(report["mean"].values()) == pytest.approx(report["elapsed_s"])
    assert report["elapsed_s"] <= result.elapsed_s
    return result, report


@pytest.mark.parametrize(
    ("scenario", "key"),
    [
        ("messages", "point_to_point_s"),
        ("barrier", "collectives_s"),
        ("ibarrier", "collectives_s"),
        ("save", "checkpoints_s"),
        ("isave", "checkpoints_s"),
    ],
)
def test_attributes_the_wait_and_names_the_slow_rank(runner, report_path, scenario, key):
    result, report = run_scenario(runner, report_path, scenario)
    assert (result.exit_status, result.stderr) == (0, "")
    slowest, *others = report["last_attempt"]["slowest_ranks"]
    assert (slowest["rank"], slowest["host"], len(others)) == (2, socket.gethostname(), 3)
    assert slowest["computing_s"] >= DELAY_S
    assert [node["node"] for node in report["last_attempt"]["slowest_nodes"]] == [1, 0]
    assert max(rank[key] for rank in others) >= DELAY_S / 2
    assert (report["mean"]["checkpoints_s"] > 0) == (key == "checkpoints_s")


def test_peak_unexpected_memory_is_that_of_one_burst(runner, report_path):
    _, report = run_scenario(runner, report_path, "unexpected", slow_rank=3)
    assert report["peak_unexpected"]["rank"] == 3
    assert 9_000 <= report["peak_unexpected"]["bytes"] < 18_000


def test_covers_the_attempt_before_a_restart(runner, report_path):
    result, report = run_scenario(runner, report_path, "crash", "--report")
    assert (result.exit_status, report["restart_count"]) == (0, 1)
    assert report["mean"]["computing_s"] >= 3 * DELAY_S / 4
    assert DELAY_S <= report["discarded_s"] <= report["elapsed_s"] - 2 * DELAY_S
    assert result.stderr.count("report: 4 ranks on 2 nodes") == 1
    assert "1 restart discarded" in result.stderr


def test_survives_the_loss_of_node_0(runner, report_path):
    options = ["-n", 3, "--virtual-nodes", 3, "--spare-nodes", 1, "--max-restarts", 1, "--report-json", report_path]
    # The first attempt never ends by itself.
    script = f"{PROGRAM} barrier 1 && [ $LIBRA_RESTART_COUNT = 0 ] || exit 0; echo finalized; exec sleep 600"
    job = runner.start_mpiexec(*options, "--grace-period", 0, "sh", "-c", script)
    job.wait_for_output("finalized", 3)
    send_signal_if_alive(job.find_rank(0).parent_pid, signal.SIGKILL)
    assert job.wait().exit_status == 0
    report = json.loads(report_path.read_text())
    assert (report["restart_count"], report["last_attempt"]["measured_rank_count"]) == (1, 3)
    assert report["mean"]["computing_s"] >= DELAY_S / 2 + DELAY_S / 3


def test_the_cause_of_an_abort_follows_the_report(runner, report_path):
    result, _ = run_scenario(runner, report_path, "abort", "--report")
    assert (result.exit_status, result.stdout) == (7, "")
    assert re.search(r"^mpiexec:   computing +\d+\.\d+ s +\d+\.\d%$", result.stderr, re.MULTILINE)
    assert re.search(r"^mpiexec:   rank 2 ", result.stderr, re.MULTILINE)
    assert "MPI_Abort" in result.stderr.splitlines()[-1]


def test_every_host_of_join_mode_reports_the_whole_job(runner, rendezvous, key_file):
    jobs = [
        runner.start_mpiexec(*create_join_options(2, index, rendezvous, key_file), "--report", SUPERVISED, "identity")
        for index in range(2)
    ]
    first, second = (job.wait().stderr for job in jobs)
    assert first == second
    assert "  node 0 " in first
    assert "  node 1 " in first


def test_program_without_mpi(runner):
    result = runner.run_mpiexec("--report", "true")
    assert (result.exit_status, "no rank that called MPI_Init" in result.stderr) == (0, True)


@pytest.mark.parametrize("name", ["missing/report.json", "."])
def test_invalid_path_is_refused_before_the_job_starts(runner, tmp_path, name):
    result = runner.run_mpiexec("--report-json", tmp_path / name, "echo", "started")
    assert (result.exit_status, result.stdout) == (2, "")
    assert f"--report-json={tmp_path}" in result.stderr


def test_write_error_fails_the_job(runner):
    result = runner.run_mpiexec("--report-json", "/dev/full", "true")
    assert result.exit_status == 1
    assert "cannot write --report-json=/dev/full" in result.stderr


def test_unwritten_report_text_fails_the_job(runner):
    with open("/dev/full", "wb") as device:
        assert runner.run_mpiexec("--report", "true", stderr=device).exit_status == 1


def test_file_of_an_earlier_job_is_named(runner, report_path):
    result = runner.run_mpiexec("--report-json", report_path, "sh", "-c", "kill -9 $PPID")
    assert result.exit_status != 0
    assert f"--report-json={report_path} is unchanged" in result.stderr


@pytest.mark.large
def test_512_nodes(runner, report_path):
    options = ["--virtual-nodes", 512, "-ppn", 2, "--report-json", report_path]
    assert runner.run_mpiexec(*options, PROGRAM, "barrier", 777).exit_status == 0
    attempt = json.loads(report_path.read_text())["last_attempt"]
    assert (attempt["measured_rank_count"], len(attempt["slowest_nodes"])) == (1024, 5)
    assert attempt["slowest_ranks"][0]["rank"] == 777
