"""The files of a model in C, Fortran and NetCDF equal an undisturbed run's after kills at random moments."""

import os
import random
import re
import signal

import pytest

from support.buffered_files import query_package_options
from support.job import AGENT_PROCESS_NAME, JobRunner
from support.paths import SOURCE_DIRECTORY, get_tool_path, is_sanitized_build
from support.processes import send_signal_if_alive
from support.scripted_saves import read_tree
from support.toolchain import requires_fortran, run_checked
from support.waiting import wait_until

pytestmark = requires_fortran

SOURCES = SOURCE_DIRECTORY / "tests/fixtures/output_model"
STEP_COUNT = 80
KILL_COUNT = 5
SEED_COUNT = int(os.environ.get("LIBRA_OUTPUT_SEED_COUNT", 2))


class Model:
    def __init__(self, runner, directory, mode):
        self.runner, self.path, self.mode = runner, directory / mode, mode
        options = query_package_options(runner, "netcdf")
        definitions = ["-DSAVES"] if mode == "application" else []
        run_checked(runner, get_tool_path("mpicc"), *definitions, "-c", SOURCES / "model.c", *options, cwd=directory)
        sources = [SOURCES / "units.f90", "model.o"]
        run_checked(runner, get_tool_path("mpifort"), *sources, *options, "-o", self.path, cwd=directory)
        (directory / "finish").touch()
        (directory / "reference").mkdir()
        result = self.start_job(runner, directory / "reference").wait()
        assert result.exit_status == 0, result
        self.expected_files = self.read_files(directory / "reference")

    def start_job(self, runner, directory, *options):
        layout = ["-n", 3, "--virtual-nodes", 3, "--checkpoint-dir", "saves", "--max-restarts", 20]
        if self.mode == "image":
            layout += ["--checkpoint-interval", 0.03]
        return runner.start_mpiexec(
            *layout, "--checkpoint-mode", self.mode, *options, self.path, STEP_COUNT, cwd=directory
        )

    def read_files(self, directory):
        """HDF5 lays out a file differently if it was flushed or reopened, so such files count by their values."""
        return {
            name: run_checked(self.runner, self.path, "dump", directory / name)
            if name in ("compressed.nc", "reopened.nc")
            else (directory / name).read_bytes()
            for name in read_tree(directory)
        }


@pytest.fixture(scope="module", params=["application", "image"])
def model(request, tmp_path_factory):
    if request.param == "image" and is_sanitized_build():
        pytest.skip("a sanitizer build takes no images")
    runner = JobRunner(tmp_path_factory.mktemp("output"))
    yield Model(runner, tmp_path_factory.mktemp("model"), request.param)
    runner.kill_jobs()


def wait_for_step(job, step):
    """Waits until the attempt that runs now has reached `step`."""

    def has_reached_step():
        output = job.read_stderr()
        assert job.process.poll() is None, output
        attempt_output = output.rpartition("restarting the job")[2]
        return "waiting" in attempt_output or any(
            int(text) >= step for text in re.findall(r"^step (\d+)", attempt_output, re.M)
        )

    wait_until(has_reached_step, f"step {step}")


def find_rank(job, all_jobs, rank):
    """A process from an image has the environment of the job that saved it, and so that job's marker."""

    def find_process():
        agent_pids = {process.pid for process in job.list_processes() if process.name == AGENT_PROCESS_NAME}
        for process in (process for other_job in all_jobs for process in other_job.list_processes()):
            if process.parent_pid in agent_pids and process.environment.get("LIBRA_RANK") == str(rank):
                return process
        return None

    return wait_until(find_process, f"rank {rank} to start")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_files_equal_those_of_an_undisturbed_run(model, runner, tmp_path, seed):
    """A kill hits a rank, an agent with its ranks, or the whole job."""
    generator = random.Random(seed)
    directory = tmp_path / "work"
    directory.mkdir()
    options = ["--spare-nodes", KILL_COUNT, "--resume-or-start"]
    job = model.start_job(runner, directory, *options)
    for step in sorted(generator.sample(range(1, STEP_COUNT), KILL_COUNT)):
        wait_for_step(job, step)
        restart_count = job.read_stderr().count("restarting the job")
        victim, rank = generator.choice(["rank", "agent", "job"]), find_rank(job, runner.jobs, generator.randrange(3))
        if victim == "job":
            job.kill_processes()
            job.wait()
            job = model.start_job(runner, directory, *options)
        else:
            send_signal_if_alive(rank.pid if victim == "rank" else rank.parent_pid, signal.SIGKILL)
            job.wait_for_output("restarting the job", restart_count + 1)
    (tmp_path / "finish").touch()
    result = job.wait()
    assert result.exit_status == 0, result.stderr
    files = model.read_files(directory)
    assert [name for name in {*files, *model.expected_files} if files.get(name) != model.expected_files.get(name)] == []
