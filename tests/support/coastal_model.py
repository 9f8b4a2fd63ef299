"""Runs the reference application and reads its result."""

import re

from support.job import JobResult, JobRunner
from support.paths import get_tool_path

MODEL_PATH = get_tool_path("coastal_model")
SUMMARY_PATTERN = r"steps=\d+ checksum=([0-9a-f]{16}) mean_step_us=[\d.]+ communication_us=[\d.]+\n"


def parse_checksum(result: JobResult) -> str:
    """Fails the test unless the job succeeded and its stdout is one summary line."""
    assert result.exit_status == 0, result.stderr
    match = re.fullmatch(SUMMARY_PATTERN, result.stdout)
    assert match, result.stdout
    return match[1]


def compute_reference_checksum(runner: JobRunner, *model_options: object) -> str:
    """Returns the checksum of a run on one rank without faults."""
    return parse_checksum(runner.run_mpiexec("-n", 1, MODEL_PATH, *model_options))
