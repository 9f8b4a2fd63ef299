# A firewall or a moved address passed for the exit of an agent

Found by model testers at 24d291d. Two attempts of one job ran at once, for up to the whole job.

Cases: `even_split_with_reject_both_sides_continue`, `firewall_reject_and_rerun_two_live_attempts`,
`shared_directory_gives_live_members_vote_to_rerun`, `rendezvous_address_takeover_skips_lease_wait`,
`nonlocal_bind_reject_overlaps_attempts`, `nonlocal_bind_prevents_join`, `refused_connection_at_start_delays_report_120_s`.

## Cause

Four observations counted as an exit although the agent could be alive: a refusal together with a rerun on any host, an `AddressReused` from any
host, a refusal from an address that `bind` accepted (with `ip_nonlocal_bind`, all do), and a refusal by a local firewall. An exit makes half of the
agents a quorum, hands the vote to the rerun, and skips the lease wait.

## Fix

Evidence now has three grades.

| Origin | Effect |
|---|---|
| The member's own kernel: an orderly close and a refusal; `AddressReused` with its host id (boot id and network namespace); a local refusal with that id while nothing listens on the port | An exit |
| Its IP address: a refusal or `AddressReused`, and a rerun at that address | Completes a quorum and continues the vote, but the lease is waited out |
| Any other address | None |

Two nodes without a spare get leases in join mode, since the second grade can replace one of them. `is_local_address` uses `getifaddrs` and all of
127.0.0.0/8. Comparing IP addresses alone, as the cases suggest, would have missed the moved address.

The only node of a job has no lease, so there the second grade also needs the member's host id or its vote file.

## A moved address on each side

Both halves of an even split then had the second grade, and both continued. It now completes a half only if the rerun is on the member's machine (host name, `/etc/machine-id` and
network namespace), or if that half has the last member. The tie-break alone would have ended every job of two nodes whose last node reboots with an empty disk. The last member breaks
the tie because the address that moves is usually that of the first, the rendezvous host. Cost: the other half ends with a resume command if another machine takes over a dead host's address.
`AMovedAddressOnEachSideLetsAtMostOneContinue` fails without the fix; `EitherOfTwoNodesIsReplacedAfterARebootWithAnEmptyDisk` guards the reboot.

**No fix is possible** that keeps that reboot, if the rerun is a clone with the member's name and machine id, or the member's host itself after it has restarted the job on the other side and lost
its disk. The half without the last member sees in both what it sees after a plain reboot with an empty disk. Expected to fail: `test_a_clone_on_each_side_lets_at_most_one_continue`.

Without `/etc/machine-id`, or with an empty one, the machine id was random, so such a host's reboot counted as a moved address. A model found that by reading. The id now covers the host name and the network
namespace alone there (`MachineId.IsStableWithoutAnIdFile`, whose function is new; the previous code returned no id for a missing file).

**No fix is possible** for a model tester's `container_restart_with_empty_disk_ends_job`: the last of two nodes returns with an empty disk in a new network namespace, or with a machine id that is generated at each boot.
The other node sees the same as when a second container with that host name has taken the address while the first runs on beyond a partition, where continuing would run two attempts. Such a job ends with its resume command.
Expected to fail: `test_the_last_of_two_nodes_may_return_as_a_new_container`.

## Tests

`exit_evidence_test.cpp` adds a rejecting firewall and a moved address to the membership simulation, as scenarios and with seeds.
`tests/fault/test_exit_evidence.py` has the two local causes. `Fencing.JobsThatCannotReplaceASilentNodeHaveNoLeases` expected no lease for two nodes
in join mode, which is the bug; it now expects that for two nodes outside join mode.

Another model checked that change. It was necessary: without leases, the two-node case of `TheLeaseOfANodeWhoseAddressHasMovedIsWaitedOut` cannot hold, and the test's limits are unchanged.
But it dropped the check that the ranks of two nodes in join mode run on while an agent is paused. `TwoNodesInJoinModeHaveLeasesButReplaceNoSilentNode` restores what still
applies: they run through a pause of 8 s and for 13 s of a longer one, have stopped at 16 s, and silence alone replaces neither node.

## Cost

A host that reboots within the lease is replaced after 15.3 s instead of at once. In a join-mode job of two nodes, a cut leaves the ranks a grace period of about 4 s.
The only node of a job, if it reboots with an empty disk, needs a new start instead of a restart; its checkpoint was on that disk.
