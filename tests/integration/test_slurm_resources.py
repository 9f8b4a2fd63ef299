"""The resources of a job on several hosts: the shares of its Slurm steps, dead nodes and file descriptors."""

import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.daemons import kill_slurm_node, run_slurm
from support.namespaces import find_namespace_error
from support.paths import get_tool_path
from support.remote_shell import create_remote_shell, format_hosts
from support.supervised import SUPERVISED, assert_identities


@pytest.fixture(scope="module")
def slurm():
    settings = {"SelectType": "select/cons_tres", "SelectTypeParameters": "CR_CPU_Memory"}
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slurm(Path(directory), **settings, NodeName="DEFAULT RealMemory=4000") as environment,
    ):
        yield environment


def test_step_has_the_cpus_and_memory_of_all_tasks_under_cpus_per_task(runner, slurm, tmp_path):
    (tmp_path / "rank.sh").write_text(
        """echo rank $SLURM_CPUS_PER_TASK $SLURM_CPUS_ON_NODE $SLURM_OOM_KILL_STEP
        [ $SLURM_PROCID != 0 ] || scontrol show step $SLURM_JOB_ID.$SLURM_STEP_ID"""
    )
    allocation = ["-N2", "--ntasks-per-node=2", "--cpus-per-task=2", "--mem-per-cpu=500", "--output=log"]
    command = ["sbatch", "--wait", *allocation, f"--wrap={get_tool_path('mpiexec')} sh rank.sh"]
    result = runner.run_command(*command, environment=slurm, cwd=tmp_path)
    log = (tmp_path / "log").read_text()
    assert (result.exit_status, log.count("rank 2 4 0\n")) == (0, 4), log
    assert "TRES=cpu=8,mem=4000M," in log


def test_start_leaves_out_a_dead_node_that_slurm_has_not_noticed(runner):
    with tempfile.TemporaryDirectory() as directory, run_slurm(Path(directory), MessageTimeout="2") as slurm:
        script = 'echo allocated >&2; read line; exec "$@"'
        command = ["sh", "-c", script, "sh", get_tool_path("mpiexec"), SUPERVISED, "identity"]
        allocation = ["-Q", "-N3", "--ntasks-per-node=2", "--no-kill"]
        job = runner.start_command("salloc", *allocation, *command, environment=slurm, stdin=subprocess.PIPE)
        job.wait_for_output("allocated")
        kill_slurm_node(slurm, "node2")
        job.process.stdin.close()
        result = job.wait()
    assert_identities(result, [3, 3])
    assert "the allocation has lost node2" in result.stderr


@pytest.mark.skipif(find_namespace_error() is not None, reason="namespaces are unavailable")
@pytest.mark.parametrize(("entry_count", "expects_warning"), [(3, True), (1024, False)])
def test_neighbour_table_that_is_too_small_for_the_hosts_is_named(runner, tmp_path, entry_count, expects_warning):
    script = f"""mount -t tmpfs none /proc/sys/net/ipv4/neigh
        mkdir /proc/sys/net/ipv4/neigh/default
        echo {entry_count} >/proc/sys/net/ipv4/neigh/default/gc_thresh3
        exec "$@" """
    job = [get_tool_path("mpiexec"), *create_remote_shell(tmp_path), "--hosts", format_hosts(4), "true"]
    result = runner.run_command("unshare", "-Urm", "sh", "-ec", script, "sh", *job)
    assert (result.exit_status, f"gc_thresh3 is {entry_count}," in result.stderr) == (0, expects_warning), result


def test_too_few_descriptors_for_the_hosts_are_refused_with_the_required_limit(runner, tmp_path):
    def run_job(limit):
        options = [*create_remote_shell(tmp_path), "--hosts", format_hosts(20)]
        return runner.run_command("prlimit", f"--nofile={limit}", get_tool_path("mpiexec"), *options, "true")

    result = run_job(200)
    assert result.exit_status == 2
    required_limit = re.search(r"is 200, but mpiexec needs at least (\d+) for 20 hosts", result.stderr)[1]
    result = run_job(required_limit)
    assert (result.exit_status, result.stderr) == (0, "")
