"""A process that filters a rank's output writes all of it before the job ends."""

import gzip

import pytest

from support.waiting import wait_until

LONG_GRACE_PERIOD = ("--grace-period", 1000)


def create_wrapper(filter_command, rank_command):
    """The filter sees an end of file only once the background process has been killed."""
    ready_path = "ready-$LIBRA_RANK"
    script = f"exec > >(touch {ready_path}; {filter_command}); until [ -e {ready_path} ]; do sleep 0.01; done; "
    return "bash", "-c", f"{script} sleep 1000 & {rank_command}"


@pytest.mark.parametrize("filter_command", ["sort", "sort | cat", "xargs -I LINE echo LINE"])
def test_a_filter_writes_its_output_after_the_last_rank_has_exited(runner, tmp_path, filter_command):
    wrapper = create_wrapper(filter_command, "printf result-$LIBRA_RANK")
    result = runner.run_mpiexec("-n", 4, "--virtual-nodes", 2, *LONG_GRACE_PERIOD, *wrapper, cwd=tmp_path)
    assert (result.exit_status, sorted(result.stdout.split())) == (0, [f"result-{rank}" for rank in range(4)]), result


def test_a_compressed_log_is_complete_after_an_interrupt(runner, tmp_path):
    program = "trap 'echo saved; exit' TERM; echo ready >&2; wait $!"
    wrapper = create_wrapper(
        "trap '' TERM; touch protected; gzip > log.gz", f"until [ -e protected ]; do :; done; {program}"
    )
    job = runner.start_mpiexec(*LONG_GRACE_PERIOD, *wrapper, cwd=tmp_path)
    wait_until(lambda: "ready" in job.read_stderr(), "the rank to install its handler")
    job.process.terminate()
    assert job.wait().exit_status == 143
    assert gzip.decompress((tmp_path / "log.gz").read_bytes()) == b"saved\n"


def test_a_filter_that_does_not_end_is_named_and_killed(runner, tmp_path):
    result = runner.run_mpiexec("--grace-period", 0.2, *create_wrapper("exec sleep 1000", "true"), cwd=tmp_path)
    assert result.exit_status == 0 and "has not ended with its input pipe" in result.stderr, result


def test_a_failure_does_not_wait_for_a_filter(runner, tmp_path):
    result = runner.run_mpiexec(*LONG_GRACE_PERIOD, *create_wrapper("exec sleep 1000", "exit 3"), cwd=tmp_path)
    assert result.exit_status == 3, result


@pytest.mark.parametrize("command", ["sleep 1000 <&0", "sleep 1000 | cat"], ids=["stdin_of_rank_0", "pipeline"])
def test_other_background_processes_do_not_delay_the_end(runner, command):
    result = runner.run_mpiexec(*LONG_GRACE_PERIOD, "bash", "-c", f"{command} & echo done")
    assert (result.exit_status, result.stdout, result.stderr) == (0, "done\n", "")
