# The stall of an image, and its memory

## Problem

The ranks stood still for 2.1 to 2.3 times a `memcpy` of their state, and for 0.3 to 0.7 s when an image followed another at once. All figures are from a virtual machine with a load of 130 to 200, on cores that other
work used only at idle priority.

## The copy

For 100 MiB on one core, in ms of CPU time, as medians of 11:

| Change | Before | After |
|---|---|---|
| non-temporal copy of four pages at once; `memcpy` takes 18.1 | 20.7 | 16.3 |
| a read of `smaps`, with the previous image in huge pages | 4.7 | 0.7 |
| the first image: `pwrite` and mapping, against `MADV_COLLAPSE` and the copy | 94 | 57 |

My first version collapsed one huge page at a time, and the first stall rose from 110 to 290 ms. I had measured CPU time, and each call waits for all processors. In wall time the first image takes 123 to 198 ms with
50 calls, 72 to 96 with 10, and 56 to 62 with one. It now makes about four.

A trace also showed the first woken rank displacing the agent for 5 ms, before that had asked the second rank for its copy. A rank now yields once before it copies.

## Back-to-back images

The frozen ranks waited for the storage thread, which was deleting the checkpoint before the last.

| Option | Verdict |
|---|---|
| Start the next round after the deletion | The nodes delete at different speeds, and a repair or a sync blocks that thread too. Not built |
| Unlink an open file, and close it on another thread | NFS then keeps the directory, and the space is free too late. Not built |
| A thread of its own for the capture's files and output (chosen) | The output is now also captured while the ranks copy |

## Memory

The segment, which holds windows, and up to 256 MiB of carried files per rank were copied to the agent's heap, outside the budget. They now go to the disk like the ranks' images.
A program may also need its peak again, so the budget leaves each rank the difference between its `VmHWM` and its size. A peak that first occurs during a save is still unknown;
half of the spare memory is left for it.

## Result

`image_stall 105`, old and new alternately, three runs each. The old build has the layers, but none of the above.

| Ranks and cores | Interval, s | Later stalls over `memcpy`, old | New | First stall in ms, old | New |
|---|---|---|---|---|---|
| 2 on 2 | 0.7 | 2.43, 2.36, 2.30 | 1.65, 2.08, 1.51 | 113, 91, 88 | 87, 86, 116 |
| 3 on 3 | 0.01 | 1.99, 1.46, 1.27 | 1.30, 1.24, 1.15 | | |

In the second row the saves also slow the `memcpy`. The first image of an attempt still takes about five times a `memcpy`, since it allocates the copy.

With 8 ranks of 105 MB on a quiet 32-core Xeon (2c36096, three runs), later stalls had medians of 35 to 39 ms, or 1.52, 1.53 and 1.66 times a `memcpy`. The first took 74 to 89 ms, or 3.5 times.

## Allocating the first image ahead

On 496 virtual machines the first image of an attempt stalled the job for about 10 s: fresh pages cost the slowest machine that much, and all waited for it.

| Option | Verdict |
|---|---|
| `fork`, and copy on write | The ranks rewrite their state in the next step, so the same fresh pages would be allocated then, one fault each, and at every image. Not built |
| A thread at idle priority | While it starves it would hold the agent's address space lock. Not built |
| Chunks of 8 MiB on the capture thread, while a core has been idle for 50 ms (chosen) | Huge pages where the kernel has them. A job without idle time allocates in the stall, as before |

The rule for memory is the one for keeping an image's pages, with a margin. Each move starts an attempt, so a host whose ranks stay now keeps its files; otherwise every move would make the next image a first one everywhere.

`image_stall 105` with 2 ranks on 4 cores of a heavily loaded machine, alternately. A first image after 2 s, before the allocation begins, stalled them for 59, 328 and 77 ms. One after 7 s took 38, 39 and 43 ms,
or 2.4 to 3.0 times a `memcpy`; the second images of those six runs took 22 to 42 ms.
With 8 ranks on a quiet 32-core EPYC, a first image after 5 s took 59.6, 57.6 and 54.3 ms: 1.95, 2.08 and 1.72 times a `memcpy`, beside 1.94, 1.77 and 1.58 for the second.
