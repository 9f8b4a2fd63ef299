"""Open bugs of membership and fencing. Those that need an exact order of faults are scenarios of the simulation."""

import pytest

from support.join_mode import create_join_options
from support.paths import get_program_path, get_tool_path


def run_scenario(runner, name, violation, simulation="membership_simulation"):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}"]
    result = runner.run_command(get_program_path(simulation), *options)
    if "[  PASSED  ] 1 test" not in result.stdout and violation not in result.stdout:
        pytest.fail(f"the scenario has another result than {violation!r}: {result.stdout}")
    assert result.exit_status == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host cannot detect the rollback of its block device")
def test_hosts_with_rolled_back_devices_do_not_repeat_an_attempt(runner):
    """known_k16_snapshot_rollback_lets_both_sides_continue, with a snapshot of the device instead of a copy."""
    run_scenario(runner, "HostsWithRolledBackDevicesDoNotRepeatAnEpoch", "two rosters for one epoch")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an agent keeps an accepted success only in memory")
def test_a_rerun_and_spares_that_missed_the_end_do_not_repeat_the_job(runner):
    run_scenario(runner, "ARerunAndSparesThatMissedTheEndDoNotRepeatTheJob", "a job restarts after its success")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reruns look like a next job in another directory")
def test_reruns_with_resume_or_start_in_empty_directories_are_refused(runner):
    """rerun_with_start_option_in_other_directory_starts_from_step_0"""
    run_scenario(runner, "RefusesResumeOrStartWithoutACheckpoint", "that has saved step 1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the invitation refers only to a dead node")
def test_reruns_find_a_surviving_spare(runner):
    """reruns_at_a_spare_rendezvous_host_start_from_step_0"""
    run_scenario(runner, "RerunsFindASurvivingSpare", "attempt.roster.epoch")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pause ages the lease evidence of the other nodes")
def test_overlapping_short_pauses_expire_no_lease(runner):
    """rolling_short_pauses_expire_leases"""
    run_scenario(runner, "OverlappingShortPausesExpireNoLease", "has_blocked_rank")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a clone at a host's address looks like its reboot")
def test_a_clone_on_each_side_lets_at_most_one_continue(runner):
    """rendezvous_address_takeover_skips_lease_wait, with clones on both sides of an even split."""
    run_scenario(runner, "ACloneOnEachSideLetsAtMostOneContinue", "two rosters for one epoch")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first hosts of a job may have different commands")
def test_a_late_process_is_refused_without_any_record(runner):
    """late_process_of_previous_job_runs_in_next_job, if no host has a record of the finished job."""
    run_scenario(runner, "ALateProcessIsRefusedWithoutAnyRecord", "attempts.empty()")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new host looks like a late process of the past job")
def test_a_new_host_may_keep_the_command_that_all_others_change(runner):
    """The remainder of new_host_refused_as_late_process"""
    run_scenario(runner, "ANewHostMayKeepTheCommandThatAllOthersChange", "a job that has ended")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record shows that the member has used this disk")
def test_a_job_continues_if_a_rerun_loses_power_before_its_first_vote(runner):
    run_scenario(runner, "AJobContinuesIfARerunLosesPowerBeforeItsFirstVote", "although all hosts have returned")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next job looks like reruns on hosts with lost disks")
def test_a_spare_that_missed_the_end_makes_room_for_an_emptied_directory(runner):
    """spare_that_missed_job_end_fails_next_job, with the same arguments and the same path of --checkpoint-dir."""
    run_scenario(runner, "ASpareMakesRoomForTheSameCommandAndAnEmptiedDirectory", "--restart-timeout of 120 s expired")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another machine id looks like a moved address")
def test_the_last_of_two_nodes_may_return_as_a_new_container(runner):
    """container_restart_with_empty_disk_ends_job"""
    name = "TheLastOfTwoNodesIsReplacedAfterARebootWithAnEmptyDiskAndAnotherMachineId"
    run_scenario(runner, name, "only 1 of 2 agents can vote")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search for hosts with files is greedy")
def test_a_resume_finds_the_only_set_of_hosts_with_all_files(runner):
    run_scenario(runner, "AResumeFindsTheOnlySetOfHostsWithAllFiles", "the resume command fails", "job_simulation")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new hosts may be starting a job from the archive")
def test_half_of_a_resume_with_an_archive_may_have_other_paths(runner):
    """The remainder of resume_with_new_host_refused_as_late"""
    run_scenario(runner, "HalfOfTheNodesMayHaveOtherPathsWithAnArchive", "a job that has ended")


@pytest.mark.large
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check at the start allows for only 32 links")
def test_an_accepted_descriptor_limit_suffices_for_links_to_all_nodes(runner, rendezvous, key_file):
    """descriptor_budget_omits_data_links_to_all_nodes"""
    node_count = 100
    command = ["sh", "-c", 'ulimit -n 280 && exec "$@"', "sh", get_tool_path("mpiexec"), "--grace-period", 2]
    program = get_program_path("rotating_broadcast")
    jobs = [
        runner.start_command(*command, *create_join_options(node_count, index, rendezvous, key_file), program)
        for index in range(node_count)
    ]
    result = jobs[0].wait()
    if result.exit_status != 0 and "no free file descriptor" not in result.stderr:
        pytest.fail(f"the job fails for another reason: {result.stderr}")
    assert result.exit_status == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a vote file counts only under its canonical path")
def test_a_spare_stays_if_all_nodes_rename_their_directories(runner):
    """spare_leaves_job_if_directories_are_moved"""
    run_scenario(runner, "ASpareRestartsItsJobAlthoughAllRerunsHaveRenamedTheirDirectories", "have started another")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="spares cannot tell the loss of all nodes from a partition"
)
def test_a_job_outlives_the_only_new_host_of_a_move(runner):
    run_scenario(runner, "AJobOutlivesTheOnlyNewHostOfAMove", "has had no contact with its job", "job_simulation")
