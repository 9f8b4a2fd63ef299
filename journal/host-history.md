# One history per host

**Problem.** Seven cases at b15c303 ended or stalled a six-node forecast, most beside idle spares: a host that crashed a rank in every
attempt, one that kept rebooting, two cut links with one spare (none was better), two black holes for large packets, a full disk, a disk
with 40 s per `fsync`, and the loss of half of the hosts. The restart plan had three unrelated tables (lost slots, cut slots, former node numbers),
and only the last chose hosts.

**Design.** Each plan carries the last eight faults of every host (`host_history.h`). Nothing in it is a verdict: `HostAssessment` attributes the faults anew for each
plan, so later evidence clears a host. `MemberAssignment` sees only the result, `HostHealth`.

| Option | Result |
|---|---|
| Move at the first crash | Not built. Every isolated crash would copy a node's shards |
| The same, only if it is the last permitted restart | Kept from `--max-restarts 2` on. At 1 it moved the rank at its first crash, which broke `test_each_host_prints_its_own_resume_command` and surprises a user |
| Survivors after two faults in the job's life | Not built. Two crashes hours apart would cost 1.5 times the step for the rest. They need two without progress in between |
| A crash follows if a rank of the same first node fails elsewhere | Not built: blocks shift on the survivors, so a neighbour that crashes too would look like the program. It must be the same rank |
| Refund exits with a status like crashes | No. If all ranks call `exit`, the first one is random, and the limit would be exceeded by two per host |
| Cover the cut links by their count alone | Ambiguous for two black holes: recovery links meet at nodes 0 and 1, which gives both sides the same degree |
| Report failed probes as further cut links | Not built. A firewall for new connections would make every pair a cut |
| Each end of a cut sends 32 KiB to eight nodes, and reports whether any answered | Kept. Two black holes cost one restart and no healthy host; before, two healthy hosts left and the job gave up |

**What the seeded simulations found**, in 3,000 seeds of each and then 5,000.

- The only spare crashes the same rank (5 of 3,000 membership seeds). That looks like the program's crash, and was worse than no spare. The last retry now tries the survivors.
- A spare that the coordinator cannot reach triggered a planned restart every 37 s, for ever (2 seeds), because the back-off was reset by the failure that followed. Only progress without a vacancy resets it now.
- A rank moves from one crashing host to an adjacent one (2 of 5,000). A host that has crashed other ranks before is no longer cleared by that.

Two crashing hosts remain ambiguous if the second one's first crash is of the rank that came from the first.

**Disks.** A series of operations of over 1 s each counts like one stall, but only against peers that have had no such series. Without that
condition, every node of a slow shared file system would find that its peers answer the probe, and fail. The case with 40 s per `fsync` gets its warning after 41 s and its spare after 60 s.
A full disk fails its node only for a spare. Equal disks fill together, the agent's exit cannot be undone, and the survivors would get more data each; a program that tolerates
`MPI_ERR_NO_SPACE` would then lose a job that it had before.

**Half of the disks beside an unsealed archive.** Printing `--resume-from STEP` would have been simple, but gives up later checkpoints silently if the other side has continued.
Instead a restart that reads shards from the archive records its attempt there, as a new job does. The other half then either had enough files by itself, which the resume can compute,
or has left that record. With fewer than half the refusal stays: those hosts cannot know what a majority did.

**Changed tests.** `TheHostThatAllBlockedLinksShareLeavesTheJob` expects the same result one restart earlier. The audit's `fill_disk*` expect a spare to take over if there is one, and
`exhaust_restarts` crashes one rank in a job that cannot change its hosts.
