"""Settings that select hosts or networks under other launchers."""

import pytest


def test_an_interface_list_is_reported(runner):
    result = runner.run_mpiexec("--mca", "btl", "tcp", "--mca", "btl_tcp_if_include", "missing0", "true")
    assert (result.exit_status, result.stderr.count("warning")) == (0, 1)
    assert "--mca btl_tcp_if_include is ignored" in result.stderr


@pytest.mark.parametrize(
    ("host", "options", "is_reported"),
    [
        ("localhost", [], True),
        ("localhost", ["-n", 2], False),
        ("other.invalid", ["-n", 2], True),
        ("other.invalid", ["--hosts", "localhost"], False),
    ],
)
def test_a_pbs_allocation_is_reported_if_it_would_place_ranks(runner, tmp_path, host, options, is_reported):
    (tmp_path / "nodes").write_text(f"localhost\n{host}\n")
    result = runner.run_mpiexec(*options, "true", environment={"PBS_NODEFILE": str(tmp_path / "nodes")})
    assert (result.exit_status, "PBS_NODEFILE is ignored" in result.stderr) == (0, is_reported)
