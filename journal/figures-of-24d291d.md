# The figures on real machines of release 24d291d

The manual had these until the runs with images replaced them. They were not measured again.

## Real machines

Separate hosts, themselves virtual machines, with about 2 ms per round trip and 40 to 100 MB/s, where sending uses the machine's own processor. Their speeds differ
by up to a factor of 2, and drift by a fifth within minutes.

A six-neighbour exchange and one sum, with a column of 8 ranks per machine. The [floor](../docs/benchmarks.md#the-network-floor) is one
process per machine that moves the same bytes between machines over plain TCP, with its best schedule. MPICH runs over UCX, and
yields its core except with Juno's faces on 8 cores. Mean ms per step:

| Machines | Faces | Libra | Floor | Libra / floor | MPICH |
|---|---|---|---|---|---|
| 16 x 8 cores | small | 7.5 (5.9–9.0) | 6.9 (5.0–8.6) | 1.09 | 12.0 (11.6–13.8) |
| 16 x 8 cores | juno | 19.6 (19.4–24.0) | 22.2 (18.3–30.0) | 0.88 | 27.6 (26.1–33.5) |
| 64 x 1 core | small | 12.2 (11.1–12.7) | 9.3 (9.2–9.5) | 1.32 | 58 (50–58) |
| 64 x 1 core | juno | 50.8 (49.9–55.4) | 34.6 (33.6–38.5) | 1.47 | 90 (two runs) |
| 512 x 1 core | small | 21.0 (20.6–22.2) | 16.2 (15.2–17.6) | 1.29 | |
| 512 x 1 core | juno | 68.7 (65.4–69.6) | 46.9 (43.2–52.0) | 1.47 | |

On one core the ranks' own work is in series with the network, and the slowest machine sets the step. With Juno's faces most of
the distance to the floor is the two vertical faces of each rank, which stay on the machine and which the floor does not have:
without them the step on 64 machines is 1.13 times the floor. The p99 is 1.7 to 2.1 times the mean on 16 and 64
machines, and 2.0 to 2.5 times on 512; the floor's is 1.7 to 3.0 times its mean.

On 16 machines with 8 cores each:

| Case | Libra | Plain TCP |
|---|---|---|
| 8 ranks per machine: an exchange of 200 B with eight neighbours and a sum, ms | 4.5 (4.2–8.9) | 4.1 (3.3–7.3) |
| 128 ranks per machine: `MPI_Gatherv` of 128 MiB, s | 0.24–0.30 | 0.22–0.27 |
| `MPI_Scatterv` of 128 MiB, s | 0.17–0.34 | 0.16–0.22 |
| 64 KiB from every rank, received rank by rank, s | 0.49–0.66 | 0.22–0.27 |
| `MPI_Alltoall` of 4 B; 136 B, s | 0.03–0.05; 0.21–0.47 | |

### Saves and restarts

A stencil model with 8 ranks of 105 MB on each of 32 machines, a fixed amount of arithmetic per step (1.0 s on eight cores, 1.5 s on one), and nonblocking saves of a
state that compresses to 0.81. It ran alternately with release f333647, which sends a whole copy to the next node, three times each. Seconds, as median and range:

| Measurement | 8 cores | 8 cores, f333647 | 1 core | 1 core, f333647 |
|---|---|---|---|---|
| from a save to the step that sees it confirmed | 6.0 (5.9–6.3) | 21.3 (17.1–30.0) | 28.6 (24.8–29.7) | 52.3 (50.5–64.4) |
| total delay of the steps per save | 1.1 (0.9–1.3) | 1.8 (1.1–2.0) | 17.6 (15.9–17.9) | 24.5 (22.5–30.7) |
| from the loss of a machine until stepping | 16.6 (16.2–16.6) | 25.3 (22.7–27.8) | 36.4, one run | 29.6, one run |
| the same for three consecutive machines | 16.5 (16.5–17.0) | not survived | 33.6, one run | not survived |
| from a rank crash until stepping | | | 4.7 and 6.4 | 5.7, one run |

Plain TCP moves the same bytes from each idle machine to nine others in 5.2 s (4.3–6.4) with eight cores, and in 13.0 s (11.7–13.4) with one. On a second set of eight-core
machines a save took 6.3 to 8.1 s. f333647 ran with `--network agent` on eight cores, since its direct links slow this model.

Of a replacement on eight cores, 15 s are the old node's [lease](../docs/fencing.md), during which the spare gets its shards. On one core the repair of the redundancy, which costs
about as much as a save, competes with the ranks' start. A restart waits for the slowest machine, so expect more in larger jobs.

## The forecast

The runs on 512 machines in this section used whole copies on the next node and no leases. Saves and restarts has today's costs.

`coastal_model --grid 8192x4096x200 --dims 32x16x8 --steps 20000 --checkpoint-interval 700 --timeline` on 512 one-core real
machines with 8 ranks each and 8 spares; one run, in which nobody intervened except to start the machines that had lost power.
It ended with `checksum=48c14db14727b783` after 3,328 s. That is the fault-free checksum: a separate program, with its own kernel and
decomposition and without MPI, computed the same on one machine (`journal/scale.md`).

Every survivor's error named the right ranks, and there was no other report. Seconds from the start of the fault:

| Fault | Last error | Stepping again | Steps recomputed |
|---|---|---|---|
| a rank is killed | 0.7 | 3.1 | 159 |
| a rank is paused | 10.3 | 12.9 | 131 |
| a machine is paused for 7 s; cut off for about 7 s; loses all that it sends for 7 s | none | | |
| a machine is cut off | 14.8 | 20.0 | 226 |
| four machines, two of them neighbours, lose power during a save and return after 15 s | 12.4 | 22.3 | 701 |
| node 0 is destroyed with its disk | 13.8 | 19.7 | 250 |

| Part | Seconds |
|---|---|
| computing, on the slowest machine: 48 ms per step | 960 |
| communication, and waiting for machines that are late: 99 ms per step | 1,980 |
| 28 saves of 13 MB per rank, each with 0.35 s of stall and 2.7 s of slower steps | 86 |
| 5 failures: 78 s until stepping, and 1,467 steps again | about 300 |

### At Juno's pace

`mpi_benchmark compute:135000 save:104857600:juno:columns:135000` gives each one-core real machine 1.08 s of work per step and
saves 105 MB per rank. The 512 machines ran it once, with 6 timed steps and 3 saves; the 16 ran it and variants of it with other data.

| Measurement | 512 machines | 16 machines |
|---|---|---|
| the work alone, on the machine that loses the most time to its host | 1,524 ms | 1,154 ms |
| what the halo exchange and the sum add to it | 167 ms | 66 ms |
| a save: stall; until confirmed; total delay of the steps meanwhile, without compression | 0.34; 49; 24 s | 0.19; 28; 17 s |
| that delay with [compression](../docs/checkpoint-format.md#fragments): a field of `coastal_model`; an ocean state of MITgcm | | 13; 10 s |

The network of these machines runs on the cores that compute, so neither a halo nor a save can hide behind computation. Plain TCP
needs 20 s to send a machine's 0.84 GB to the next one, and an undisturbed save 23 s.

Projected to six hours of work:

| Part | Seconds | Share |
|---|---|---|
| 20,000 exchanges of 69 to 167 ms; the floor's would take 47 ms | 1,380 to 3,340 | 6 to 15%; the floor 4.3% |
| a save every 2 minutes, at 15 s (with the gain of MITgcm's state) to 24 s | 2,700 to 4,400 | 12 to 20% |
| instead, a save every 15 minutes | 360 to 580 | 2 to 3% |
| a failure, with a save every 2 minutes: up to 28 s until stepping, and on average 110 s of steps again | 138 on average, and up to 199 | |

With a save every 2 minutes Libra would thus add 19 to 36% on these machines. The total is smallest at an interval of about
sqrt(2 x the cost of a save x the mean time between failures): 15 minutes for one failure per forecast.

## Measurements

One-core real machines in join mode, with the commands above; one run each.

| Measurement | 4,096 ranks on 512 machines | 16,000 on 800 | 512 on 4 |
|---|---|---|---|
| from the last host's launch until every rank has left `MPI_Init` | 0.27 s | 5.5 s | 0.63 s |
| CPU use of an idle node's ranks, agent and launcher, on average | 0.44% of a core; at most 0.86% | 0.78% | 1.9% |
| memory (PSS) of an idle rank; of an agent; of the busiest agent, MiB | 1.0; 2.5; 4.0 | 1.1; 2.7; 4.4 | 0.4; 2.1; 2.1 |
| report of a deadlock in a ring of all ranks | 2.0 s | 2.6 s | 1.8 s |
| symmetric exchange of 128 KiB: with new connections; the fifth time | 314; 52 ms | | 774; 413 ms |
| broadcast, back to back: 8 B; 1 MiB | 2.4; 109 ms | | |
| 64 KiB from each rank to rank 0: its memory growth | 1.5 MiB | | |
| restoring 105 MB per rank (430 GB) from the nodes' own copies, just after the save | 0.6 s | | |

On the 800 machines node 0 was launched last, and the job was their first traffic.

Performance has a whole forecast through failures on 512 machines, and the cost of its saves.
These shorter runs of `coastal_model` also ended with the checksum of a fault-free run on another decomposition:

| Ranks | Nodes | Failure | Until stepping again |
|---|---|---|---|
| 130,944 | 496 real machines | a machine is destroyed (9ae02603) | 35 s |
| 16,000 | 800 real machines | all processes of a host are killed; it rejoins after 2 s without its checkpoints | 7.3 s |
| 512 | 4 real machines | a rank is killed | 1.3 s |
| 8,000 | 1,000 virtual nodes of one machine | a rank is killed | |

On 500 machines (9ae02603), as the median of four calls, in seconds:

| Case | 8 ranks per machine | 128 ranks per machine | Plain TCP |
|---|---|---|---|
| `incast:65536` | 2.7 | | 1.2 |
| `gatherv:268435456` | 1.8 | 2.1 | 1.2 |
| `scatterv:268435456` | 1.1 | | 1.0 |
| `alltoall:4` | | 3.6 | |
