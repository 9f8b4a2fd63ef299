"""Signals, suspension, lost steps and lost nodes under a private Slurm cluster, and what its ranks see."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import pytest

from support.daemons import run_slurm
from support.paths import get_program_path, get_tool_path
from support.processes import read_process_info
from support.supervised import SUPERVISED, TRAPPING_WRAPPER, assert_identities
from support.waiting import wait_until

MPIEXEC = get_tool_path("mpiexec")
MODEL = get_program_path("save_on_signal")
GPU_SETTINGS = {
    "GresTypes": "gpu",
    "SelectType": "select/cons_tres",
    "SelectTypeParameters": "CR_CPU",
    "NodeName": "DEFAULT Gres=gpu:4",
}


@contextlib.contextmanager
def run_cluster(**settings):
    # The paths of Unix sockets are limited to 107 bytes.
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for index in range(4):
            (directory / f"gpu{index}").symlink_to("/dev/null")
        (directory / "gres.conf").write_text(f"Name=gpu File={directory}/gpu[0-3]\n")
        with run_slurm(directory, **GPU_SETTINGS, **settings) as environment:
            yield environment


@pytest.fixture(scope="module")
def slurm():
    """Signals only the process groups of the tasks."""
    with run_cluster() as environment:
        yield environment


def run_client(slurm, *command):
    return subprocess.run(command, env={**os.environ, **slurm}, check=True, capture_output=True, text=True).stdout


def start_in_allocation(runner, slurm, allocation, *command, **options):
    """Returns the job and its id."""
    prefix = ["salloc", "-Q", *allocation.split(), "sh", "-c", 'echo job=$SLURM_JOB_ID. >&2; "$@"', "sh"]
    job = runner.start_command(*prefix, *command, environment=slurm, **options)
    return job, wait_until(lambda: re.search(r"job=(\d+)\.", job.read_stderr()), "the allocation")[1]


def list_processes(job, name):
    return [process for process in job.list_processes() if process.name == name]


@pytest.mark.parametrize(("name", "exit_status"), [("TERM", 143), ("INT", 130), ("USR1", 0)])
def test_signal_to_the_step_reaches_the_ranks(runner, slurm, tmp_path, name, exit_status):
    job, job_id = start_in_allocation(runner, slurm, "-N 2", MPIEXEC, "--checkpoint-dir", tmp_path / "saves", MODEL)
    job.wait_for_output("ready")
    run_client(slurm, "scancel", f"--signal={name}", f"{job_id}.0")
    result = job.wait()
    assert (result.exit_status, result.stdout.count("saved ")) == (exit_status, 1), result


def test_signalled_step_outlives_its_launcher(runner, slurm, tmp_path):
    script = "trap 'echo signalled' TERM; echo ready; until [ -e stop ]; do sleep 0.05; done; touch saved"
    job, job_id = start_in_allocation(
        runner, slurm, "-N 1", "sh", "-c", '"$@"; sleep 1000', "sh", MPIEXEC, "sh", "-c", script, cwd=tmp_path
    )
    job.wait_for_output("ready")
    run_client(slurm, "scancel", "--signal=TERM", f"{job_id}.0")
    job.wait_for_output("signalled")
    os.kill(list_processes(job, "mpiexec")[0].pid, signal.SIGKILL)
    wait_until((tmp_path / "libra-node-0.log").exists, "the relay to give up its launcher")
    (tmp_path / "stop").touch()
    wait_until((tmp_path / "saved").exists, "the save")
    run_client(slurm, "scancel", job_id)


def test_signal_to_every_process_of_the_step_arrives_once(runner):
    script = "trap 'echo signalled' TERM; echo ready; while :; do sleep 0.02; done"
    with run_cluster(ProctrackType="proctrack/linuxproc") as slurm:
        job, job_id = start_in_allocation(runner, slurm, "-N 1", MPIEXEC, "--grace-period", 3, "sh", "-c", script)
        job.wait_for_output("ready")
        run_client(slurm, "scancel", "--signal=TERM", f"{job_id}.0")
        result = job.wait()
    assert (result.exit_status, result.stdout.count("signalled")) == (143, 1), result


def test_job_does_not_depend_on_srun(runner, slurm, tmp_path):
    """srun kills its step when one of its connections is reset."""
    job, _ = start_in_allocation(runner, slurm, "-N 3", MPIEXEC, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 3)
    wait_until(lambda: not list_processes(job, "srun"), "srun to exit", timeout_s=10)
    (tmp_path / "stop").touch()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("done")) == (0, 3), result


def test_killed_step_ends_mpiexec_with_the_resume_command(runner, slurm, tmp_path):
    options = ["--checkpoint-dir", tmp_path / "saves", "--restart-timeout", 1000]
    job, job_id = start_in_allocation(runner, slurm, "-N 2", MPIEXEC, *options, SUPERVISED, "run", 0, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    run_client(slurm, "scancel", "--signal=KILL", f"{job_id}.0")
    result = job.wait()
    assert (result.exit_status, result.stderr.count("--resume-or-start")) == (1, 1), result


def test_later_mpiexec_keeps_its_rank_count_without_a_lost_node(runner):
    script = 'scontrol update NodeName=node2 State=DOWN Reason=test && "$@"'
    with run_cluster() as slurm:
        command = ["sh", "-c", script, "sh", MPIEXEC, SUPERVISED, "identity"]
        result = start_in_allocation(runner, slurm, "-N 3 --ntasks-per-node 2 --no-kill", *command)[0].wait()
    assert_identities(result, [3, 3])
    assert "the allocation has lost node2" in result.stderr


def test_later_mpiexec_resumes_only_if_a_lost_node_has_no_later_checkpoint(runner, checkpoint_client, tmp_path):
    """Without node-1, a directory is the private disk of the remaining host."""
    clients = {
        name: replace(checkpoint_client, directory=tmp_path / name, rank_count=2, node_count=2, byte_count=1000)
        for name in ("private", "survivor", "shared")
    }
    lines = ["scontrol update NodeName=node2 State=DOWN Reason=test"]
    for name, client in clients.items():
        client.collect_results("save=1")
        if name != "shared":
            client.erase_disks(1)
        options = ["-n", 2, "--checkpoint-dir", client.directory, "--resume"]
        command = [MPIEXEC, *options, *client.create_program_arguments("restore")]
        lines.append(f"{shlex.join(map(str, command))} >{client.directory}.log 2>&1")
    replace(clients["survivor"], node_count=1).collect_results("restore save=2", "--resume")
    with run_cluster() as slurm:
        start_in_allocation(runner, slurm, "-N 2 -w node1,node2 --no-kill", "sh", "-c", "\n".join(lines))[0].wait()
    assert "the hosts that the allocation has lost may hold a later" in (tmp_path / "private.log").read_text()
    assert "restore 2 intact" in (tmp_path / "survivor.log").read_text()
    assert "restore 1 intact" in (tmp_path / "shared.log").read_text()


@pytest.mark.parametrize(
    "allocation",
    ["-N 2 -n 5 --gpus-per-task=1", "-N 2 --ntasks-per-node=2 --gpus=8", "-N 2 --gpus-per-node=2 --ntasks-per-gpu=2"],
)
def test_ranks_get_what_srun_gives_its_tasks(runner, slurm, allocation):
    def list_tasks(launcher):
        script = "echo $SLURM_PROCID $SLURM_LOCALID $SLURM_NTASKS $CUDA_VISIBLE_DEVICES"
        result = start_in_allocation(runner, slurm, allocation, launcher, "sh", "-c", script)[0].wait()
        assert result.exit_status == 0, result
        return sorted(result.stdout.splitlines())

    assert list_tasks(MPIEXEC) == list_tasks("srun")


def test_slurm_exact_does_not_prevent_the_start(runner, slurm):
    job, _ = start_in_allocation(runner, slurm, "-N 2", "env", "SLURM_EXACT=1", MPIEXEC, SUPERVISED, "identity")
    assert_identities(job.wait(), [1, 1])


def test_suspension_under_srun_is_no_failure(runner, slurm, tmp_path):
    command = ["env", "LIBRA_OPTIONS=--failure-timeout 4", "srun", "--mpi=pmi2", SUPERVISED, "run", 0]
    job, job_id = start_in_allocation(runner, slurm, "-N 2", *command, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    pids = [process.pid for process in list_processes(job, "supervised")]
    run_client(slurm, "scontrol", "suspend", job_id)
    wait_until(lambda: all(read_process_info(pid).state == "T" for pid in pids), "the ranks to stop")
    time.sleep(6)  # The suspension exceeds --failure-timeout.
    run_client(slurm, "scontrol", "resume", job_id)
    (tmp_path / "stop").touch()
    result = job.wait()
    assert (result.exit_status, result.stdout.count("done")) == (0, 2), result


def test_paused_rank_under_srun_is_a_failure(runner, slurm, tmp_path):
    command = ["env", "LIBRA_OPTIONS=--failure-timeout 4", "srun", "--mpi=pmi2", SUPERVISED, "run", 0]
    job, _ = start_in_allocation(runner, slurm, "-N 2", *command, tmp_path / "stop")
    job.wait_for_output("ready", 2)
    os.kill(list_processes(job, "supervised")[0].pid, signal.SIGSTOP)
    result = job.wait()
    assert result.exit_status != 0 and "no heartbeat" in result.stderr


def test_job_that_saves_when_slurm_cancels_it_stays_resumable(runner, slurm, tmp_path):
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {tmp_path}/saves --resume-or-start"}
    output_path = tmp_path / "output"
    run_client(environment, "sbatch", "-N2", "-Jcancelled", f"-o{output_path}", f"--wrap=srun --mpi=pmi2 {MODEL}")
    wait_until(lambda: output_path.exists() and "ready" in output_path.read_text(), "the ranks")
    run_client(slurm, "scancel", "--name=cancelled")
    wait_until(lambda: not run_client(slurm, "squeue", "--noheader", "--name=cancelled"), "the end of the job")
    result = runner.run_command("srun", "--mpi=pmi2", "-N", 2, MODEL, environment=environment)
    assert (result.exit_status, result.stdout.count("restored ")) == (0, 1), result


@pytest.mark.parametrize("tracker", ["pgid", "linuxproc"])
@pytest.mark.parametrize("signal_name", ["TERM", "USR1"])
def test_only_a_termination_signal_to_a_step_is_an_interrupt(runner, tmp_path, tracker, signal_name):
    with run_cluster(ProctrackType=f"proctrack/{tracker}") as slurm:
        environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {tmp_path}/saves --resume-or-start"}
        command = ["srun", "--mpi=pmi2", "-N", 2, "--job-name=model", MODEL]
        job = runner.start_command(*command, environment=environment)
        job.wait_for_output("ready")
        run_client(slurm, "scancel", f"--signal={signal_name}", "--name=model")
        result = job.wait()
        assert "saved" in result.stdout and (result.exit_status != 0) == (signal_name == "TERM"), result
        result = runner.run_command(*command, environment=environment)
        assert ("restored" in result.stdout) == (signal_name == "TERM"), result


def test_a_wrapper_under_srun_has_no_child_besides_the_program(runner, slurm, tmp_path):
    """The exit of another child would end its wait() with status 0."""
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {tmp_path}/saves"}
    command = ["srun", "--mpi=pmi2", "-N", 2, "--job-name=wrapped", *TRAPPING_WRAPPER, MODEL]
    job = runner.start_command(*command, environment=environment)
    job.wait_for_output("ready")
    wrapper_pids = {process.parent_pid for process in list_processes(job, MODEL.name)}
    assert [process.name for process in job.list_processes() if process.parent_pid in wrapper_pids] == 2 * [MODEL.name]
    run_client(slurm, "scancel", "--signal=TERM", "--name=wrapped")
    result = job.wait()
    assert "saved" in result.stdout and result.exit_status != 0, result


def test_a_job_under_srun_that_returns_a_nonzero_status_has_not_finished(runner, slurm, checkpoint_client):
    environment = {**slurm, "LIBRA_OPTIONS": f"--checkpoint-dir {checkpoint_client.directory} --resume-or-start"}
    program = checkpoint_client.create_program_arguments("restore save=1 finalize exit=3@3 exit=0")
    command = ["srun", "--mpi=pmi2", "-N", 2, "--ntasks-per-node", 2, *program]
    assert runner.run_command(*command, environment=environment).exit_status == 3
    result = runner.run_command(*command, environment=environment)
    assert result.stdout.count("restore 1 intact") == 4, result


def test_srun_returns_the_code_of_an_abort(runner, slurm):
    command = ["srun", "--mpi=pmi2", "-N", 2, "--ntasks-per-node", 2, SUPERVISED, "abort", 3]
    assert runner.run_command(*command, environment=slurm).exit_status == 42


def test_tasks_outlive_the_last_copy_after_an_abort(runner, slurm, checkpoint_client, archive, monkeypatch, tmp_path):
    """Slurm may end an agent with the last task of its node."""
    archive.enable_faults(monkeypatch)
    options = f"--checkpoint-dir {checkpoint_client.directory} --archive-dir {archive.directory}"
    program = checkpoint_client.create_program_arguments("save=1 gate=1 save=2 barrier abort@0 sleep")
    command = ["srun", "--mpi=pmi2", "-N", 2, "-n", 2, *program]
    job = runner.start_command(*command, environment={**slurm, "LIBRA_OPTIONS": options}, cwd=tmp_path)
    job.wait_for_output("save 1 ok", 2)
    with archive.inject_fault("hung"):
        checkpoint_client.open_gate(1)
        wait_until(lambda: any(process.state == "T" for process in job.list_processes()), "rank 1 to stop")
    assert job.wait().exit_status == 3
    assert archive.is_sealed() and "step 2" in archive.list_checkpoints()
