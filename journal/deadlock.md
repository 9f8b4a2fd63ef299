# Deadlock detection

**Problem.** Report a true deadlock, also a partial one, within 10 s; never report a program that can progress; cost nothing
on the fast path.

**Who starts.** The design has a rank publish its wait after a timeout. That needs a clock in every wait and a retraction on
every wake-up. Instead a rank only increments an activity counter in shared memory (one store per operation), and the agent
asks a rank whose counter has stood still for 1 s. A computing rank does not answer, which is the right answer. `libra status`
uses the same query.

**Messages in flight.** Per-pair packet counts in every report would be 200 MB per survey for a 4,096-rank all-to-all code that
merely waits for rank 0's I/O. So the first survey has no counts. Only if the graph has candidates do two more surveys ask each
for its sums over the candidate set (the four-counter method).

**Edges that a plain wait-for graph gets wrong.** Each has a test.
- A blocked rank still advances its nonblocking collectives. Each rank therefore has a node for its program and one for each
  collective call. With one node for the whole library, a pending save or an `MPI_Ibarrier` that waited for a running rank hid
  every deadlock through another collective.
- A send that does not fit into the send buffer can complete once a third rank receives a staged message. Its edge is an OR over
  the destination and those ranks.
- A collective that waits for a window of its transfers continues before all are complete, so it reports only the awaited ones.

**Found by the simulation, at seed 0.** After a partial deadlock, ranks that later wait for a deadlocked rank get its error. I had
judged packets still in flight from those ranks negligible. With delays of up to 8 s they gave a false verdict at once. Node 0 now
keeps the counts that deadlocked ranks had sent. Waiting 10 s instead would have been simpler, but late.

**Order of errors.** Verdicts are recorded on all nodes before any rank raises one. Otherwise a rank that exits on its error makes
the others report a crash.

**Seeds.** At `3bef018`, seeds 1 to 100,000 agree with the reference model; 49,164 of those programs deadlock.
