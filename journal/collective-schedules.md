# Collective algorithms as coroutines

## Problem

Each of 22 collectives has a blocking, a nonblocking and a persistent form, and the deadlock detector must see what a
call waits for. Writing an algorithm once for all of them needs a way to suspend it.

## Options

1. **A list of steps built before the call starts** (send, receive, combine, wait), as in LibNBC. A pipelined broadcast
   of 1 GiB needs 16,384 segments' steps in memory, and `MPI_Gatherv` cannot be listed at all: an inner rank learns its
   subtree's sizes from messages. Not built.
2. **A state machine per algorithm.** Every loop becomes a saved index and a switch. Not built.
3. **C++20 coroutines.** An algorithm reads like its blocking form, with `co_await call.wait_for_all()` where it waits.
   Frames come from a free list.

Option 3 is used. What does not depend on the call's arguments (groups, peers, merge steps, slice owners) is computed once
per communicator, so a persistent call would gain little from a stored list.

## Mismatches

Every message carries a 32-bit hash of the call's communicator, sequence number and arguments, and a receive rejects any
other. Two cases need more.

- A rank that finds a mismatch cannot simply return: its children would wait for ever. It cannot continue either, because
  its peer may be running another algorithm. So it runs its routine to the end without waiting, and each send becomes an
  empty message that no call accepts. The error travels along the edges that the data would have taken.
- A broadcast with two roots may exchange no conflicting message. A log of calls compared at `MPI_Finalize` would grow
  without bound and need a collective per communicator, freed ones included. Instead one member of a call adds
  -(m - 1) times its hash to a per-process sum and the others add it once, so one allreduce over the world checks all
  communicators.
