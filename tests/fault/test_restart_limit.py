"""Only a checkpoint of a later step is progress, and only a host's repeated loss counts for --max-restarts."""

import pytest

CRASH = "barrier kill@1 barrier"
UNCONFIRMED_ISAVE = f"restore isave=20 {CRASH}"


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(f"restore {CRASH}", id="no_save"),
        pytest.param(f"restore save=20 {CRASH}", id="top_of_step"),
        pytest.param(f"restore save=20 save=20 save=20 {CRASH}", id="repeated"),
        pytest.param(f"restore isave=20 wait {CRASH}", id="isave"),
        pytest.param(UNCONFIRMED_ISAVE, id="unconfirmed_isave"),
        pytest.param(f"save=20 {CRASH}", id="no_restore"),
        pytest.param(f"restore save=10 save=20 {CRASH}", id="recomputed_steps"),
    ],
)
def test_a_repeated_crash_ends_the_job_and_keeps_the_earlier_checkpoint(checkpoint_client, script):
    checkpoint_client.collect_results("save=10 save=20")
    result = checkpoint_client.start_script(script, "--resume").wait(timeout_s=60)
    assert result.exit_status != 0 and "--max-restarts 3 reached" in result.stderr
    assert result.stderr.count("restarting the job") == 3
    # A save deletes nothing before its confirmation, and the job can end between its commit and that.
    allowed_steps = [[20, 10], [20, 20, 10]] if script == UNCONFIRMED_ISAVE else [[20, 10]]
    assert checkpoint_client.list_kept_steps() in allowed_steps
    assert checkpoint_client.collect_results("restore", "--resume") == ["restore 20 intact"]
    assert checkpoint_client.list_kept_steps() == [20, 10]


def test_saves_of_later_steps_renew_the_limit(checkpoint_client, runner):
    save = "save=$((LIBRA_RESTART_COUNT + 1)) $(test $LIBRA_RESTART_COUNT = 4 || echo kill)"
    program = ["sh", "-c", f'exec "$@" {save}', "sh", *checkpoint_client.create_program_arguments("restore")]
    result = runner.run_mpiexec("--checkpoint-dir", checkpoint_client.directory, "--max-restarts", 1, *program)
    assert result.exit_status == 0 and "restore 4 intact" in result.stdout, result


def test_the_losses_of_four_hosts_do_not_use_up_the_limit(checkpoint_client, join_job):
    """Each is lost in an attempt of its own, and no save lies between them."""
    checkpoint_client.byte_count = 1000
    join_job.start_hosts(8, 4, *checkpoint_client.create_program_arguments("random save=1"))
    join_job.wait_for_success()
    program = checkpoint_client.create_program_arguments("random restore gate=1")
    join_job.start_hosts(8, 4, "--resume", "--grace-period", 1, *program)
    for attempt_count, host in enumerate([1, 3, 5, 7], start=1):
        join_job.wait_for_output("restore 1 intact", 8 * attempt_count)
        join_job.kill_hosts(host)
    join_job.wait_for_output("restore 1 intact", 8 * 5)
    checkpoint_client.open_gate(1)
    join_job.wait_for_success([0, 2, 4, 6, 8, 9, 10, 11])
