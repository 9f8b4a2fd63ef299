# Shared-memory transport

**Problem.** A ring per pair of ranks is the fastest layout, but costs O(ranks²) memory per node and O(ranks) polling. One
queue per receiver is bounded, but every send pays a compare-and-swap on a contended line (500 ns round trip between core
complexes on the development machine).

**Chosen.** Both. A sender starts on the receiver's shared ring and, after 8 packets, claims one of 32 private lanes. The
switch is itself a packet on the shared ring, which keeps the order. A halo code has at most 26 neighbours, so it runs on
lanes only; an incast of 4,000 ranks runs on the shared ring and adds no memory per sender.

Payloads up to 16 B lie in the slot's cache line, up to 8 KiB in the ring, and above that in one of 64 blocks that the
receiver owns. An unexpected message keeps its block (48 at most), which saves the copy to the heap in the common case that
a halo arrives just before its receive is posted. The lowest free block is taken, to keep the working set small.

**Resident memory.** A rank that writes to 4,000 mailboxes maps a few pages of each, which alone would break the 16 MiB
incast bound as measured by RSS. It therefore unmaps all but the latest 256.

**Wake-ups.** A sender publishes without a fence and then reads the receiver's doorbell. A wake-up can be lost in a window of
nanoseconds; the first sleep is 4 ms, which bounds the cost. A fence per message was not worth avoiding that.

The options were chosen from estimated costs; a ring per pair was not built.

## The path of a small message

Instructions by callgrind for one 8-byte message to the same rank, with windows of 8:

| Part | Before | After |
|---|---|---|
| `MPI_Isend` | 510 | 360 |
| `MPI_Irecv` | 340 | 240 |
| poll, match and copy | 420 | 295 |
| `MPI_Waitall`, both requests | 380 | 320 |
| all, with the caller | 1,693 | 1,253 |

The gain comes from a flattened path for eager sends into a lane, an intrusive list of posted receives, and error paths out of
line. `solver` on 24 ranks went from 358, 338, 375 µs to 304, 286, 324. Link-time optimization was not tried.

The profile then showed stalls instead of instructions: GCC 12 built the header on the stack and copied it with wide loads, merged
loads of fields that had just been stored, emitted `rep movsq` for a copy of bounded size, and divided to get the credit threshold.
Removing these took them out of the profile, but the time per message stayed within the noise: 144, 159, 178 ns before and 153, 171,
151 after (217, 164, 215 at the start).

**Message rate.** The receiver executes about 680 instructions per message, and this machine sustains about 8 per nanosecond. That
is the measured 80 to 100 ns; twice UCX's rate would need about 400.

**Unexpected messages.** A payload of up to 16 bytes now waits in its queue entry, without an allocation. Among 10,000 entries
that gained nothing measurable (83 to 207 ns before, 61 to 164 after, UCX 42 to 91), nor did stored hashes with adjacent buckets
for consecutive tags (93 to 133, not kept). A match among 10,000 posted receives was 215 to 317 ns before and 236 to 472 after, UCX
191 to 277.

## Cache-line transfers of the small halo

A rank sends and receives 6 x 33 lines per step. The roofline is a throwaway program with bound threads, one flag per face and a
flat barrier; µs per step:

| Method | 8 ranks | 32 ranks |
|---|---|---|
| the barrier alone | 1.6, 1.2, 1.1 | 9.6, 2.9, 3.4 |
| two plain copies | 7.6, 7.7, 7.5 | 16.1, 15.3, 17.4 |
| `prefetchw` of the next payloads during the barrier | 6.2, 6.9, 6.8 | 14.6, 17.5, 15.2 |
| the receiver flushes the lines it has read | 7.6, 7.8, 7.5 | 23.8, 21.3, 21.5 |
| non-temporal stores | 6.8, 6.8, 6.6 | 13.9, 11.3, 11.9 |
| the same, prefetching all arrived payloads | 5.6, 6.0, 6.0 | 16.0, 12.7, 13.1 |
| the same, with one fence for all faces | 4.3, 5.1, 5.2 | 22.9, 17.8, 18.0 |

On 32 ranks the best row moves 790 KB through memory in 8 µs, the machine's bandwidth. Twice Intel MPI's speed would be 4.8 and
7.9 µs, which only the last row approaches, on 8 ranks; it would hold a message back until the sender's next call. In Libra a step
of 6.4 µs on 8 ranks has 0.2 in `MPI_Irecv`, 2.0 in `MPI_Isend`, 2.1 in `MPI_Waitall` and 1.9 in the allreduce; one of 13.6 µs on 32
has 0.2, 3.7, 4.3 and 3.9. Its p99 on 32 ranks is six times the mean, as is Intel MPI's.

In Libra, alternating within one job, medians of 21:

| Change | Case | Without | With |
|---|---|---|---|
| the slot prefetch from the third packet of a burst only (**kept**; timed by turning it off) | round trip between complexes | 1.11, 1.23, 1.14 | 0.96, 1.05, 0.99 |
| no slot prefetch at all | 64 messages between complexes | 8.4 | 15.9 |
| prefetching all arrived payloads | 8 ranks | 9.8, 9.9 | 10.3, 9.9 |
| the same after each send | 8 ranks | 10.3 | 10.2 |
| `prefetchw` of the next payload | 8 ranks; 24 ranks with 192 B | 9.3; 7.7 | 9.8; 7.6 |
| no fence after non-temporal stores (incorrect; a bound) | 8 ranks | 9.7, 9.6 | 9.1, 9.1 |
| spinning without `pause` | 8 ranks | 10.3 | 10.2 |
| prefetching slots further ahead, at both ends | 64 messages | 8.4 | 8.1 |

## What a match among 10,000 entries costs

The receiver's timed part of the `match` case under callgrind, per message, with a simulated 512 KiB cache:

| Queue | Libra: instructions; cache misses | Open MPI with UCX |
|---|---|---|
| unexpected | 708; 1.5 | 462; 4.4 |
| posted | 980; 13.7 | 348; 16.8 |

Libra misses the cache less and executes more. At the 8 instructions per nanosecond above, the instructions alone are 88 and 122 ns, which
is all of the unexpected case and two thirds of the posted one. The counts do not say which part of the surplus is the index that serves
wildcards in O(1), where UCX takes 12 to 25 µs, and which is credits and checks.
