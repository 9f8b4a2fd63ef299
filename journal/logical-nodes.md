# Several nodes of an image on one host

## Problem

The ranks of a node share one segment, and have its layout and their peers' nodes in their own memory. A restart on the survivors moves single ranks
between nodes, which an image cannot follow. Without a remedy, an image job ends when it loses a host and has no spare.

## Options

| Option | Result |
|---|---|
| A second agent on the surviving host | No change to the agent. But membership and the erasure code would count one host as two voters and two disks. Not built. |
| Logical nodes as the members, with a map to hosts | Every quorum, layout and lease would need that map. Not built. |
| Hosts stay the members; a host runs every node whose ranks are in its block (chosen) | Membership only keeps the boundaries of its blocks on the image's nodes. Storage is unchanged, since shards already follow their ranks. |

In the agent, `HostSegments` gives the services that watch ranks one local index over all segments. Only the data threads count logical nodes: there
is one per node, and the listener hands a connection to the thread of its destination. Two nodes on one host talk through TCP, as before the loss.

`place_logical_nodes` runs the existing placement on survivors with a whole node as its unit. The job simulation runs its 300 seeded fault schedules
with images too, and fails if a plan splits a node of an image that it knows.

## A resume learns the nodes late

Membership chooses the first placement before storage has read a commit record. If that placement splits a node, the attempt reports the checkpoint and
asks for a planned restart. The same path covers a restart whose voters had not yet heard of the first image. It moves the shards twice. The
alternative, reading the record before the job forms, would need the archive and the choice among checkpoints in membership.

Hosts beyond the number of nodes become spares. The attempt first completes its repair, so that their disks are not needed.

## Cost, and what is left

With one node per host, a host that takes a second runs twice the ranks, where a restart of a ported program spreads them at 1.5 times. Starting
with two or four logical nodes per host would give that granularity, and let a resume use more hosts. `HostSegments` and `HostRouters` can do it; missing are
the option, and a commit record that takes the nodes from the segments instead of the attempt's placement.
