# Simulating membership and storage together

**Problem.** An audit on real processes saw recoverable jobs give up in seven ways, and neither simulation had found one of them. The
membership simulation had no disks and answered "is there a checkpoint?" with a constant; the storage simulation chose its own
hosts. Both checked only safety, and a job that gives up is safe. The planner that came with erasure coding had no test of its own. Its
placement on survivors had never run in a simulation either: the simulated agents reported no free memory.

## Design

`tests/simulation/job` runs the real `Membership` and `StorageNode` on the membership simulation's clock, network and agents, over the storage
simulation's disks. `Cluster` got one seam, `Workload`. A seed takes about 9 ms.

| Part | Job |
|---|---|
| `SimulatedNode` | one node in one attempt: storage, ordered links that wait during a cut, ranks that save every 2 s |
| `HostDisks` | a disk per host or a shared one; empty, old, corrupted, unusable and full disks |
| `FaultInjector` | faults at random times, and before a chosen disk operation of a recovery, repair, save or vote |
| `ReferenceModel` | P6, from the processes, disks and faults alone |
| `SimulatedJob` | connects these, and runs the printed resume command after each give-up |

**Safety.** Ranks start from a save that every rank submitted, with its exact bytes and the same step on all nodes. They start from none
before the last confirmed one while a node's disk has its record or a reachable agent knows of it. `Cluster` checks one roster per epoch and P8.

**Liveness.** When the first member gives up, the model must name an obstacle. It counts reruns that are scheduled but have not started, so giving up
early is a violation. It counts the files that the disks have not corrupted, and calls neither the planner nor the recovery. Of 56,000 seeds
43,693 succeeded, and the rest had these obstacles:

| Obstacle | Seeds | Meaning |
|---|---|---|
| no majority | 3,466 | a member votes through its process, or through a rerun on its host with its record |
| no member | 3,108 | every agent died |
| too few files | 2,204 | no set of at most K present hosts decodes the checkpoint |
| a fault at the restart timeout | 1,459 | the job has waited the whole timeout, and a host is still on its way or has just failed |
| too few hosts | 1,008 | for the ranks, by memory or without `--restart-on-survivors` |
| too many restarts | 706 | an upper bound: rank crashes, cuts, and second losses of a slot |
| no node | 212 | spares cannot tell the loss of all nodes from a partition |
| no member of the accepted plan | 126 | a host was lost during a ballot whose plan nobody entered; see Limits |
| too many faulty disks | 18 | more than the agent takes for failures of their nodes |

Of those jobs 10,758 then resumed. The other 1,549 got a refusal, which is accepted only if the hosts lack the files, hold two series, or have
damaged records of a first save.

Options that were rejected: a second cluster class, which would have copied the lease and roster checks; and running `CheckpointAttempt` itself, which
needs an event loop, sockets and descriptors. So about 35 lines of the agent's policy are repeated: `handle_disk_errors` with
`count_replaceable_disks`, `list_stored_checkpoints`, and the choice of the resume option. Stalled disks, the directory lock, application files and the
archive are not simulated.

`LIBRA_SIMULATION_TRACE=1` prints a seed's events, and `LIBRA_SIMULATION_MAX_VIOLATIONS` continues after a violation. Grouping the violations of
thousands of seeds by text was much faster than fixing one at a time.

## Faults found

The seeds are those of the injector at the time; it has changed since, so each fault has a fixed scenario that fails without its fix.

| Seeds | Fault | Fix |
|---|---|---|
| 882, 1805, 4686, 5169, 6308, 7134, 17944 | A former host was recalled only for the last node number that it had filled. One that had stood in for another node was never tried for its own files, and the job timed out with all files present. | Any former host replaces the incomplete node that contributes least. |
| the same | A refusal counted only files that were in place, so a host with the only copies under another number looked empty and was dropped for good. | It also counts files that are in place nowhere, for their source. |
| 64656 of the first 100,000 | A node was lost after a refusal, and an empty standby got its number. The host with the files then returned and was never tried, since that number was already reassigned. | A standby without files gives way too. |
| one of 55,626 to 56,250 of `NoRankOutlivesItsLease` | The seed never ended. Joiners that knew more than eight addresses evicted and relearned them from each other, and each new address caused a request at once. | With a full table, an address from another joiner is asked at the next interval. |
| 588 | A resume chose K hosts by their newest directory, and ended at the first refusal although a spare's host had the missing files. | Such spares are former hosts of the first view. |
| 9043 | A damaged commit record on the only node that had one ended the job at once, although a replaced host had an intact one. | That refusal names incomplete nodes too. |
| 10279, 18693 | With `--resume-or-start`, a restart that had lost all attempt records took its own unconfirmed first shards for an incomplete checkpoint. | The job's own series is exempt. |

