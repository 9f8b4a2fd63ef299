# Growth with the size of a job

**Problem.** A forecast runs on 512 one-core machines with 8 ranks each. There the first packet to a peer that has been
idle for 30 s can take seconds. Nothing on a typical node may grow with the job, and a slow route must not look like a failure.

All figures before the last section come from virtual nodes on one 32-core machine or from simulation. They are single runs, and the machine's
speed varied by up to 2x between runs.

## What grows

`scale_benchmark start:T idle:2`, and `coastal_model` on a small grid with one crash:

| Ranks / nodes | 64 / 8 | 512 / 64 | 4,096 / 512 |
|---|---|---|---|
| launch until the last rank has left `MPI_Init`, all on 32 cores | 0.03 s | 0.12 s | 0.9 to 1.6 s |
| PSS per rank | 0.41 MiB | 0.36 MiB | 0.47 MiB |
| PSS per agent: mean; node 0 | 0.7; 0.8 MiB | 0.4; 0.6 MiB | 0.6; 2.2 MiB |
| sockets per agent: mean; node 0 | 31; 31 | 36; 150 | 43; 1,053 |
| idle CPU of a node: ranks + agent | 0.18 + 0.33% | 0.16 + 0.37% | 0.12 + 0.31%, and 0.20 + 0.51% in a slow run |
| first error until stepping again | 0.08 s | 0.37 s | 2.9, 3.1 s |

A launcher of 8 agents adds 0.06%. The whole job of 4,096 idle ranks takes 3 GB, kernel memory included.

Writes and kilobytes of the control and storage threads at 512 nodes, in the busiest second of each phase:

| Phase | Median node | Busiest node |
|---|---|---|
| stepping | 26 writes, 3 KB | 70 writes, 7 KB |
| join | 53, 4 KB | 2,121, 784 KB |
| save, without the shards | 15, 68 KB | 45, 736 KB |
| restart: membership; storage | 41, 8 KB; 9, 68 KB | 2,414, 510 KB; 52, 1,013 KB |
| shutdown | 37, 5 KB | 1,086, 130 KB |

The busiest node is linear in the node count, but 1 MB is 15 ms of a 70 MB/s link, so trees in place of the coordinator's
direct messages would gain nothing, and they would need new routes.

In join mode, 512 agents had all ranks through `MPI_Init` 0.22 s after the last start, and 1,000 agents after 0.47 s (2 ranks
each, node 0 on one core). With 516 agents and 4,096 ranks, a stopped node 0 was named by all 4,088 survivors within 11.1 s
and the job stepped again after 13.5 s. Three agents that were killed during a save and rerun cost 3.5 s. 8,000 ranks on 1,000
nodes ended with the right checksum after a crash. 16,000 ranks exceed the machine's 32,768 process ids.

## Idle routes

The membership simulation got a model of them: a new route takes 2 s, and a host starts one per 20 ms. The parameters are a
guess. With 512 nodes it showed a defect that loopback never could: a coordinator that had reached only part of the job named
everything else as lost, 158 healthy nodes in one case.

| Time until every node has begun the next attempt | Before | After |
|---|---|---|
| rank crash | 11.8 s | 0.07 s |
| node 0 lost | 21.4 s, wrong nodes named | 10.6 s |
| nodes 0 and 1 lost | wrong nodes named | 21.2 s |

Three changes, measured together:

- Every member sends a keepalive to members 0 and 1 each 20 s. Node 1 is the one that takes over from a silent node 0.
- The coordinator sends the chosen plan to every member itself. The view used to take a tree whose edges nothing else used.
- A verdict waits, up to twice the timeout, while some members are heard by others but have not answered and nothing is known
  of others. A real partition has no members of the first kind, so it is not delayed.

The keepalives cost something: node 0's idle agent had 2.4 times the mean CPU use without them, 5.0 times with answered ones,
and 3.0 times with unanswered ones, which were kept. At 512 nodes it is above 1% of a core.

## Two lost neighbors

Found by reading: if two consecutive nodes lose power, spares replaced both after 10 s, storage found no copy of the first
one's shards, and the job ended although the hosts were about to return. The restart now waits for one of them. It cannot
simply always wait, since on a shared file system spares can read everything; an agent knows which case it is in from the
directories that it has seen claimed.

## Smaller changes

| Change | Effect |
|---|---|
| join requests slow down with the slot count | node 0 uses 6% of a core instead of 12% while 999 agents wait; start-up is unchanged (0.47 against 0.45 s) |
| deadlock surveys slow down with the rank count | with 4,095 waiting ranks, 0.24 + 0.37% per node instead of 0.37 + 0.48%, together with the next row |
| rank heartbeats every 333 ms instead of 200 ms | 8 idle ranks use 0.18% instead of 0.28% |

Not built: fewer agent heartbeats on the long overlay links. They would save about 0.1% of a core and take half a second
from the margin between a harmless cut of 8 s and the timeout.

## On real machines

**Rehearsal**, at 291162c: 56 one-core machines and 8 spares, `--grid 2048x1792x200 --dims 8x7x8 --steps 1700`, with the forecast's faults.
It printed `checksum=817d4970c3c118b1`, as did a fault-free run on 63 machines with `--dims 9x7x8`. The job stepped again 2.0 s after a
kill, 11.7 s after a pause, 15.3 s after a cut, 13.5 s after three machines lost power, and 14.5 s after node 0 was destroyed.

**The forecast** ran at faed61f and needed no fix; `docs/performance.md` has its figures. Later commits changed the direct links, which this
job does not use, and the handling of empty collectives and of a region that cannot be mapped. The 7 s partition took 5.5 s to reach all machines and 6.5 s to undo, so its length is approximate; the 7 s of
total packet loss on one machine was added for that reason. The step was 141 to 150 ms without faults, although the median machine computes
for 27 ms and the slowest for 48: each step waits for whichever machine is late in that step.

**The fault-free run at full size is missing.** Its cost was measured with 30 steps, for which every layout printed
`checksum=47b8807223562d2b`:

| Machines | `--dims` | ms per step | Core-hours for 20,000 steps |
|---|---|---|---|
| 16 x 8 cores | 8x4x4; 16x8x1 | 321; 290 | 228; 206 |
| 192 x 1 core, 1 rank each | 16x12x1 | 317 | 338 |
| 192 x 1 core, 4 ranks each | 32x24x1; 16x12x4 | 276; 304 | 294; 324 |

I had expected 190 ms on 192 machines. Fewer and larger machines are cheaper, because less of the step is spent waiting for the slowest.

**Steps during a save** take 3.5 times as long with 105 MB per rank, for 41 s, because the replicas and the halos share a link and a core
that are both the limit. A model that computes for a second per step leaves the link idle most of the time; that case was not measured.
