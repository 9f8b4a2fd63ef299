# The engine's parts, and the host policy

**Problem.** `Engine` had nearly 50 methods, dispatched a closed list of packet kinds and held a concrete `DirectRouter`. Nineteen modules each derived
their behaviour from the host's load at `MPI_Init`, which is wrong for a node that continues on another host.

**Chosen.** `PacketHub` owns the protocols and dispatches, `WaitLoop` waits, `TaskList` runs tasks and `EngineInspector` serves the wait reports. The packets of
messages keep their `switch`; only other kinds take a virtual call to a `PacketService`. `RemoteTransport` is virtual, since a call to it ends in a system call anyway.

`HostPolicy` has two halves. The fence before a wake-up and the collective algorithms must be the same in all processes of a node, and a rank may be frozen in the
middle of either, so they never change. The waiting policy is recomputed when a counter in the segment has changed, which a process checks only when it starts to yield.

**The pairwise exchange** applied only to one rank per virtual node over loopback. Without it, a solver step with two sums on 4 such nodes takes about 10 us more (354 against 342 us).

**A broadcast's root** claimed the call on the node of rank 0 and waited for the answer, 1,253 us per call at 1.2 ms per round trip. It now claims on its own node, which takes 8 to 21 us (Open MPI: 23 to 31, both on a loaded machine). An
asynchronous claim would report a second root earlier than the call digest, but no sooner than the second root's own call returns, so it was not built.
