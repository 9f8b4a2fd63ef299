"""The benchmark of the program's own speed has its reference and checks its results."""

import json

from support.paths import BUILD_DIRECTORY, get_tool_path
from support.toolchain import run_checked


def test_work_is_compared_with_its_time_before_initialization(runner):
    program = [BUILD_DIRECTORY / "benchmarks" / "bin" / "mpi_benchmark", "interference:small", "--seconds", "0.001"]
    metrics = json.loads(run_checked(runner, get_tool_path("mpiexec"), "-n", 1, *program))
    assert metrics["error_count"] == 0
    assert abs(metrics["work_percent"] * metrics["reference_us"] / metrics["work_us"] - 100) < 0.01
