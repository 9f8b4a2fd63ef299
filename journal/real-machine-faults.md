# Faults on real machines

## Problem

Network namespaces share a kernel, a clock and a page cache, so they cannot lose unsynced writes or a whole host. The
fault tests also ran few nodes and one fault at a time.

## Set-up

35 virtual machines with one core, 4 GiB and a local disk each: 32 nodes of 8 ranks and 3 spares, in join mode with
default timeouts. Traffic passes through tunnels that use the node's core, and processor speeds differ by up to a factor
of 2. Two jobs ran side by side through the same faults: `audit_workload --sleep-ms 0 --save-interval 4`, and
`coastal_model --grid 256x256x16 --fields 4 --checkpoint-interval 20`. The schedule was fixed. The victims of most kills and
pauses were drawn at random, and those of the other faults chosen.

| Fault | Count |
|---|---|
| SIGKILL of a rank (one of them hit only the audit job); of an agent | 12; 2 |
| Pause of a rank, an agent or a node: 7 s; 12 to 16 s | 4; 3 |
| Minority, 17 against 18, one-way and two-node cuts: 7 s; 16 s | 8; 4 |
| Power loss of one node, of two or three, and of all, each in three phases of a save | 9 |
| Machine replaced by an empty one: the holder of node index 0, and the first rendezvous host | 2 |
| 5% packet loss, a disk with 20 operations a second, clock steps of an hour | 2 each |
| Whole job suspended for 12 s | 1 |
| Total | 51 |

For a power loss, one agent of the model was stopped once its directory showed temporary shards, shards without a commit
record, or a new commit record before the deletion of the oldest checkpoint. The audit job was in a random phase.

## Results

The model ended with the fault-free checksum after 29,000 steps. The audit passes with 33 attempts, 129 confirmed saves,
31 restores, 1.5 million messages and 7,188 errors. No process and no file in `/dev/shm` remained on any machine.

| Report after | Ranks | Median | Maximum |
|---|---|---|---|
| a crash | 3,461 | 0.01 s | 0.18 s |
| a pause | 735 | 10.2 s | 10.9 s |
| a cut | 768 | 10.5 s | 10.9 s |
| a cut between two nodes | 256 | 11.9 s | 11.9 s |
| a power loss | 1,952 | 9.9 s | 10.8 s |

The two replaced machines took the last part of their logs with them, and the record of one injected kill. The first check
therefore called that kill's 255 errors false reports; the kill was added to the fault list from the schedule.

## Defects found

**`--resume` ignored the disks of spares.** After a few cuts, the three spare hosts held node indices 0, 3 and 17. A new job
gave index I to the host with `--node-index I`. If spares held two adjacent indices, it refused an intact checkpoint. If they
held all, as with one node and one spare, it silently resumed from an older one. This was found by reading the code with
those roles in mind, and reproduced on one machine. The fix was in place from the first power loss on.

| Option | Result |
|---|---|
| Spares take part in recovery | Every storage round would need members without ranks |
| Indices from the vote records | Records of different jobs have no order, and one refused resume overwrites them |
| Each join request names the host's newest checkpoint directory, and the newest hosts become the nodes (chosen) | Storage is unchanged, and hosts get their own shards back |

A resumed job waits half of `--join-timeout` for missing spares. If as many spares as there are nodes hold the last
checkpoint and all stay away, no host can know of it.

**A healing cut replaced healthy nodes.** Links reconnect one by one. The first ones completed a majority, and in both jobs
spares replaced two nodes that answered a moment later. That is correct, but a replacement costs 27 s at full size. A restart
with vacancies now waits 2 s after a member's late first answer. A later cut of 17 against 17 healed without a replacement.

## Recovery time

From the fault until `coastal_model` has restored 105 MB per rank (`--fields 8`, blocks of 256x256x25) and begins a step:

| Layout | Rank crash (target 5 s) | Lost node with a spare (target 30 s) |
|---|---|---|
| 32 machines, 1 rank per core | 0.8, 0.7, 0.8 s | 14.9 s |
| 2 virtual nodes of 8 ranks on a busy 32-core host | 1.2, 1.2, 1.1 s | not measured |
| 32 machines, 8 ranks on one core | 11.9, 9.6, 8.0 s: **missed** | 48.6, 46.5 s: **missed** |

With 8 ranks on one core, a crash takes 0.4 to 0.6 s to end the ranks, 2 to 5 s to verify 1.7 GB and start them, and 6 to 7 s
for the model's set-up, the copy that `register` reserves, and the restore. The last part is mostly kernel time, probably
page faults on the node's 1.9 GB.

