# Growth with the size of a job

**Problem.** A forecast runs on 512 one-core machines with 8 ranks each. There the first packet to a peer that has been
idle for 30 s can take seconds. Nothing on a typical node may grow with the job, and a slow route must not look like a failure.

All figures before "On real machines" come from virtual nodes on one 32-core machine or from simulation. They are single runs, and the machine's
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

### The order of the polls

The 21.2 s above are until the restart, for which the coordinator needs a route to every member. The error came earlier, but on
1,000 nodes still too late. A verdict needs an answer from each member or one of its overlay neighbors, and polls in index order
spend the first routes on nodes that observe each other. Time until the last survivor's error, with 4 spares:

| Order of the polls | 512 nodes, 0-1 lost (30 seeds) | 1,000 nodes, 0-1 lost (30 seeds) | 700 nodes, 0-2 lost (2 to 4 seeds) |
|---|---|---|---|
| by index | 12.1 to 13.4 s | 18.1 to 19.4 s | 14.3 s |
| every seventh member first, upwards from 0 | 12.6 to 13.9 s | 13.1 to 14.4 s | 15.2 to 15.4 s |
| the spares, then every seventh node downwards (chosen) | 10.4 to 10.9 s | 11.1 to 12.4 s | 11.3 s |

With the first 4 or 8 of 1,000 nodes lost, the chosen order took at most 12.4 s. The restart is unchanged: up to 22.0 s on 512 nodes and 31.5 s on
1,000. Keepalives to a third node would shorten it for this fault only, at the idle cost above.

Jobs of up to 64 members keep the index order, since they gain nothing. With the new order at every size, seeds 1 to 100,000 passed, but the
changed random draws moved the first detection of the seeded defect `without_plan_adoption` to seed 593, outside its quick set of 400. Seeds 1 to 100,000
also pass with the limit; they have at most 27 members, so only the fixed scenarios run the new order.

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

## The fault-free checksum at full size

The cost of a second run of the model was measured with 30 steps, for which every layout printed `checksum=47b8807223562d2b`:

| Machines | `--dims` | ms per step | Core-hours for 20,000 steps |
|---|---|---|---|
| 16 x 8 cores | 8x4x4; 16x8x1 | 321; 290 | 228; 206 |
| 192 x 1 core, 1 rank each | 16x12x1 | 317 | 338 |
| 192 x 1 core, 4 ranks each | 32x24x1; 16x12x4 | 276; 304 | 294; 324 |

I had expected 190 ms on 192 machines. Fewer and larger machines are cheaper, because less of the step is spent waiting for the slowest.

Such a run would have left no machine time for anything else. On one 32-core machine the model needs 1.08 s per step (from a quarter
of the grid), because it streams 107 GB. So I wrote a program that advances 8 steps per pass over its memory, in 512 tiles with wide halos:
`benchmarks/scale/reference_forecast.cpp` in commit 9aae478. It shares the geometry, the initial state, the time step rule and the hash with the
model. Its kernel, data layout and decomposition are its own, and it uses no MPI, so a fault of Libra cannot cancel out. It agreed with the
model after 30 steps of this grid and 48 of a smaller one. `reference_forecast 8192 4096 200 20000 256 8 32` printed
**`checksum=48c14db14727b783`, the forecast's**, after 6,042 s.

While it was tuned it took 240 ms per step, against 145 for its arithmetic at the peak rate measured then; later the same machine needed as little as 125. Software pipelining of the kernel,
running additions on the multipliers, 12 or 16 steps per pass and narrower strips gained nothing; prefetching gained 10%.

## Headroom

**16,000 ranks ran on 800 machines, not on 1,000**: the remaining machine budget did not cover the start of 1,000 or of 900. At 7698cd7,
`-ppn 20 --grid 2560x1600x64 --dims 32x25x20 --steps 300 --checkpoint-interval 50` printed `checksum=e4b852491ca323ff`, as did 8 ranks on one
machine. Node 700 lost its processes and its directory at step 128. All 15,980 survivors named ranks 14000-14019 within 0.6 s. Steps took 67 to 74 ms.

`MPI_Init` took 5.5 s from the last launch, against 0.27 s on 512 machines. Node 0 was that last host, so 799 others were already retrying, over
routes that had never carried a packet. I think that the routes explain it, but there was no budget to separate the causes.

**128 ranks on each of 4 one-core machines** printed `checksum=f87f7736d7365e6c` through a crash (`--grid 1024x512x40 --steps 300`), as did
16 ranks on 16 machines.

## Steps at Juno's pace

The first account scaled the benchmark's step to Juno's, and assumed that replicas mostly use a link that is idle while the model computes: 0.3% for the
stalls, and 7.8% at the worst. **That was wrong.** With 1.08 s of work per step a save delays the steps by 17 s on 16 machines and 24 s on 512, which
is 14 to 20% of two minutes. `replica-compression.md` has the roofline and the remedy. The first two saves of a job cost more (25 and 18 s on 16
machines), because the page cache first has to get its memory from the host.

I also expected that halos could hide behind computation if a machine's ranks finished in turn instead of together. A scratch program changed the
ranks' nice values between steps, on 16 machines with 8 x 60 ms of work; mean ms of 30 interleaved steps each:

| Step | ms |
|---|---|
| the work alone; with the sum | 539; 547 |
| with Juno's faces too | 584 |
| nice values rising by 1 per rank; by 2 | 597; 597 |
| falling by 1; by 2 | 593; 600 |
| equal nice values, and the program works between `MPI_Isend` and `MPI_Waitall` | 585 |

Even perfect overlap gains nothing: the exchange costs processor time on the slowest machine, not waiting. That also bounds the ratio to the floor. By the
roofline in `network-path.md` the floor uses 12.7 ms of a core per step. The benchmark's own writing and checking adds 1.7, which is 1.13 times the
floor before a library has copied one of the 8 MiB of vertical faces.

One of the 16 machines stopped answering during a save, for a reason that I could not see. Libra named its ranks after 10.3 s.
