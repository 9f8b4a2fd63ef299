"""The reference application ends with the fault-free checksum after a crash (P6)."""

import os
import re
import signal

import pytest

from support.coastal_model import MODEL_PATH, compute_reference_checksum, parse_checksum
from support.image_job import needs_images
from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_program_path
from support.waiting import wait_until

PLACEMENT = ("-n", 12, "--virtual-nodes", 3)
RUN = ("--grid", "67x37x11", "--fields", 2, "--steps", 60)


def run_with_checkpoints(runner, directory, *command, **options):
    return runner.run_mpiexec(*PLACEMENT, "--checkpoint-dir", directory, *command, **options)


@pytest.mark.parametrize(
    ("crash", "expected_steps"),
    [
        pytest.param("5 step 10", [], id="before_the_first_save"),
        pytest.param("0 step 35", [20], id="between_saves"),
        pytest.param("7 before_save 40", [20], id="after_other_ranks_started_a_save"),
        pytest.param("11 after_save 40", [20, 40], id="before_a_save_is_confirmed"),
    ],
)
def test_crash_at_a_chosen_point_keeps_the_checksum(runner, tmp_path, crash, expected_steps):
    command = (get_program_path("crashing_coastal_model"), *RUN, "--checkpoint-interval", 20)
    result = run_with_checkpoints(runner, tmp_path, *command, environment={"CRASH": crash})
    assert parse_checksum(result) == compute_reference_checksum(runner, *RUN)
    assert f"rank {crash.split()[0]} failed: killed by signal 9" in result.stderr
    restored = re.search(r"restored the checkpoint of step (\d+)", result.stderr)
    assert int(restored[1]) in expected_steps if restored else not expected_steps


def test_kill_during_continuous_saves_keeps_the_checksum(runner, tmp_path):
    # The first job has no end, so that it cannot finish before the signal. A second one resumes it for 20 steps.
    command = (MODEL_PATH, *RUN[:4], "--checkpoint-interval", 1)
    job = runner.start_mpiexec(*PLACEMENT, "--checkpoint-dir", tmp_path, *command, "--steps", 10**9)
    job.wait_for_output("confirmed the checkpoint")
    os.kill(job.find_rank(6).pid, signal.SIGKILL)
    wait_until(lambda: "confirmed" in job.read_stderr().partition("restored")[2], "a save after the restart")
    job.process.terminate()
    step_count = int(re.findall(r"confirmed the checkpoint of step (\d+)\n", job.wait().stderr)[-1]) + 20

    result = run_with_checkpoints(runner, tmp_path, "--resume", *command, "--steps", step_count)
    assert parse_checksum(result) == compute_reference_checksum(runner, *RUN[:4], "--steps", step_count)
    assert "restored the checkpoint" in result.stderr


def test_resume_extends_a_run_and_refuses_other_options(runner, tmp_path):
    def run_model(*mpiexec_options, steps, dims):
        model_options = (*RUN[:4], "--steps", steps, "--dims", dims, "--checkpoint-interval", 20)
        return run_with_checkpoints(runner, tmp_path, *mpiexec_options, MODEL_PATH, *model_options)

    parse_checksum(run_model(steps=25, dims="3x2x2"))
    result = run_model("--resume", steps=60, dims="2x3x2")
    assert result.exit_status != 0 and "tracers_grid_67x37x11_dims" in result.stderr
    result = run_model("--resume", steps=10, dims="3x2x2")
    assert result.exit_status == 2 and "--steps 10 is before the checkpoint of step 20" in result.stderr
    result = run_model("--resume", steps=60, dims="3x2x2")
    assert parse_checksum(result) == compute_reference_checksum(runner, *RUN)
    assert "restored the checkpoint of step 20" in result.stderr


@needs_images
def test_demo_verifies_its_checksum(runner):
    result = runner.run_command(SOURCE_DIRECTORY / "tools" / "demo.sh", BUILD_DIRECTORY, timeout_s=600)
    assert result.exit_status == 0 and "Verified" in result.stdout, result.stdout + result.stderr
