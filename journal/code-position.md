# Why the same source computed more slowly under Libra

**Problem.** On real machines the forecast took 0.59 s of processor time per rank and step under Libra and 0.53 s under MPICH, also without balancing and checkpoints.

**Cause.** The probe includes `mpix.h` if that exists, which adds code before its inner loop. The loop has 56 bytes. In the executable for MPICH it starts at byte 0 of a 64-byte line, and in that for Libra at byte 56.
The same instructions at eight positions, interleaved in one process, on all 288 cores of 36 AMD EPYC machines:

| First byte | 0 | 8 | 16 | 24 | 32 | 40 | 48 | 56 |
|---|---|---|---|---|---|---|---|---|
| Time, % | 100 | 100 | 104.8 | 105.7 | 104.8 | 104.9 | 104.6 | 104.8 |

One executable of the standard ABI, compiled without `mpix.h`, has the loop at byte 0. The median processor time on 32 machines, in this order, was 0.546 s for MPICH, 0.556 and 0.554 s for Libra without and with balancing,
and then 0.569, 0.555 and 0.571 s. The rest of the first difference is within the machines' drift.

The array's position within a cache line changed the time by up to 3.5% on the one core that I looked at. `mpicc` adds no option that affects code, and `-falign-loops=64` does not move this loop, which is entered by a jump.
Nothing in the library was changed. **Compare libraries with one executable.**
