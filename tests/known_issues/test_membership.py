"""Open bugs of membership and fencing. Each needs an exact order of faults, so it is a scenario of the simulation."""

import pytest

from support.paths import get_program_path


def run_scenario(runner, name, violation):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}"]
    result = runner.run_command(get_program_path("membership_simulation"), *options)
    if "[  PASSED  ] 1 test" not in result.stdout and violation not in result.stdout:
        pytest.fail(f"the scenario has another result than {violation!r}: {result.stdout}")
    assert result.exit_status == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host cannot detect the rollback of its block device")
def test_hosts_with_rolled_back_devices_do_not_repeat_an_attempt(runner):
    """known_k16_snapshot_rollback_lets_both_sides_continue, with a snapshot of the device instead of a copy."""
    run_scenario(runner, "HostsWithRolledBackDevicesDoNotRepeatAnEpoch", "two rosters for one epoch")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pause ages the lease evidence of the other nodes")
def test_overlapping_short_pauses_expire_no_lease(runner):
    """rolling_short_pauses_expire_leases"""
    run_scenario(runner, "OverlappingShortPausesExpireNoLease", "has_blocked_rank")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a moved address looks like a rebooted host")
def test_a_moved_address_on_each_side_lets_at_most_one_continue(runner):
    """rendezvous_address_takeover_skips_lease_wait, on both sides of an even split."""
    run_scenario(runner, "AMovedAddressOnEachSideLetsAtMostOneContinue", "two rosters for one epoch")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next job looks like reruns of the finished one")
def test_a_spare_that_missed_the_end_makes_room_for_the_same_command(runner):
    """spare_that_missed_job_end_fails_next_job, with the same arguments and another directory."""
    run_scenario(runner, "ASpareMakesRoomForTheSameCommand", "--restart-timeout of 120 s expired")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first hosts of a job may have different commands")
def test_a_late_rerun_is_refused_without_the_record_of_the_end(runner):
    """late_process_of_previous_job_runs_in_next_job, if the next job has another --checkpoint-dir or none."""
    run_scenario(runner, "ALateRerunIsRefusedWithoutTheRecordOfTheEnd", "attempts.empty()")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the old job could be running on its spares alone")
def test_a_rolling_reboot_needs_no_dead_spare(runner):
    """rolling_reboot_with_dead_spare_ends_job"""
    run_scenario(runner, "HostsStartANewJobWithoutADeadSpare", "has had no contact with its job")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new host looks like a late process of the past job")
def test_a_new_host_may_keep_the_command_that_another_changes(runner):
    """new_host_refused_as_late_process"""
    run_scenario(runner, "ANewHostMayKeepTheCommandThatAnotherChanges", "a job that has ended")
