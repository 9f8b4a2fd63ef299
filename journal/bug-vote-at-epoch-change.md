# Votes from the record of an earlier epoch

Found by the job simulation (K44, seed 31430; K16, seed 35201 of a later version), and shown on real processes by a model tester:
`known_k44_power_loss_during_restart_loses_votes`.

## A vote that was lost

An agent acts in a new epoch while its first record of that epoch is still being written. If it died then, its rerun had only the previous epoch's record and no vote, and a job
whose hosts were all back gave up. The record now names its writer. If that process is the member, and had accepted the plan of the current epoch, the rerun votes:
a vote is sent only once it is durable, so the member has cast none. Any older record would do by that argument, but an old disk looks the same.

## A power loss during the ballot

The job also ended if half of the members lost power before they had accepted the plan, although all returned. The reruns completed the ballot and adopted a plan that named their
predecessors. In the next epoch they had no vote: their first write had replaced the writer's name, and their join requests still described the record at their start.

The record now names all of its writers since the last epoch began, and a joiner updates its claim after each write. A vote in either phase of the round that began the epoch suffices;
a disk from before that ballot still gives none. `SeededBallots.AJobContinuesIfAllHostsReturnFromAPowerLossDuringABallot` failed for 17 of 300 seeds before. Of 3,000 seeds, 9 failed while
the accepted plan was required, and 1 fails now.

**Open.** In that seed a rerun is a member of the plan, and loses power before its first write. Nothing shows that it has used this disk, so it may have voted on another.
Expected to fail: `test_a_job_continues_if_a_rerun_loses_power_before_its_first_vote`.

## A vote that should not count

Hosts whose devices were rolled back could repeat an epoch with a member that had missed the later ones, even when somebody knew better. No record from a disk now counts once a message
has named a later epoch, and a ballot that needs such records waits up to half the failure timeout for the original voters.

**No fix is possible** for snapshots of a device or a machine. Compare two executions in which member C is cut off during epoch 1. In the first, all others lose power at once, and A and B return.
In the second, the others choose epoch 2 and then lose power, and A and B return on snapshots from the moment of the cut. C's memory, every block of the disks of A and B, and all later messages
are equal in both, and P6 requires the first to continue. Clocks do not help, since a power loss can last equally long. Only state outside the snapshots could, such as a counter in a TPM or a service,
and a job need have none. Refusing both would not help either: the resume that follows starts from the same disks. A copied directory is detected (`bug-vote-file-of-other-process.md`).
Expected to fail: `test_hosts_with_rolled_back_devices_do_not_repeat_an_attempt`.

Tests: `vote_record_test.cpp` in the membership simulation.
