"""The cases of the benchmark suite `files`, at a small size."""

import json

from support.paths import BUILD_DIRECTORY


def test_file_cases_run_with_correct_data(runner, tmp_path):
    cases = [f"file_{name}:{pattern}:3" for name in ("write", "read") for pattern in ("plain", "field", "pieces")]
    program = [BUILD_DIRECTORY / "benchmarks" / "bin" / "mpi_benchmark", *cases, "--seconds", "0.001"]
    result = runner.run_mpiexec("-n", 6, "--virtual-nodes", 2, *program, cwd=tmp_path)
    assert result.exit_status == 0, result.stderr
    lines = [json.loads(line) for line in result.stdout.splitlines()]
    assert [(line["case"], line["error_count"]) for line in lines] == [(case, 0) for case in cases]
    assert not (tmp_path / "mpi_benchmark.dat").exists()
