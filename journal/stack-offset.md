# One stack offset for all ranks

**Problem.** With [balanced cores](core-balance.md), about one host in 14 still had a slowest rank at 1.21 to 1.26 times its mean, for a whole run. I first took that for a host on which the balancing had stopped.
The traces showed one rank that needed 25% more processor time in every step, on every core: about 1 rank in 110. The first trace of 256 ranks has two of them, at 1.24 and 1.26, hidden by the noise of the cores.
So nearly every job of 256 ranks, and every larger one, ran at the speed of such a rank. An image preserves it, so no move helps.

**Cause.** The kernel starts each stack at a random multiple of 16 bytes. The probe's loop copies between a row on the heap and an array on the stack. One process on an AMD EPYC machine timed it at all 256 offsets within a page:

| Offset of the array | µs |
|---|---|
| 0 and 2048, where it aliases the rows | 626, 627 |
| 32 bytes below those | 581, 607 |
| other multiples of 32 | 503 to 561 |
| the rest | 476 to 526 |

On an Intel Xeon no offset stood out. The heap, mappings and other threads' stacks have fixed offsets within a page already.

| Option | Verdict |
|---|---|
| `personality(ADDR_NO_RANDOMIZE)` | Gives up all randomization, and the offset would still follow the length of each rank's environment |
| One fixed offset | One program in a hundred would always be slow, also on a few ranks, where it rarely is now |
| `__libc_start_main` in the MPI library | Programs would bind to it at link time, and the loader may find the C library first |
| `__libc_start_main` in the preloaded library, with an offset per series (kept) | No job is slower in expectation. Only jobs with `--checkpoint-dir` have that library |

**Open.** Jobs without `--checkpoint-dir` need a preloaded library of their own for this.