The search for hosts ends: each exchange puts a node with a lower count among the standbys than the host that it takes from them. It is greedy, so it could
miss a set that suffices; the model tries every set, and has found three such cases (see Limits).

## Wrong guesses

- I took seed 168, a resume that never formed a job, for a fault. The simulation had started the resume in the instant of the last exit, and delivered
  the old job's invitation to the new process. A connection cannot do that. Letting `has_seen_job_` expire would have weakened the rule that spares block a
  new job, so the resume now waits 4 s.
- The first model let a set of hosts avoid a later commit record by leaving its holder out. That is the choice that P6 forbids.
- Seed 96215 gave up at `--max-restarts` one restart before the model expected. Two nodes that had outlived five others had named themselves as cut off, which used their first losses.
  They cannot tell that from a partition, so the model counts them too.
- Seed 9979: a replaced agent on a shared disk woke up and finished a recovery whose files were gone. Its ranks never start, so bytes are checked only
  where ranks can run.
- Seeds 237 and 455 start from step 0 beside spares that know better: the only node is rerun on another host while the only rendezvous host is down. No
  process can reach another then.

## Five seeds that the reference model judged wrongly

A second language model, which had not written the fixes, checked these traces against the promises and the manual. In each the product does what the manual says.

| Seeds | Trace and verdict | Correction of the reference model |
|---|---|---|
| 1824 | A job on an old and an empty disk starts from step 1, with no evidence of the confirmed step 2. A resume that has step 2 again is refused, as the manual says of a continuation that meets a later step. Both disks of two were unavailable, which exceeds P6. See Limits. | The refusal is accepted only if the hosts have the record of a checkpoint that a start has skipped. The resume must then succeed with `--resume-from`. |
| 71331 | All three remaining attempt records are corrupted, and the last attempt has saved nothing. The manual requires `--resume-from` then. | The refusal is accepted only if every record of the highest generation is corrupted, on spares too. The resume must then succeed with `--resume-from`. |
| 19490, 34482 | A second job resumes in the shared directory of a live one. The directory lock, which refuses that, is not simulated. The failed saves of the first job are the documented result of a takeover. | That error of a save is accepted only on a shared disk on which another job has started later. |
| 21617 | Without redundancy, a disk is emptied, and the job ends at once since no host has the files. The injector then restores them from a snapshot, which the job cannot foresee. The resume succeeds. | "Too few files" also holds if, after a refusal in the last epoch and before a disk's rollback, all disks together could not decode the checkpoint. |

## Seeded defects

Ten defects are compiled in, and each must be detected. By seed: no wait for hosts with files, no recall, no checkpoint in the plan, first losses that count as
retries, no standby slot, no resume command, a refused first save. By a fixed scenario: a new job beside spares (24 s by seed), a repeated step as progress, a damaged
commit record as final. The rule that tries the second spare is the agent's, so it has a scenario but no defect.

## Limits

- Seed 31430: hosts that lose power between accepting a plan and entering its epoch return with the record of the previous epoch, and have no vote. If that is half of the
  members, the job ends with a working resume command although the disks are intact. The window is a few milliseconds per restart. A rerun could take its vote from a record
  that has accepted the chosen plan, but with no member left, a process outside the view would have to coordinate.
- Seed 5719: after a first save whose commit failed and a second one that was interrupted, `--resume-or-start` cannot prove that nothing was confirmed. It refuses, and names
  `--discard-checkpoints`.
- Seeds 8843, 50247 and 91513: with several corrupted or old disks, the greedy search misses the one set of hosts that decodes the checkpoint. It replaces only incomplete nodes, by their file counts, and a refusal for a
  damaged commit record counts every host as empty. Recalling those hosts again could alternate without end, and trying every set costs one attempt each; the fix is to let spares serve files.
  Expected to fail: `test_a_resume_finds_the_only_set_of_hosts_with_all_files`.
- Seed 1824: no option selects the skipped checkpoint, although one host has its files. `--resume-from 2` answers that only step 1 is kept, and the refusal names only the way back.
- From reading, since the injector's cuts all end: if links stay cut and replacing one end of each loses more disks than the checkpoint tolerates, the job alternates between the
  cut hosts and the spares until `--max-restarts`. By default that takes three links.

## Results

Seeds 1 to 100,000 of this simulation pass at `57fac30`. The three `SeededFaults` tests of the membership simulation passed seeds 1 to 100,000 at `ee83553`. Neither run has
the fix of the referrals. The default set takes 9 s.

With the fixes of `bug-survivors-use-up-first-losses.md`, 8 of the seeds 1 to 100,000 fail, all of them liveness checks. Five were errors of the reference model, and pass since its
correction; after that, seeds 1 to 3,000 were run again. The other three are listed under Limits.

At `6ce5fc0`, seeds 1 to 100,000 pass except 8843, 50247 and 91513, the known issue of the search for hosts.