A lost node takes 11 s to detect, 27 to 29 s to repair, and 8 to 9 s as above. The spare receives 1.7 GB at 65 MB/s with a saturated
core. A plain TCP copy to a file reaches 92 MB/s between these machines, so detection and the copy alone need 29 s.

`recovery-time.md` has the later work on this. Not built, with the estimated gain:

- Verify and rebuild replicas while the ranks run: about 13 s per lost node, which still misses. The job would run with one
  copy of some shards, and a disk must be repaired before ranks run.

## Start-up of many agents

Each forked agent listed `/proc/self/fd`, which is quadratic in the node count. With `close_range`,
`mpiexec -n 512 --virtual-nodes 512 true` takes 0.45 to 0.52 s instead of 2.3 to 2.4 s (three runs each, not alternated).

## Repeat with compressed replicas

Three jobs of `audit_workload --sleep-ms 0 --save-interval 4` with its model data and collectives within a node, in join mode with default
timeouts. All starts but one used `--resume-or-start`. Commit cb7d77c, which compresses only while a transfer is slow, arrived during
the first job, hence the second. All three pass the audit with a clock tolerance of 0.1 s, and left no process and no file in `/dev/shm`.

| | First job | Second job | Direct links |
|---|---|---|---|
| Commit | 0f7d26f | cb7d77c | cb7d77c |
| Machines, 8 ranks each | 32 and 2 spares, one core | the same | 3, eight cores |
| Minutes; steps | 19; 860 | 6; 271 | 6; 1,814 |
| Crashes of a rank; of an agent or `mpiexec` | 6; 3 | 1; 1 | 1; 1 |
| Pauses of 7 to 7.7 s; of 12 to 16 s | 3; 3 | 1; 1 | 1; 1 |
| Cuts of 7 s; of 17 s | 3; 4 | 1; 2 | 1; 2 |
| Power loss of one machine; of three; of all | 3; 1; 3 | 1; 0; 2 | 1; 0; 2 |
| Machine of node 0 replaced by an empty one | 1 | 1 | 0 |
| 5% packet loss; slow disk; 20 s without an MPI call; deadlock | 1; 2; 1; 1 | 1; 0; 0; 0 | 1; 0; 0; 0 |
| Faults in all; those that also emptied a disk | 35; 5 | 12; 5 | 11; 4 |
| Messages | 2,387,446 | 753,580 | 441,453 |
| Results of collectives within a node | 550,199 | 164,854 | 103,989 |
| Confirmed saves; restores | 214; 25 | 65; 9 | 451; 8 |
| Restored model data, compared byte for byte | 7.0 GB | 2.5 GB | 0.2 GB |
| Report of a crash: median; maximum | 0.05; 0.18 s | 0.04; 0.09 s | 0.01; 0.03 s |
| Slowest report of a pause; a cut; a power loss | 10.7; 12.1; 10.3 s | 9.8; 11.1; 10.3 s | 10.1; 11.0; 9.5 s |
| Report of the deadlock | 1.6 s | | |
| Slowest first step after a lost node, with a spare | 12.7 s | 12.4 s | |

The first job had minority, half and one-way cuts of both durations and a long two-node cut; the others had minority and one-way cuts. All
power losses but one were triggered by a save: its step, its first shards or its commit record. Before a power loss of all machines their
programs were frozen, so that it took effect everywhere at once. A step of 256 ranks takes about 1 s, at a median CPU use of 30%.

One oddity, which breaks no promise about errors: after a minority cut that healed before the restart, `mpiexec` on the majority's hosts
printed the minority's text, with `cut off from the majority`. The ranks' own errors had that suffix only on the minority's side.
This has since been [fixed](membership.md#the-end-of-a-job).

## Repeat after the fix for two short cuts

Commit 56272a3 passes the audit with a clock tolerance of 0.1 s and complete logs: one job on 32 one-core machines of 8 ranks and 2 spares, with
the options above, 8.5 minutes and 421 steps. The record has 1,116,593 messages, 104 confirmed saves and 5 restores. No process or file in `/dev/shm` was left.

- Eight pairs of cuts on different hosts caused no error or restart. Each was a one-way cut of 4 s and, 2.5 s later, a cut of 6.7 s. Steps ran between the two
  cuts, and again within 0.7 s of the second one's end. The same pairs were not run on the commit before the fix, so they do not show that it fails here.
- A pause of 7.5 s and 25 s of 5% packet loss caused none either.
- The slowest reports took 0.15 s for the crashes of a rank and an agent, 10.6 s for a minority cut of 17 s, 10.8 s for an agent's pause of 16 s, and 10.5 s for a
  power loss during a save, before which the host's programs were frozen. The job stepped again 12.0 s after that power loss.
