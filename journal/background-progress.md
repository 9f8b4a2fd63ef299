# When the progress thread takes over

**Problem.** A pending send moved only after 200 to 400 ms without a poll. A receive of 4 MiB took 101 ms while its sender computed for 100 ms,
against 0.84 to 1.07 ms under Open MPI with cross-memory attach. Deferred messages need their sender too.

**Options.**
- *Cross-memory attach.* Containers deny it, and it helps neither another node nor a deferred message.
- *The receiver or the agent wakes the thread.* It needs one more word in the segment and a rule in the agent, and misses packets on direct links. Not built.
- *A delay that doubles from 0.1 ms up to 8 ms while the program polls.* The receive took 0.83 ms, but a halo with pending sends woke the
  thread 150 times a second, and each wake-up preempted the rank: 3 to 10% on 4 ranks with strided faces, and 8% over TCP, in three alternating runs on a loaded machine.
- **Chosen.** The delay doubles up to 200 ms. If it ends between two calls, the thread looks again after 1 ms, and so finds a program that computes
  with pending sends. A useful poll resets the delay. The receive takes 0.84 to 0.87 ms, and 0.7 ms with 5 ms of computation.

**Large messages on direct links.** They were staged at once, so that the agent could serve them, and then passed both agents. With a prompt thread the
rank can serve them itself. Faces of 1 MiB + 8 B on 4 virtual nodes: 1.44 to 1.54 ms instead of 1.94 to 2.97 (Open MPI: 0.8).

**A busy process on a rank's core.** A yield gives it a whole time slice. After two slow yields a rank now spins briefly and sleeps. With 250 us of work per step,
5 ranks and one busy process on 5 cores: over TCP 836 to 908 us instead of 996 to 1,155; on one node 544 to 567 instead of 559 to 570, where half a core allows 520.
I had expected the slowdown on one node too, and could not reproduce it on this kernel.

**Completion calls.** `MPI_Testall` scanned all requests for each poll of at most 64 packets per ring. A call on n >= 256 requests now polls up to n / 4 times, and
stops after n / 32 idle polls. With 200,000 requests of 1 KiB: 0.39 s instead of 12.8 s, together with the deferred messages. Remembering the first
incomplete request would have helped only `MPI_Testall`.
