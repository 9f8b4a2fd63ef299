# Cartesian mapping

## Problem

MPICH and Open MPI ignore `reorder`, so a node holds a row of the grid: with 8 ranks per node on 16x16x16, 34 of its 48
faces leave the node, against 24 for a 2x2x2 tile. Each rank must compute the same mapping without communication, for
any node size, and get it again after a restart on another number of nodes.

## Options

All figures are counted faces or bytes between nodes, relative to the parent's order, and not timings.

1. **Equal boxes that factor the node size** (Gropp's nodecart). It needs equal nodes whose size factors into the
   grid. On 127x126 with 1,000 nodes no box fits, and it leaves 100%. Not built on its own; it is a special case of 3.
2. **A graph partitioner.** Not built: a restart would depend on the exact results of an outside library's version.
3. **Strips** (chosen). Divide all axes but one into strips, order the positions back and forth along the remaining
   axis, and cut that order at the node boundaries. This contains every box tiling, and uneven nodes cost one partial
   layer each. An estimate selects the best exact tiling and 12 inexact layouts, whose cuts are then counted exactly,
   beside that of the parent's order.

| Grid | Nodes | Faces | Strips | Strips without the extents |
|---|---|---|---|---|
| 64x64x1, periodic | 512 | equal | 67% | |
| 16x16x16, periodic | 512 | equal | 71% | |
| 128x125, periodic | 1,000 | equal | 47% | |
| 127x126, periodic | 1,000 | equal | 47% (8,056 faces; the lower bound is about 8,000) | |
| 32x25x20, periodic | 1,000 | equal | 62% | |
| 32x25x20, periodic | 125 | equal | 53% | |
| 64x64x1 | 512 | 8192x4096x200 | 79% | 100% |
| 64x32x2 | 512 | 8192x4096x200 | 79% | 79% |
| 16x16x16 | 512 | 8192x4096x200 | 100% | 358% |

## What did not hold

- **A compact tile is not always a gain.** In the last row the horizontal faces are 20 to 40 times larger than the
  others, and the parent's order already keeps them on the node. Cubic tiles send 3.6 times as many bytes. That is why
  the extents are an info key, and why the parent's order is always a candidate.
- **Strips are not optimal.** Exhaustive search on 180 cases of up to 12 ranks and 3 nodes finds the same cut in 178.
  The other two are one case transposed: a periodic 3x4 grid with face weights 5 and 1, where strips cut 28 and the
  optimum is 25.

## Restart

A checkpoint records the placement (one integer per node) instead of each communicator's mapping, because a program
usually creates its grid before it calls `MPIX_Checkpoint_restore`. The price is that the mapping function is part of
the checkpoint format; a test pins its results.
