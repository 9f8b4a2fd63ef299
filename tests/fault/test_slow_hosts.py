"""mpiexec --slow-hosts. Each host is one CPU, and busy processes take most of the CPU of host 1."""

import json
import os
import re

import pytest

from support.image_job import needs_images
from support.join_mode import create_join_options
from support.moves import list_image_files
from support.paths import get_program_path, get_tool_path
from support.waiting import wait_until

CPUS = sorted(os.sched_getaffinity(0))
BUSY_PROCESS_COUNT = 11


@needs_images
@pytest.mark.skipif(len(CPUS) < 4, reason="needs four CPUs, so that other tests do not slow the fast host too")
def test_a_node_leaves_its_slow_host(runner, join_job, tmp_path):
    fast_cpu, slow_cpu = CPUS[len(CPUS) // 2 - 1], CPUS[len(CPUS) // 2]
    for _ in range(BUSY_PROCESS_COUNT):
        runner.start_command("taskset", "-c", slow_cpu, "sh", "-c", "while :; do :; done", start_new_session=True)
    for host in range(3):
        options = create_join_options(2, host, join_job.rendezvous, join_job.key_file)
        options += ["--spare-nodes", 1, "--checkpoint-dir", join_job.get_disk_path(host)]
        options += ["--report-json", tmp_path / "report.json", get_program_path("uneven_cores"), 100000, 100]
        cpu = slow_cpu if host == 1 else fast_cpu
        join_job.start_command(host, "taskset", "-c", cpu, get_tool_path("mpiexec"), *options)
        wait_until(join_job.is_rendezvous_open, "host 0 to listen")
    wait_until(lambda: "node 1 moves" in join_job.read_stderr(), "the move", timeout_s=120)
    wait_until(lambda: not list_image_files(join_job.jobs[1]), "the old host to free its images")
    (tmp_path / "finish").touch()
    first, _, spare = join_job.wait_for_success()
    assert "rank=1 " in spare.stdout and "the host of node 1 (" in first.stderr
    assert first.stdout.count("rank 0 has moved") == int(re.findall(r"steps=(\d+)", first.stdout)[0])
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["move_count"], report["restart_count"], report["discarded_s"]) == (1, 0, 0)
    assert report["move_s"] > 0
    assert [host["node"] for host in report["slow_hosts"]] == [1]
    assert sum(report["mean"].values()) == pytest.approx(report["elapsed_s"])


def test_invalid_action_is_refused(runner):
    result = runner.run_mpiexec("--slow-hosts", "drain", "true")
    assert (result.exit_status, "--slow-hosts=drain is not move, warn or ignore" in result.stderr) == (2, True)
