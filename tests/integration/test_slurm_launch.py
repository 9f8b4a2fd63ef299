"""mpiexec inside an allocation, and srun as the launcher, against a private Slurm cluster."""

import tempfile
from pathlib import Path

import pytest

from support.daemons import run_slurm
from support.paths import get_tool_path
from support.supervised import SUPERVISED, assert_identities, assert_survivor_errors


@pytest.fixture(scope="module")
def slurm():
    # The paths of Unix sockets are limited to 107 bytes.
    with tempfile.TemporaryDirectory() as directory, run_slurm(Path(directory)) as environment:
        yield environment


def run_in_allocation(runner, slurm, allocation, *arguments):
    return runner.run_command(
        "salloc", "-Q", *allocation.split(), get_tool_path("mpiexec"), *arguments, environment=slurm
    )


def test_mpiexec_uses_the_tasks_of_the_allocation(runner, slurm):
    assert_identities(run_in_allocation(runner, slurm, "-N 3 --ntasks-per-node 2", SUPERVISED, "identity"), [2, 2, 2])


def test_mpiexec_restarts_inside_an_allocation(runner, slurm):
    options = ["-ppn", 3, "--spare-nodes", 1, "--max-restarts", 1]
    result = run_in_allocation(runner, slurm, "-N 3", *options, SUPERVISED, "crash_once", 4)
    assert (result.exit_status, result.stdout.count("done")) == (0, 6), result.stderr


def test_srun_starts_one_job(runner, slurm):
    result = runner.run_command("srun", "--mpi=pmi2", "-N", 3, "-n", 8, SUPERVISED, "identity", environment=slurm)
    local_counts = [int(line.rpartition("=")[2]) for line in sorted(result.stdout.splitlines())]
    assert_identities(result, [local_counts[0], local_counts[local_counts[0]], local_counts[-1]])


@pytest.mark.parametrize("scenario", ["crash", "exit"])
def test_srun_survivors_name_the_failed_rank(runner, slurm, scenario):
    command = ["srun", "--mpi=pmi2", "-N", 2, "--ntasks-per-node", 2, SUPERVISED, scenario, 2]
    result = runner.run_command(*command, environment=slurm)
    assert_survivor_errors(result.stdout, [0, 1, 3], "rank 2 failed: ended without MPI_Finalize on node 1")
    assert result.exit_status != 0
    assert result.stderr.count("mpiexec: rank 2 failed") == 1


def test_srun_prints_one_report(runner, slurm):
    command = ["srun", "--mpi=pmi2", "-N", 2, "--ntasks-per-node", 2, SUPERVISED, "identity"]
    result = runner.run_command(*command, environment={**slurm, "LIBRA_OPTIONS": "--report"})
    assert_identities(result, [2, 2])
    assert result.stderr.count("report: 4 ranks on 2 nodes") == result.stderr.count("  rank 3 ") == 1


@pytest.mark.parametrize("rank_count", [1, 2])
def test_srun_takes_options_from_the_environment(runner, slurm, tmp_path, rank_count):
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {tmp_path} --resume"}
    result = runner.run_command("srun", "--mpi=pmi2", "-n", rank_count, SUPERVISED, "identity", environment=environment)
    assert result.exit_status != 0
    assert f"{tmp_path}" in result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [("--mpi=none", "use Libra's mpiexec or srun --mpi=pmi2"), ("--mpi=pmi2 -m cyclic", "--distribution=block")],
)
def test_unsupported_srun_options_are_refused(runner, slurm, options, expected):
    result = runner.run_command("srun", *options.split(), "-N", 2, "-n", 4, SUPERVISED, "identity", environment=slurm)
    assert result.exit_status != 0
    assert result.stdout == ""
    assert expected in result.stderr


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--checkpoint-dir --resume", "LIBRA_OPTIONS: --checkpoint-dir needs a value"),
        ("--report-json /dev/full", "cannot write --report-json=/dev/full"),
    ],
)
def test_srun_fails_with_its_options(runner, slurm, tmp_path, options, expected):
    command = ["srun", "--mpi=pmi2", "-N", 2, "-n", 2, SUPERVISED, "identity"]
    result = runner.run_command(*command, environment={**slurm, "LIBRA_OPTIONS": options}, cwd=tmp_path)
    assert result.exit_status == 1
    assert expected in result.stderr


def test_lost_output_fails_a_job_inside_an_allocation(runner, slurm):
    command = ["salloc", "-Q", "-N", 2, get_tool_path("mpiexec"), SUPERVISED, "identity"]
    with open("/dev/full", "wb") as device:
        result = runner.run_command(*command, environment=slurm, stdout=device)
    assert result.exit_status == 1
    assert "cannot write to stdout" in result.stderr


def test_srun_resumes_only_an_unfinished_job_of_the_same_command(runner, slurm, checkpoint_client, tmp_path):
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {checkpoint_client.directory} --resume-or-start"}

    def start_script(script):
        command = ["srun", "--mpi=pmi2", "-N", 2, "-n", 2, *checkpoint_client.create_program_arguments(script)]
        return runner.start_command(*command, environment=environment, cwd=tmp_path)

    script = "restore save=7 gate=1"
    job = start_script(script)
    job.wait_for_output("save 7 ok", 2)
    job.process.terminate()
    job.wait()
    assert "another command" in start_script("restore").wait().stderr
    checkpoint_client.open_gate(1)
    result = start_script(script).wait()
    assert (result.exit_status, result.stdout.count("restore 7 intact")) == (0, 2), result
    assert result.stderr.count("resuming from step 7, saved at ") == 1
    result = start_script(script).wait()
    assert result.exit_status != 0 and "a job that has finished" in result.stderr
