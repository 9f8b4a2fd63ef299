# Placing ranks on cores

Figures are µs per step on a 32-core virtual machine, from alternating runs; faces are small unless named.

## Two ranks on one core

With 32 ranks the step took anything from 15 to 85 µs, and binding removed the spread: the kernel leaves two polling ranks on one
core. Binding by default would confine a program's threads and defeat the load balancer. Instead a waiting rank of a job that
fills its host checks its core every 10 ms, and if displaced binds itself for an instant.

| Ranks | Neither | Returning to the home core | Bound |
|---|---|---|---|
| 32 | 34.0, 58.1, 46.7 | 20.1, 14.4, 14.8 | 22.7, 14.4, 13.2 |
| 256 | 352, 309, 311 | 364, 254, 236 | 288, 238, 247 |

On 32 virtual nodes of one rank, home cores took the step from 546, 615, 749 to 509, 607, 487, and with each data thread on its
rank's core to 389, 321, 304. With 8 ranks on 32 cores about one run in eight had an 8-byte allreduce of 10 to 19 µs instead of 1,
which looks like the same collision, so such a rank now leaves a core that a lower rank uses; that rule was not timed by itself.

The effect on uneven loads with more ranks than cores has not been measured.

A rank with a core of its own now checks every millisecond, after barriers on 32 ranks showed episodes of 10 ms at 57 µs
instead of 2. The gain was within the noise of the mean.

## Pairs on cores that share a cache

**Problem.** A cache line's round trip takes 120 to 190 ns to 3 or 4 of the other 31 cores and 470 to 600 ns to the rest. An
8-byte ping-pong took 0.17 or 0.5 µs, by chance.

I expected adjacent core numbers to be close, since the peers had been fast on cores 0 and 1. They are not. The hypervisor does
not pin its virtual processors: core 0 was close to 3, 7, 10 and 19, and a few seconds later to 9 and 11. With all cores busy they
formed 10 to 13 groups, and a few changed their group every 150 ms. So neither the reported topology nor a measurement at start-up
helps, and bound peers are fast in about one run in four.

A throwaway program without a library compared the options for small faces:

| Option | Ranks | Without | With |
|---|---|---|---|
| all ranks sorted by measured groups | 32 | 14.5, 13.5, 12.5, 13.7 | 12.2, 9.8, 16.2, 14.3 |
| each rank tries cores until it is close to the previous rank | 8 | 6.9, 5.7, 5.7, 6.1 | 5.8, 5.9, 6.2, 6.3 |

The chain needed up to 60 moves per rank, and its groups broke up again. **Chosen:** fixed pairs, 2k and 2k + 1. They settle
independently, and in a block decomposition they share the faces of the last axis. Choosing partners by traffic was not built.

| Case | Without pairing | With |
|---|---|---|
| ping-pong, 8 B | 0.21, 0.53, 0.55, 0.17 | 0.20, 0.20, 0.20, 0.22 |
| ping-pong, 32 KiB | 3.3, 5.3, 5.9, 2.5 | 2.9, 3.0, 3.2, 2.8 |
| 8 small | 8.7, 9.7, 7.7, 9.4 | 8.3, 7.6, 7.5, 8.2 |
| 8 juno | 269, 347, 320, 321 | 195, 178, 225, 194 |
| 8 datatype | 434, 533, 460, 490 | 315, 454, 285, 395 |
| 32 small | 15.9, 13.3, 128, 15.6 | 15.8, 14.2, 12.4, 13.6 |
| 32 juno | 700, 659, 1,990, 753 | 469, 443, 747, 473 |
| 32 datatype | 941, 1,110, 1,820, 2,180 | 823, 932, 657, 2,030 |
| 24 `solver` | 292, 257, 297, 299 | 292, 281, 301, 293 |

Two ranks settled within 11 ms in eight runs of eight, so a benchmark of a few milliseconds sees the search.

What went wrong on the way:

- A timed load sometimes reported distant cores as close, probably after a prefetch. A timed atomic increment takes 0 to 40 ns
  within a complex and 120 to 160 ns across; a threshold of 120 ns was marginal, and it is now 70.
- With a budget of moves per rank, p99 on 8 ranks rose from 18 to 51 µs: each move stalls all ranks. With one budget per node,
  charged by measured time, it is 16.
- Requiring no runnable thread but the ranks often blocked the search on an idle host, so an eighth of the spare cores may be busy.
- The even rank moves too, though rarely, because its complex may have no spare core.

The gains are those of this hypervisor. Hosts with several NUMA nodes were covered by unit tests only.
