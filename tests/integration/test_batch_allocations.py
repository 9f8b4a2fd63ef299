"""mpiexec takes its hosts and slots from the files and variables of PBS, LSF and SGE."""

import socket

import pytest

from support.remote_shell import create_remote_shell
from support.supervised import SUPERVISED, assert_identities

LINE_PER_SLOT = "127.0.0.2\n127.0.0.2\n127.0.0.3\n127.0.0.3\n127.0.0.3\n"


def write_allocation(directory, variable, content):
    (directory / "nodes").write_text(content)
    return {variable: str(directory / "nodes")}


@pytest.mark.parametrize(
    ("variable", "content"),
    [
        ("PBS_NODEFILE", LINE_PER_SLOT),
        ("LSB_DJOB_HOSTFILE", LINE_PER_SLOT),
        ("PE_HOSTFILE", "127.0.0.2 2 all.q@a UNDEFINED\n127.0.0.3 2 all.q@b 0,0:0,1\n127.0.0.3 1 long.q@b <NULL>\n"),
    ],
)
def test_ranks_fill_the_slots_of_the_host_file(runner, tmp_path, variable, content):
    environment = write_allocation(tmp_path, variable, content)
    assert_identities(
        runner.run_mpiexec(*create_remote_shell(tmp_path), SUPERVISED, "identity", environment=environment), [2, 3]
    )


def test_lsf_needs_no_host_file(runner, tmp_path):
    environment = {"LSB_MCPU_HOSTS": "127.0.0.2 2 127.0.0.3 1 "}
    assert_identities(
        runner.run_mpiexec(*create_remote_shell(tmp_path), SUPERVISED, "identity", environment=environment), [2, 1]
    )


@pytest.mark.parametrize(("options", "rank_count"), [([], 3), (["-n", 2], 2), (["--hosts", "localhost"], 1)])
def test_allocation_of_this_host_needs_no_ssh(runner, tmp_path, options, rank_count):
    environment = write_allocation(tmp_path, "PBS_NODEFILE", 3 * f"{socket.gethostname()}.invalid\n")
    result = runner.run_mpiexec("--ssh-command", "false", *options, SUPERVISED, "identity", environment=environment)
    assert_identities(result, [rank_count])


def test_unreadable_host_file_is_reported(runner, tmp_path):
    result = runner.run_mpiexec("-n", 2, "true", environment={"PBS_NODEFILE": str(tmp_path / "missing")})
    assert (result.exit_status, "warning: cannot read PBS_NODEFILE=" in result.stderr) == (0, True)


def test_empty_host_file_is_refused_by_its_variable(runner, tmp_path):
    result = runner.run_mpiexec("true", environment=write_allocation(tmp_path, "PBS_NODEFILE", ""))
    assert (result.exit_status, result.stderr) == (2, f"mpiexec: PBS_NODEFILE={tmp_path}/nodes lists no host\n")
