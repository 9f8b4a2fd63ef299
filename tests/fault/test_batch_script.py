"""One submission of examples/slurm/forecast.sbatch carries a model through time limits and lost nodes."""

import re
import shutil
import time

import pytest

from support.daemons import kill_slurm_node, run_slurm
from support.image_job import needs_images
from support.paths import SOURCE_DIRECTORY, get_program_path, get_tool_path
from support.toolchain import run_checked
from support.waiting import wait_until

# More than the allocations can compute before the test removes the model's delay.
STEP_COUNT = 6000
MODEL = [get_program_path("paced_model"), STEP_COUNT]


def read_histories(directory):
    return {path.name: path.read_text() for path in directory.glob("history-*.txt")}


class Forecast:
    def __init__(self, runner, slurm, directory):
        self.runner, self.slurm, self.directory = runner, slurm, directory
        self.scratch_directory = directory / "scratch"
        options = ["--checkpoint-dir", self.scratch_directory, "--archive-dir", "archive", "--checkpoint-interval", 3]
        options += ["--rollback-exclude", "steps.log"]
        self.job_id = self.run_client(
            *("sbatch", "--parsable", "--nodes=3", "--ntasks-per-node=2", "--time=1", "--output=log"),
            *(SOURCE_DIRECTORY / "examples/slurm/forecast.sbatch", "--spare-nodes", 1, *options, *MODEL),
        )

    def run_client(self, *command):
        return run_checked(self.runner, *command, cwd=self.directory, environment=self.slurm).strip()

    def read_log(self):
        path = self.directory / "log"
        return path.read_text() if path.exists() else ""

    def query_job(self, field):
        return self.run_client("squeue", "--noheader", "--states=all", f"--jobs={self.job_id}", f"--format={field}")

    def list_steps(self):
        """Includes those that were computed twice."""
        return [int(step) for step in re.findall(r"step (\d+)\n", (self.directory / "steps.log").read_text())]

    def wait_for_archive_copy(self):
        def list_commits():
            return set(self.directory.glob("archive/archive/job-*/checkpoint-*/commit"))

        commits = list_commits()
        wait_until(lambda: list_commits() - commits, "a copy to the archive")

    def kill_node(self, index):
        name = self.run_client("scontrol", "show", "hostnames", self.query_job("%N")).split()[index]
        kill_slurm_node(self.slurm, name)
        self.run_client("scontrol", "update", f"NodeName={name}", "State=DOWN", "Reason=test")

    def wait_for_state(self, expected_state):
        deadline = time.monotonic() + 120
        while (state := self.query_job("%T")) in ("RUNNING", "COMPLETING") and time.monotonic() < deadline:
            time.sleep(0.5)
        assert state == expected_state, re.sub(r"step \d+\n", "", self.read_log())

    def start_next_allocation(self):
        """Wipes the scratch disks, and skips the two minutes for which Slurm holds a requeued job."""
        shutil.rmtree(self.scratch_directory)
        steps = self.list_steps()
        self.run_client("scontrol", "update", f"JobId={self.job_id}", "StartTime=now+2")
        new_steps = wait_until(lambda: self.list_steps()[len(steps) :], "the next allocation's first step")
        assert new_steps[0] == steps[-1] + 1, "a step was computed twice at a time limit"


@pytest.fixture
def slurm_environment(tmp_path_factory):
    settings = {"SchedulerParameters": "sched_interval=1"}
    with run_slurm(tmp_path_factory.mktemp("slurm"), node_count=5, **settings) as environment:
        yield {**environment, "PATH": f"{get_tool_path('mpiexec').parent}:{environment['PATH']}"}


@pytest.mark.slow
@needs_images
def test_one_submission_survives_time_limits_a_lost_node_and_a_lost_batch_host(runner, slurm_environment, tmp_path):
    reference_directory = tmp_path / "reference"
    reference_directory.mkdir()
    (reference_directory / "no-delay").touch()
    reference = runner.run_mpiexec("-n", 4, *MODEL, cwd=reference_directory)

    forecast = Forecast(runner, slurm_environment, tmp_path)
    forecast.wait_for_archive_copy()
    forecast.kill_node(1)
    forecast.wait_for_state("PENDING")
    log = forecast.read_log()
    assert (log.count("restarting the job"), log.count("before the time limit")) == (1, 1), log
    forecast.start_next_allocation()

    forecast.wait_for_archive_copy()
    forecast.kill_node(0)
    forecast.wait_for_state("PENDING")
    log = "".join(path.read_text() for path in forecast.scratch_directory.glob("node-*/output.log"))
    assert "stopped at image" in log
    forecast.start_next_allocation()

    (tmp_path / "no-delay").touch()
    forecast.wait_for_state("COMPLETED")

    assert forecast.read_log().splitlines()[-1] == reference.stdout.splitlines()[-1]
    assert reference.stdout.splitlines()[-1].startswith("checksum ")
    assert read_histories(tmp_path) == read_histories(reference_directory)
    assert len(read_histories(tmp_path)) == 4
