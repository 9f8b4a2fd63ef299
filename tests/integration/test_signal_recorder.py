"""slurmstepd reaps only tasks, and drains its node if another child stays in the process group of a task."""

import tempfile
from pathlib import Path

import pytest

from support.daemons import run_slurm
from support.paths import is_sanitized_build
from support.supervised import SUPERVISED

SLOW_RECORDER_SOURCE = """
#include <string.h>
#include <unistd.h>
__attribute__((constructor)) static void delay_recorder(int argument_count, char** arguments) {
  if (argument_count == 3 && strcmp(arguments[1], "--record-signals") == 0) sleep(1);
}
"""


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer must be the first library")
def test_a_task_that_fails_before_its_recorder_runs_leaves_no_zombie(runner, tmp_path):
    (tmp_path / "delay.c").write_text(SLOW_RECORDER_SOURCE)
    assert runner.run_command("cc", "-shared", "-fPIC", "delay.c", "-o", "delay.so", cwd=tmp_path).exit_status == 0
    variables = [f"LD_PRELOAD={tmp_path}/delay.so", "LIBRA_OPTIONS=--checkpoint-dir --resume"]
    with tempfile.TemporaryDirectory() as directory, run_slurm(Path(directory)) as slurm:
        result = runner.run_command("srun", "--mpi=pmi2", "env", *variables, SUPERVISED, "identity", environment=slurm)
    assert result.exit_status == 1 and "--checkpoint-dir needs a value" in result.stderr, result
    assert "slurmstepd" not in result.stderr
