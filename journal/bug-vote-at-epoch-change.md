# Votes from the record of an earlier epoch

Found by the job simulation (K44, seed 31430; K16, seed 35201 of a later version), and shown on real processes by a model tester:
`known_k44_power_loss_during_restart_loses_votes`.

## A vote that was lost

An agent acts in a new epoch while its first record of that epoch is still being written. If it died then, its rerun had only the previous epoch's record and no vote, and a job
whose hosts were all back gave up. The record now names its writer. If that process is the member, and had accepted the plan of the current epoch, the rerun votes:
a vote is sent only once it is durable, so the member has cast none. Any older record would do by that argument, but an old disk looks the same.

## A vote that should not count

Hosts whose devices were rolled back could repeat an epoch with a member that had missed the later ones, even when somebody knew better. No record from a disk now counts once a message
has named a later epoch, and a ballot that needs such records waits up to half the failure timeout for the original voters.

If no voter hears of the later epoch, the hosts see exactly what they would see had the others lost power in the old one, and there the job must continue. So that history stays open
for snapshots of a device or a machine; a copied directory is detected (`bug-vote-file-of-other-process.md`).

Tests: `vote_record_test.cpp` in the membership simulation.
