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
