"""Runs a large forecast on virtual nodes, and the programs that measure one."""

import json
import os
import re
import sys
import time

import pytest

from support.coastal_model import compute_reference_checksum, parse_checksum
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_program_path, get_tool_path, is_sanitized_build

RANKS_PER_NODE = 8
SCALE_BENCHMARK = BUILD_DIRECTORY / "benchmarks" / "bin" / "scale_benchmark"
SUMMARY_SCRIPT = SOURCE_DIRECTORY / "benchmarks" / "scale" / "summarize_timeline.py"
MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
needs_large_host = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 16 or MEMORY_GIB < 48 or is_sanitized_build(),
    reason="4,096 ranks need 16 cores, 48 GiB and a build without sanitizers",
)


def create_placement(node_count):
    return ("-n", RANKS_PER_NODE * node_count, "--virtual-nodes", node_count)


@pytest.mark.parametrize("node_count", [4, pytest.param(512, marks=[needs_large_host, pytest.mark.exclusive])])
def test_forecast_survives_a_crash_and_its_timeline_accounts_for_it(runner, tmp_path, node_count):
    model_options = ("--grid", "256x128x32", "--steps", 30)
    # The low priority protects the tests that run beside this one.
    result = runner.run_command(
        *("nice", "-n", 15, get_tool_path("mpiexec")),
        *(*create_placement(node_count), "--spare-nodes", 2, "--checkpoint-dir", tmp_path / "checkpoints"),
        *(get_program_path("crashing_coastal_model"), *model_options, "--checkpoint-interval", 12, "--timeline"),
        environment={"CRASH": "13 step 18"},
    )
    assert parse_checksum(result) == compute_reference_checksum(runner, *model_options)

    log_path = tmp_path / "stderr.log"
    log_path.write_text(result.stderr)
    summary = runner.run_command(sys.executable, SUMMARY_SCRIPT, log_path).stdout
    rank_count = RANKS_PER_NODE * node_count
    assert re.search(rf"\n  {rank_count - 1} ranks from .*: rank 13 failed: killed by signal 9 on node 1 ", summary)
    assert re.search(r"from step 12, [\d.]+ s after the first error; [56] steps recomputed", summary)
    assert "save of step 24: stall" in summary
    assert re.search(rf"\n  {rank_count} ranks from .*: end\n", summary)


def test_scale_benchmark_reports_every_case(runner):
    cases = [f"start:{time.time()}", "idle:0.2", "blocked:0.2", "exchange:131072", "deadlock"]
    result = runner.run_mpiexec(*create_placement(2), SCALE_BENCHMARK, *cases)
    # The deadlock gives the status. A rank with another result would abort, which adds a line.
    assert result.exit_status == 1 and result.stderr.startswith("mpiexec: deadlock: rank 0 -> rank 1"), result.stderr
    assert all(" in MPI_Recv: receive from " in line for line in result.stderr.splitlines()[1:]), result.stderr
    reports = [json.loads(line) for line in result.stdout.splitlines()]
    assert [(report["case"], report["error_count"]) for report in reports] == [
        (case.partition(":")[0], 0) for case in cases
    ]
    assert reports[0]["init_s"] > 0 and reports[1]["max_agent_sockets"] > RANKS_PER_NODE


@pytest.mark.parametrize("case", ["idle", "exchange:-1", "unknown:1"])
def test_scale_benchmark_rejects_an_invalid_case(runner, case):
    result = runner.run_mpiexec("-n", 1, SCALE_BENCHMARK, case)
    assert result.exit_status == 2 and f"case '{case}' is not" in result.stderr
