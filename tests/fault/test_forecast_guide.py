"""The batch script and the submissions of docs/forecast.md work under a real Slurm."""

import re
import shutil

import pytest

from support.daemons import run_slurm
from support.image_job import needs_images
from support.paths import SOURCE_DIRECTORY, get_program_path, get_tool_path
from support.toolchain import run_checked
from support.waiting import wait_until


def read_example(first_word):
    text = (SOURCE_DIRECTORY / "docs" / "forecast.md").read_text()
    return next(block for block in re.findall(r"```sh\n(.*?)```", text, re.DOTALL) if block.startswith(first_word))


@pytest.fixture
def slurm_environment(tmp_path_factory):
    with run_slurm(tmp_path_factory.mktemp("slurm")) as environment:
        yield {**environment, "PATH": f"{get_tool_path('mpiexec').parent}:{environment['PATH']}"}


@needs_images
def test_second_allocation_continues_from_the_archive(runner, slurm_environment, tmp_path):
    scratch_directory = tmp_path / "scratch"
    shutil.copy(SOURCE_DIRECTORY / "examples/slurm/forecast.sbatch", tmp_path)
    submission = read_example("sbatch").replace("/local/forecast", str(scratch_directory))
    submission = submission.replace("./model", f"{get_program_path('unported_model')} {tmp_path} files")
    log_path, record_path = tmp_path / "forecast.log", tmp_path / "rank-0.txt"

    def run_shell(command):
        return run_checked(runner, "bash", "-ec", command, cwd=tmp_path, environment=slurm_environment)

    def wait_for_job(job_id):
        wait_until(lambda: job_id not in run_shell("squeue -h -o %i").split(), f"the end of job {job_id}", timeout_s=90)
        return re.search(r"ExitCode=(\d+)", run_shell(f"scontrol show job {job_id}"))[1]

    try:
        first_id = run_shell(submission).split()[-1]
        wait_until(lambda: record_path.exists() and record_path.read_text(), "the first step", timeout_s=90)
        run_shell(f"scancel --batch --signal=TERM {first_id}")
        assert wait_for_job(first_id) == "75", log_path.read_text()

        shutil.rmtree(scratch_directory)
        (tmp_path / "finish").touch()
        second_id = run_shell(submission).split()[-1]
        assert wait_for_job(second_id) == "0", log_path.read_text()
    finally:
        run_shell("scancel --me")
    log = log_path.read_text()
    assert "resuming from image" in log
    step_count = int(re.findall(r"finished (\d+) steps", log)[-1])
    assert record_path.read_text().split() == [str(step) for step in range(step_count)]
