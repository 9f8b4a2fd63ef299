# Who decides a save, and how a restart picks one

## Problem

A save is valid only if no message crosses it and the ranks' collectives agree, and confirmed only if every shard is on
two disks. `isave` may stall a step for two memory copies at most. A restart has to pick the last confirmed save from
disks of which one may be empty, old or corrupted, with no node that is special.

## The agents decide, not the ranks

| Option | Result |
|---|---|
| Blocking allreduce in `isave` | The stall includes the skew between ranks, and a crossing message becomes a deadlock instead of an error. |
| Nonblocking allreduce, then submit | Nothing is written until the program calls MPI again, several times at logarithmic depth. |
| Each rank submits its vote with its shard (chosen) | Message balances and call digests are sums, so the agents' tree adds them at no extra round. |

The ranks still start a barrier, on a private communicator, only so that the deadlock detector has edges to a rank that
never calls the save.

The shard goes to the agent in a memory file that is populated at `register` and stays mapped. A checkpoint benchmark,
105 MB per rank, five saves, on a host under other load, so the ratios mean more than the times:

| Layout | Memory copy | `isave` | Worst ratio | `register`, once |
|---|---|---|---|---|
| 8 ranks and their agent on one core | 67-87 ms | 85-101 ms | 1.29 | 921 ms |
| 16 ranks on 2 virtual nodes | 40-64 ms | 38-60 ms | 1.33 | 263 ms |

The last column is what the first `isave` would cost in page faults without the reservation. Files from
`get_directory` have no such reservation, since their size is unknown until the first save.

## The highest commit record is not enough

Save 5 is committed on node 3 alone, node 3 drops out, the job resumes from save 4 and deletes the shards of 5, and then
node 3's disk returns. The highest record now names shards that are gone, and the restart would refuse for no reason.

| Option | Result |
|---|---|
| Keep the shards of unconfirmed saves | A fourth copy of the state on disk, and a failed save on a full disk would never free its space. |
| One state file per node, replaced atomically | Simplest, but a user could not fall back to the previous checkpoint by deleting a directory. |
| A void range in the attempt record (chosen) | One small write per attempt. |

The first design wrote the range together with the new generation. Two interrupted recoveries that each reached one disk
could then leave a range above generations that others went on to confirm. Hence two rounds, as in Paxos: every node has
the generation before any writes the range.

A damaged commit record above the chosen one is ambiguous. It is skipped only if some node has that checkpoint's
directory without a record, which proves that it was never confirmed. Otherwise the restart refuses.

## Smaller decisions

- A node syncs once per batch of shards, not per shard as it arrives: the directory syncs drop from two per shard to two
  per batch.
- On a shared file system every node sees every directory, a million scans at 1,000 nodes. Each node marks its own, and
  the lowest node that sees an unmarked one reads it.
- `--discard-checkpoints` is a durable record naming the discarded series, so an old disk cannot bring one back. It is
  deferred to the first restore or save, so a mistyped program name loses nothing.
- A crash during a save that filled the disk left no space for the next attempt record. Recovery now deletes temporary
  files before its first write.
- Spares can outlive every node: a one-node job with two spares lost its disk and silently started again from step 0.
  Node 0 now floods each confirmed version to the spares, and the restart refuses. The flood is not awaited, so it
  narrows this case, which P6 does not cover, to the moments after a confirmation.
- The storage tree has edges that neither the heartbeat overlay nor the data links have. A cut of one hung a save without
  a verdict, so membership now monitors the storage links too.

## Simulation

`storage_simulation` runs the real protocols over disks that undo unsynced entries one by one. Seeds 1 to 100,000 pass,
with ten attempts each, as do 24 histories on 1,000 nodes. Four defects injected below the protocols are detected: no file
sync, no directory sync, no attempt record, and a commit record on one node only.

The first long run failed at seed 87344 only. Recovery recorded its decision, then deleted old files, and only then
reported success. An interruption in between left a decision that bound later attempts although no one had been told.
The outcome was a refusal, not a wrong answer. Recovery now reports first, which also starts the ranks earlier.

Not covered:
- An agent that was replaced while paused and then writes to a shared directory. `node_store.h` has the argument.
- Two nodes, of which one is too full to void a failed commit while the other's disk later returns to the instant at
  which it held that record. The restart is then refused. The simulation takes no snapshots while a disk is full.
