# Checking benchmark data without timing the checks

A benchmark has to prove that its data arrived, but hashing every word of a 512 KiB face costs more than moving it, and
would pull every ratio towards 1. Constant or zero payloads are no alternative: they hide stale and misplaced data.

**Messages.** A timed step writes and checks one word per cache line, with a value that depends on the step and the
sender, so every line still moves between cores. Untimed steps around the loop check every word against seeded noise.
Words are integers below 2^53, which makes sums exact in any library's reduction order.

**Models.** Three checks were considered; only the last was built.

| Check | Drawback |
|---|---|
| a serial reference run | its cost grows with the rank count and the calibrated step count |
| a conserved sum | misses ghost cells in the wrong order |
| an eigenfunction of the stencil, modulo 2^64 | the computation is in integers, not floating point |

The eigenfunction gives every cell a known value at every step, and the stencil is invertible, so errors persist until the
final comparison. One bit flipped in one ghost cell per rank, once, through the profiling interface, gave 733 to 10,727
errors in each of the four workloads on 5 ranks.

The checks also found that Intel MPI 2021.17 returns wrong data or crashes in the persistent gather, scatter and allgather
cases on 4 ranks, which the other libraries pass. The harness therefore drops a peer from one case, not from the suite.
