"""Settings of other launchers that Libra cannot follow."""


def test_an_interface_list_for_the_launcher_is_reported(runner):
    result = runner.run_mpiexec("--mca", "btl", "tcp", "--mca", "oob_tcp_if_include", "missing0", "true")
    assert (result.exit_status, result.stderr.count("warning")) == (0, 1)
    assert "--mca oob_tcp_if_include is ignored" in result.stderr


def test_a_job_on_one_host_reports_an_interface_that_it_lacks(runner):
    result = runner.run_mpiexec("--mca", "btl_tcp_if_include", "missing0", "true")
    assert (result.exit_status, result.stderr.count("warning: --interface=missing0 matches no interface")) == (0, 1)
    assert runner.run_mpiexec("--interface", "lo", "true").stderr == ""
