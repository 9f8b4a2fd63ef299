# The coastal model's scheme and kernel

## Problem

The reference application must be a credible model, must show any wrong halo in its checksum, and must fit eight ranks
of 256 x 256 x 25 cells and 8 fields on one core with 4 GiB for 20,000 steps. The goal was 1 ns per cell and field.

## Scheme

- One halo layer, as in Juno's faces, allows a seven-point stencil. Limited second-order schemes need two layers.
- Spalding's hybrid flux came first. In its upwind range the downstream cell has weight zero, so a wrong value in a
  downstream halo would not reach the checksum. The flux now keeps half of the physical diffusion on top of upwinding.
- A land mask has the same flaw for halos on land. Land is therefore an aquifer with weak diffusion, which also leaves
  the kernel without masks.
- Concentrations have a background of 1. Diffusion into zeros would produce subnormal numbers.
- Terrain-following layers and separable streamfunctions give a 3D flow without divergence from eight 2D arrays.
  Three stored velocity fields would quadruple the memory of a one-field run.
- The update is in place, with one plane of stored fluxes, and halos are separate arrays. The state is exactly 105 MB
  for 8 fields; padded, double-buffered fields would take 230 MB.
- The model has its own sine, because the C library's differs between versions and processors.

## Kernel

Nanoseconds per cell and field, on one hardware thread of a shared 2.8 GHz EPYC virtual machine. Its load changed
timings by up to 2x, so the early rows, which are single runs, show only the trend. For scale, `x += 1` over 105 MB
took 0.55 ns per value.

| Change, cumulative | 256x16x25, in cache | 256x256x25, 8 fields |
|---|---|---|
| one AVX2 loop per flux direction, then an update loop | 3.3 | 3.9 |
| AVX-512 version | 2.9 | 3.7 |
| y flux, z flux and update in one loop | 2.0 | 3.5 |
| cache-line alignment and huge pages | 2.3 | 2.5 |
| prefetch a whole row before each row (dropped) | 2.2 | 2.5 |

The last changes were run alternately, three times; these are the medians of each run:

| Version | 256x16x25 | 256x256x25 | the same, 8 fields | 128x128x100, 8 fields |
|---|---|---|---|---|
| last row above | 1.86, 1.12, 1.11 | 3.97, 1.81, 1.83 | 3.56, 1.99, 1.88 | 2.61, 1.64, 1.50 |
| one table for the 2D arrays, one prefetch per vector (kept) | 1.11, 1.38, 1.11 | 2.13, 1.71, 1.50 | 2.01, 1.76, 1.70 | 1.39, 1.28, 1.22 |
| the same with AVX2 only | 1.66, 1.66, 1.71 | 2.18, 2.11, 2.05 | 2.00, 1.88, 1.94 | 1.77, 1.57, 1.67 |

The table alone gained between nothing and 18%; the prefetch inside the loop gave the rest. A wrong guess was that the
virtual machine serialized loads behind stores: grouping the stores of a test loop gained little.

The goal is missed by 1.2x to 1.7x. The stencil alone costs 1.1 ns in cache. Blocks of 25 layers also read the 4 MB
table once per field, without a prefetch, which is the next thing to try.

The loop over x faces began at index 1, so all its accesses were misaligned, and it limited the same conductances in every
layer. Milliseconds for 8 blocks of 256x256x25 on one core of a later EPYC, run alternately:

| Version | Runs |
|---|---|
| before | 24.8, 30.0, 24.0 |
| the first cache line peeled off | 19.2, 17.2, 28.2 |
| also one set of limited conductances per plane (kept) | 17.6, 26.9, 18.4 |

The slow runs coincide with a slow `x += 1`, which took 4.4 to 9.9 ms. Computing the x fluxes one row ahead gained nothing.
