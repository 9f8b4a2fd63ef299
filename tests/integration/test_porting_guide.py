"""The programs of docs/porting.md compile, and give the same result after a resumption."""

import re

import pytest

from support.paths import SOURCE_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

EXAMPLES = re.findall(r"```(?:c|fortran)\n(.*?)```", (SOURCE_DIRECTORY / "docs" / "porting.md").read_text(), re.DOTALL)


def compute_advection_total(rank_count):
    field = list(range(1, 100 * rank_count + 1))
    for _ in range(50):
        field = [(field[index] + field[index - 1]) / 2 for index in range(len(field))]
    return f"{sum(value for index, value in enumerate(field) if index % 100 < 50):.6f}"


@pytest.mark.parametrize(
    ("example_index", "wrapper", "source", "expected_total"),
    [
        (0, "mpicc", "model.c", compute_advection_total(4)),
        pytest.param(1, "mpifort", "model.f90", compute_advection_total(4), marks=requires_fortran),
        pytest.param(2, "mpifort", "model.f90", sum(range(51)), marks=requires_fortran),
    ],
)
def test_example_resumes_with_the_same_result(runner, tmp_path, example_index, wrapper, source, expected_total):
    (tmp_path / source).write_text(EXAMPLES[example_index])
    run_checked(runner, get_tool_path(wrapper), "-O2", "-Wall", "-Werror", source, "-o", "model", cwd=tmp_path)
    command = (get_tool_path("mpiexec"), "-n", 4, "--virtual-nodes", 2, "--checkpoint-dir", tmp_path / "checkpoints")
    assert run_checked(runner, *command, tmp_path / "model") == f"total {expected_total}\n"
    output = run_checked(runner, *command, "--resume", tmp_path / "model")
    assert output == f"resumed at step 40\ntotal {expected_total}\n"
