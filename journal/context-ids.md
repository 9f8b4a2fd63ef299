# Context ids and communicator construction

## Problem

Each communicator needs a matching space of its own, agreed among its members, also when `MPI_Comm_idup` calls and
threads construct several at once. `MPI_Comm_dup` must not cost any rank O(ranks) messages.

## Options

These were compared by analysis; only the last was built.

| Scheme | Communication | Drawback |
|---|---|---|
| A bitmap of free ids, reduced with AND | an allreduce, repeated on conflict | runs out after a few thousand; concurrent constructions need an order and retries; a reused id can match a stale message |
| The maximum of per-rank counters | an allreduce | two concurrent constructions can agree on the same value |
| A hash of the parent's id and call number | none | a collision is a silent wrong match; `MPI_Comm_create_group` has no common call number |
| One member's world rank and its counter | a broadcast of 8 bytes | 64-bit contexts in each envelope |

The last is unique by construction, needs no retry, and makes `MPI_Comm_free` local. A message for a communicator that
its receiver has not finished creating waits as an ordinary unexpected message.

## Checking arguments in the same step

Ranks that disagree on `dims` would compute different neighbours and exchange the wrong halos without any error. Where
arguments must agree, the broadcast therefore becomes an allreduce of two sums. One carries the context. In the other,
the first of m ranks adds (1 - m) times the hash of its arguments and the others add theirs once, so agreement sums to
zero. Comparing the minimum and maximum hash would do for `MPI_Cart_create`, but the sum also covers the disjoint groups
of `MPI_Comm_create` and the two ends of each edge of a distributed graph.

The collectives inside a construction carry a flag in their signature. Without it, the broadcast of `MPI_Comm_dup` is
indistinguishable from a program's `MPI_Bcast` of 8 bytes from rank 0, and a rank that calls one instead of the other
would accept the data.

## Memory

Heap growth on the last rank per communicator, after one barrier on it, with 16 ranks per virtual node:

| Constructor | 64 ranks | 1,024 ranks |
|---|---|---|
| `MPI_Comm_dup` | 0.6 kB | 0.5 kB |
| `MPI_Comm_split` into even and odd ranks | 1.9 kB | 3.4 kB |
| `MPI_Cart_create` in 2D with `reorder` | 2.9 kB | 30 kB |

A reordered grid is the expensive case: each row of each tile is a range of its own, in the group and again in the
collective plan. Extrapolated to 16,000 ranks, that is about 0.5 MB per reordered grid; its duplicates share it.
