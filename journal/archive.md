# The archive and going back

## Problem

A checkpoint on node-local disks disappears with the allocation. A copy on shared storage cures that, but brings two
dangers: shared file systems hang, and a copy that lags behind looks like the last checkpoint once D is gone. Going back
to an earlier checkpoint meant deleting directories on every node. Nothing here was timed: the copy is off the critical
path, and its effect on the steps of a real job is unmeasured.

## When to seal

| Option | Verdict |
|---|---|
| Hold each node's result back until the copy is sealed, as for a repair | Rejected. A node can fail between the seal and the outcome, and the restart would have to remove the seal before it saves, so it would wait for a hung archive. An attempt also cannot know that the job is about to give up. |
| Coordinate through files in A, without messages | Rejected. With a slow archive the nodes pick different versions and none completes, and directory listings are cached on NFS. |
| Seal after the outcome, over the storage links | Chosen. No attempt can follow, so only a new job removes seals. |

The price is that membership no longer watches the nodes. The copy's rounds therefore repeat every 100 ms while a task
runs, and a node gives up when no round completes. The launcher takes any agent's status 0 for the job's, and a spare
exits early with it, so a failed copy needs a message of its own. The first version accepted that message from any agent:
a node that the job had gone on without would have turned a success into a failure.

A job that gives up without one of its nodes leaves A unsealed, even if A has the last checkpoint. The survivors could be
a minority, and the majority may have saved again.

## The seal's form

A field in the attempt record needs a write to remove, which fails on a full archive. The seal is an empty file instead.
Its name has the generation, so the seal of an agent that wakes late loses to the next job's attempt record.

The seal is removed after D has the shards and the commit record. Removing it first is a round shorter, but a failure
during a long fetch would leave an unsealed archive as the only copy.

`A/node-0` would have let the tool read an archive unchanged, but `--checkpoint-dir A --resume` would then take a stale
archive without looking at the seal. So the directory is `A/archive`.

## An archive that hangs when a job is created

The job cannot know whether A has a later checkpoint, nor remove the seal. It is refused after `--storage-timeout`, and
`--allow-older-checkpoint` overrides that. Automatic restarts read A only for what D lacks.

## Going back

| Option | Verdict |
|---|---|
| Defer it to the first restore, like a discard | Rejected. The printed resume command has no option, and would take the later or the damaged checkpoint. |
| The void range alone | Rejected. Only the latest range counts, so after one more restart a checkpoint on an old disk is valid again. |
| A history of ranges in every attempt record, with the files kept until the next save | Chosen. `--resume-from` can undo it. |

An unsealed archive does not know the last generation, so a void range that ends at the next one would not cover
checkpoints on disks that return. The job skips 100,000 generations.

If A is full and cannot take the record of a rollback, the commit records of the later checkpoints are deleted there.

## Files that two checkpoints share

With layers, each copy first linked to the unchanged files of the copy before. The archive has no fragments, so one damaged file then lost both kept checkpoints.

| Option | Verdict |
|---|---|
| No links | Safe, but every copy writes the whole state and its unused bytes |
| Fragments in the archive | Would repair the last checkpoint too, but a shared file system loses files by purges and mistakes as much as by damaged blocks, and the tool and the fetch would need a decoder |
| Link to the copy that this one replaces (chosen) | Even and odd copies form two chains. From the third copy on, a half-constant state still writes half; the cost is one more whole copy per attempt |

Before the change, the new check in the simulation and the test with a damaged base both failed.

## The simulation

Its first model expected `--resume-from` to work for the step before the last, always. After a rollback that step has
already been deleted, and a power loss can bring its commit record back, so the refusal names missing shards. The model
now goes back only after a confirmed save, and then accepts no refusal at all.

It also found a fault that has nothing to do with the archive. A new job deletes the series of a job whose first save was
interrupted. If that deletion was itself interrupted after the attempt records, `--resume-or-start` took the remaining
shards for a damaged checkpoint. The attempt records now go last.

## Five failing seeds in 100,000

See `bug-interrupted-rollback-in-archive.md`.

At `6ce5fc0`, seeds 1 to 100,000 of all seven seeded storage and archive simulations pass.
