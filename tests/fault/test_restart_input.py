"""The stdin of a rank 0 that restarts on another host in join mode, where each mpiexec has a stdin of its own."""

import contextlib
import random
import subprocess

import pytest

from support.join_mode import create_join_options

INPUT = random.Random(1).randbytes(200_000)
OTHER_INPUTS = {
    "empty": b"",
    "shorter": INPUT[:-1],
    "changed": INPUT[:-1] + bytes([INPUT[-1] ^ 1]),
    "open_pipe": None,
}


@pytest.fixture
def restart_on_spare(runner, rendezvous, key_file, tmp_path):
    """Runs `command` in the restarted rank 0, and returns the spare's result. An input of None is an open pipe."""

    def restart(first_input, spare_input, command, is_piped=False):
        script = f"""
            if [ $LIBRA_RESTART_COUNT = 0 ]; then cat >/dev/null; sleep 0.5; echo ready; exec sleep 600; fi
            if [ $LIBRA_RANK = 0 ]; then {command}; fi"""
        jobs = []
        for index, data in enumerate([first_input, b"", spare_input]):
            options = ["--spare-nodes", 1, "--checkpoint-dir", "checkpoints", "--grace-period", 1]
            options += ["--failure-timeout", 4, "--restart-timeout", 5]
            options += create_join_options(2, index, rendezvous, key_file)
            path = tmp_path / f"input-{index}"
            path.write_bytes(data or b"")
            with contextlib.ExitStack() as stack:
                stdin = subprocess.PIPE if data is None else stack.enter_context(path.open("rb"))
                if is_piped:
                    stdin = runner.start_command("cat", path, stdout=subprocess.PIPE).process.stdout
                jobs.append(runner.start_mpiexec(*options, "sh", "-c", script, cwd=tmp_path, stdin=stdin))
        jobs[0].wait_for_output("ready")
        jobs[0].process.kill()
        return jobs[2].wait()

    return restart


@pytest.mark.parametrize("is_piped", [False, True])
def test_host_with_the_same_input_continues(restart_on_spare, tmp_path, is_piped):
    result = restart_on_spare(INPUT, INPUT, "cat >copy", is_piped)
    assert result.exit_status == 0, result.stderr
    assert (tmp_path / "copy").read_bytes() == INPUT


@pytest.mark.parametrize("kind", OTHER_INPUTS)
def test_read_on_a_host_with_other_input_ends_the_job(restart_on_spare, tmp_path, kind):
    result = restart_on_spare(INPUT, OTHER_INPUTS[kind], "cat >copy; touch finished")
    assert result.exit_status == 1
    assert "does not repeat the input of the earlier attempts" in result.stderr and "--resume" in result.stderr
    assert (tmp_path / "copy").read_bytes() == b"" and not (tmp_path / "finished").exists()


def test_other_input_does_not_affect_a_program_that_does_not_read(restart_on_spare):
    result = restart_on_spare(INPUT, b"", "echo $(sleep 3; echo done)")
    assert (result.exit_status, result.stdout) == (0, "done\n")


@pytest.mark.parametrize("first_input", [b"", INPUT], ids=["empty", "long"])
def test_input_ends_where_it_ended_before(restart_on_spare, tmp_path, first_input):
    assert restart_on_spare(first_input, INPUT + b"more", "cat >copy").exit_status == 0
    assert (tmp_path / "copy").read_bytes() == first_input
