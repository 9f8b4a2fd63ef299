# Where the time goes at b15c303

The first table, from which this round's work was chosen. It is a record of runs on release b15c303; nothing was rerun for it.

The program is `forecast_probe.c`, a stand-in for the forecast that is kept outside this repository with its two scripts and its traces. It ran with default settings and 105 MB per rank, on separate virtual machines in join mode. Each rank wrote a trace (`TRACE_DIRECTORY`),
`sample_host.py` read each kernel's counters, and `summarize_trace.py` made the table. Each cluster was started once. The network runs on the machines' own cores,
with about 2 ms per round trip. More than 500 machines could not be had, so full size is 3,968 ranks and 416 GB.

## The step

| | Full size: 496 machines, one core and 8 ranks each | Juno's node: 32 machines, 8 cores and 8 ranks each |
|---|---|---|
| Arguments | `130 16 0` | `150 60 0` |
| **Mean step** | **2.89 s** | **1.82 s** |
| Typical step; the slowest of about 140 | 2.78; 5.25 s | 1.74; 3.86 s |
| **Limit** | **1.55 s** | **0.67 s** |
| Step / limit | 1.9 | 2.7 |
| Exchange finished on half; 90%; all machines | 0.05; 0.09; 0.24 s | 0.03; 0.08; 0.12 s |
| Computation finished | 1.57; 1.97; 2.86 s | 0.78; 1.19; 1.80 s |
| Reduction finished | 2.90; 2.92; 3.00 s | 1.82; 1.83; 1.85 s |
| **Long tail of the computation** | **0.89 s** | **0.61 s** |
| Up to the 90% mark: computing; exchanging; on disk; waiting in the reduction | 78; 1; 0; 21% | 57; 2; 0; 41% |
| Cores over the whole step: ranks; agent; kernel, network and sampler; stolen; idle | 49; 0.5; 5; 2; 43% | 35; 0; 0.5; 5; 60% |
| MPICH 5.0.2, 30 steps | not run | 2.11 s (one run), beside Libra's 1.84 and 1.79 s |

The limit spreads each step's work over all cores in proportion to their speed in that step (the harmonic mean of the computation times: 1.50 and 0.65 s), and adds the
plain-TCP floor of the exchange and the sum from `docs/performance.md` (0.05 and 0.02 s). Phase times count from each rank's own start of the step.

**Why the last were last: slower machines.** Every rank has the same work, and each cluster had one processor model.
- One core: 22 different machines were last in 128 steps. The last took 2.83 s, against its own mean of 2.24 s, and got only 1.87 s of processor time. A machine varies by 18% from step to step.
- Eight cores: three machines were last in 118 of 148 steps. Two of them lost 22 and 29% of their time to their hosts; on the third, some ranks ran at half the speed of the others.
  A machine stays slow for a minute or two (autocorrelation 0.66 after 20 steps, 0.34 after 100). **Which of its ranks is late changes with every step** (0.04).

### What could be gained

Replays of the recorded traces (ms of computation, one line per step; one column per machine, or per rank). A policy sees only earlier steps. It knows the spares' speeds and has the best
parameters for the trace, so these are optimistic. Mean seconds of the slowest machine:

| Policy | One core | Eight cores |
|---|---|---|
| as run | 2.84 | 1.79 |
| replace the slowest 5% or 12% once | 2.59, free | 1.66, free |
| swap slow machines for 24 or 4 spares whenever it pays; free moves | 2.37 | 1.20 |
| the same, with a pause of 14 or 6 s per move | 2.67 | 1.35 |
| move single ranks every 20 steps, with a pause of 2 s | 2.57 | |
| balance each machine's cores within the step | | 1.42 |
| **both: balanced cores, and swaps at 6 s** | | **1.10** |

Giving extra ranks to machines that look fast made the step longer (3.06 s), since they do not stay fast. On one core most of the tail is noise that no placement predicts.

## Saves and failures at full size

| | Measured | Limit |
|---|---|---|
| Delay of the steps by one save (three saves) | **20 to 26 s** | the stall, under 0.5 s: its 10 s of processor time fit into the idle time of about 8 steps |
| Until it is confirmed | 34 to 42 s | 13 s of plain TCP on idle machines |
| Its bytes had left half; 90%; all machines | 15; 18; 31 s | |
| A machine's 34 s during a save: ranks; agent; kernel and network; stolen; disk wait; idle | 7.3; 2.7; 7.6; 3.5; 0; 13.5 s | |
| From a machine's silence until stepping, with a spare | **33 s** | 15.3 s of lease |
| The same without a spare | **168 s**, of which 120 wait for a rerun | the same |

A save runs at once on every machine, so it delays the machines that everyone already waits for, while the others idle. With eight cores a save was confirmed after 12 to 13 s, and its delay of about 1 s
was within the noise. The run of 130 steps with two saves and the loss without a spare took 640 s, and ended with the fault-free checksum.

## Other limits, on the 496 machines

One run each. Scatterv shows that a machine can move at least 64 MB/s.

| | 3,968 ranks | 63,488 ranks, 128 per machine |
|---|---|---|
| Launch until all have left `MPI_Init` | | 4.3 s |
| `coastal_model --grid 8192x4096x20`: until stepping; per step | | 11.5 s; 0.21 s (0.05 s on 992 ranks) |
| The same through a killed rank | | the fault-free checksum |
| Report of a ring deadlock | | 4.6 s |
| Halo and sum: small faces; Juno's (floor on another cluster: 16; 47 ms) | 54; 107 ms | |
| Sum of 8 B (floor on another cluster: 10 ms) | 27 to 35 ms | 68 ms |
| `solver`, 30 exchanges and sums | 1.16 s | |
| The incast: 64 KiB from every rank | **17.5 s**, or 15 MB/s | |
| Gatherv; Scatterv of 256 MiB | 7.2; 4.2 s | **24; 12 s** |
| Split; Cartesian reorder; allgather of 16 B | 0.06; 0.07; 0.67 s | 0.5 to 2.0; 2.8; 2.4 s |
| Alltoall of 4 B | 0.58 s | **not finished when the job was ended at 100 s** |

On the 32 eight-core machines, 255 ranks sent 16 x 64 KiB each to rank 0 in 15.4 s. A step of about 80 small dependent exchanges and sums took 1.7 to 2.0 s there, over direct links. That is more than its
1.4 s on the 496 one-core machines, through the agents; the cause is not known.

## What follows

The machines mostly wait, and communication is not the cause. In order of the seconds at stake:

| Finding | Kind | Work |
|---|---|---|
| 0.61 s of a 1.82 s step is the tail of slow cores and machines | tail | balance a machine's cores within the step; move nodes off slow hosts, which needs images |
| A save delays the steps by 20 to 26 s while machines idle | coordination | encode and send in idle time |
| A lost machine costs 33 s, or 168 s without a spare | coordination | fetch during the lease; do not wait for a rerun |
| An incast runs at 15 MB/s on a machine that moves 64 MB/s | coordination | flow control without a round trip per message |

[Runs on real machines](real-machine-runs.md#6-thirty-six-machines-of-eight-cores) has the table for Juno's node shape after core balancing and moves.
