"""The steps, saves and recoveries in mpiexec --report. Lower bounds come from sleeps and from processor time."""

import json
import os
import re
import shutil
import signal
import subprocess

import pytest

from support.image_job import list_ranks, needs_images
from support.paths import get_program_path, get_tool_path

PHASE_S = 0.02


def test_step_table_shows_the_long_tail(runner, tmp_path):
    options = ["-n", 3, "--virtual-nodes", 3, "--report", "--report-json", tmp_path / "report.json"]
    result = runner.run_mpiexec(*options, get_program_path("uneven_cores"), 20, 1000 * PHASE_S, "imbalance")
    report = json.loads((tmp_path / "report.json").read_text())
    steps = report["steps"]
    assert (steps["count"], steps["sampled_count"], steps["exchange"]["last_s"]) == (20, 19, 0)
    computation = steps["computation"]
    assert PHASE_S <= computation["half_s"] <= computation["p90_s"] <= computation["last_s"]
    assert 2 * PHASE_S <= computation["last_s"] <= steps["collective"]["last_s"] <= report["elapsed_s"] / 19 * 3
    assert sum(node["count"] for node in steps["last_nodes"]) == 19
    assert re.search(r"^mpiexec:   computation( +[\d.]+ s){4}$", result.stderr, re.MULTILINE), result.stderr
    assert (report["move_count"], report["slow_hosts"], report["saves"]["count"]) == (0, [], 0)


def test_long_job_keeps_a_bounded_sample_of_steps(runner, tmp_path):
    options = ["-n", 2, "--virtual-nodes", 2, "--report-json", tmp_path / "report.json"]
    runner.run_mpiexec(*options, get_program_path("uneven_cores"), 1000, 0)
    steps = json.loads((tmp_path / "report.json").read_text())["steps"]
    assert steps["count"] == 1000
    assert 30 <= steps["sampled_count"] <= 64


def assert_consistent_times(report):
    rows = [report["mean"], *report["last_attempt"]["slowest_ranks"]]
    assert all(0 <= value <= report["elapsed_s"] for row in rows for key, value in row.items() if key.endswith("_s"))
    assert sum(report["mean"].values()) == pytest.approx(report["elapsed_s"])


@needs_images
def test_times_add_up_across_restores(image_job, tmp_path):
    image_job.start("--report-json", tmp_path / "report.json")
    for restore_count in (1, 2):
        image_job.wait_for_images(2)
        image_job.kill_rank(1)
        image_job.wait_for_restore(restore_count)
    image_job.finish()
    report = json.loads((tmp_path / "report.json").read_text())
    assert_consistent_times(report)
    assert report["restart_count"] == 2
    assert 0 < report["recovery_s"] <= report["elapsed_s"]
    assert report["saves"]["count"] >= 4
    assert 0 < report["saves"]["mean_confirmation_s"] <= report["saves"]["longest_confirmation_s"]


@needs_images
def test_times_add_up_on_a_host_with_another_uptime(image_job, tmp_path):
    other_uptime = ["unshare", "--time", "--fork", "--monotonic", "100000"]
    if not shutil.which("unshare") or subprocess.run([*other_uptime, "true"], check=False).returncode != 0:
        pytest.skip("needs a time namespace")
    options = ["--report-json", tmp_path / "report.json"]
    first_job = image_job.start(*options)
    image_job.wait_for_images()
    image_job.job.kill_processes()
    image_job.start(*options, "--resume", launcher=[*other_uptime, get_tool_path("mpiexec")])
    image_job.wait_for_restore()
    agent_pids = {process.pid for process in image_job.job.list_processes()}
    os.kill(dict(list_ranks(first_job, agent_pids))[1].pid, signal.SIGKILL)
    image_job.wait_for_restore(2)
    image_job.finish()
    assert_consistent_times(json.loads((tmp_path / "report.json").read_text()))
