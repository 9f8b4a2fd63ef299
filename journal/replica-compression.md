# Compressing replicas

**Problem.** On one-core real machines a save of 105 MB per rank delayed a model with 1.08 s of work per step by 17 s on 16 machines and by 24 s
on 512. With a save every two minutes that is more than all halo exchanges cost.

## Roofline

16 machines with nothing else to do, 840 MB each, sent to the next machine:

| Program | Seconds |
|---|---|
| plain TCP, no disk | 19.9, 19.5 |
| and both copies written and synced, after two rounds of warm-up | 20.2, 19.3 |
| the same with `O_DIRECT` | 19.7, 21.2, 22.0 |
| Libra, third to fifth save | 22.6, 23.0, 27.0 |

During such a save a slow machine spends 9 s of processor time in the network below TCP and 2 s in the agent, and loses 1 to 5 s to its host. With a model
running it is idle for under 2 s of the save. So pacing the replicas cannot gain much, `O_DIRECT` gains nothing, and only fewer bytes help.

## Codecs

Compressed size in blocks of 256 KiB. "Order" is that of the differences between consecutive 64-bit words. The MITgcm data are the restart files of
its verification cases.

| Data | Blosc: shuffle and LZ4 | The same after order 1 | Shuffle and zstd after order 1 | Own codec |
|---|---|---|---|---|
| `coastal_model`, a block of the large grid at step 0 | 0.75 | 0.66 | 0.65 | 0.57 |
| the same, 512 x 256 x 25 at step 1,000 | 0.75 | 0.70 | 0.72 | 0.73 |
| MITgcm, global ocean | 0.52 | 0.54 | 0.47 | 0.50 |
| its tracers | 0.48 | 0.48 | 0.43 | 0.44 |
| `isomip`; `lab_sea`; a gyre | 0.44; 0.43; 0.46 | 0.43; 0.50; 0.47 | 0.47; 0.33; 0.44 | 0.54; 0.41; 0.52 |
| `atm_gray`, an atmosphere | 0.89 | 0.88 | 0.87 | 0.95 |
| GB/s on a loaded machine: compressing; decompressing | | 0.5-1.5; 1.0-3.0 | 0.2-0.4; 0.4-1.0 | 2.7-4.0; 3.4-6.1 |

Processor time is the scarce resource, and Blosc would add itself and four compression libraries to a static link, so the small codec was chosen. It sends
each difference without its leading zero bytes, and a sample picks the order and the alignment. Its speeds include a checksum of the original at both ends:
without it, a defect of the codec would be noticed only when the replica is the last copy. Random data passes at 47 GB/s.

Files stay uncompressed: the disk was not the limit, and the format stays as it is. Most of the ocean data's gain is land. Four-byte values were not measured,
and should gain only on land.

## Result

The delay of the steps per save in seconds, on 16 machines, in turn within one job:

| Replicas | Runs | Until confirmed, and one more step |
|---|---|---|
| not compressed | 16.8, 17.1, 16.8 | 27.9, 30.6, 27.9 |
| MITgcm's global ocean (0.50) | 10.4, 9.4, 10.2 | 20.2, 19.3, 20.0 |
| `coastal_model` (0.77) | 13.5, 14.1, 12.1 | 25.8, 27.6, 21.9 |

Replacing a machine took 34 s with `coastal_model --fields 8` on 15 machines. The 47 s of `recovery-time.md` were on 32 others, and before the changes of that
entry, so the difference is not this change's alone.

## Fast links

Over loopback, with 420 MB per node, compression only costs. A blocking save of the benchmark, whose state shrinks little, in ms, alternately:

| Version | Without compression | With |
|---|---|---|
| always compress | 620, 620, 678 | 909, 900, 868 |
| only while the batch has moved at under 250 MB/s (kept) | 654, 615, 716, 713 | 734, 744, 705, 670 |

The fill of the window would have been a signal without a clock. It was not tried: on a one-core machine the network runs before the storage thread, so
the window can be empty just where compression matters.
