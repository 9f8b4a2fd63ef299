"""Runs tests/programs/partly_constant_model.cpp."""

import pytest

from support.image_job import ImageJob, needs_images
from support.paths import get_program_path, get_tool_path

MEBIBYTE = 1 << 20
RANK_COUNT = 4

each_mode = pytest.mark.parametrize(
    "features", [pytest.param((), marks=needs_images), ("saves",)], ids=["image", "own"]
)


def start_model(
    forecast: ImageJob, *options, features=(), mebibytes=4, constant_percent=50, nodes=4, interval_s=0.05, prefix=()
):
    forecast.job = forecast.runner.start_command(
        *(*prefix, get_tool_path("mpiexec"), "-n", RANK_COUNT, "--virtual-nodes", nodes),
        *("--checkpoint-dir", forecast.checkpoint_directory, "--checkpoint-interval", interval_s, *options),
        *(get_program_path("partly_constant_model"), forecast.directory, mebibytes, constant_percent, *features),
        cwd=forecast.directory,
    )
    return forecast.job


def save_next_step(forecast: ImageJob) -> None:
    forecast.job.wait_for_output("\nstep ", forecast.job.read_stdout().count("\nstep ") + 2)
    result = forecast.run_tool("save")
    assert result.exit_status == 0, result.stderr
