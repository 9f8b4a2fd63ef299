# What the fixes cost the message path

24d291d against d2fb36e on an otherwise unused 32-core virtual machine, five alternating runs; median and range. The halo figures are the mean µs per step of
`mpi_benchmark halo:small halo:juno --seconds 1`.

| Layout | Faces | 24d291d | d2fb36e |
|---|---|---|---|
| 8 ranks | small | 6.1 (5.6–6.7) | 5.9 (5.6–6.7) |
| 8 ranks | juno | 179 (160–245) | 163 (159–210) |
| 32 ranks | small | 13.7 (12.0–21.5) | 14.3 (12.5–18.9) |
| 32 ranks | juno | 1,083 (815–1,880) | 1,113 (1,003–1,426) |
| 32 ranks on 4 nodes | small | 115 (107–127) | 108 (104–126) |
| 32 ranks on 4 nodes | juno | 1,550 (1,352–1,971) | 1,349 (1,268–1,929) |
| 256 ranks on 32 nodes | small | 1,430 (1,264–1,574) | 1,326 (1,223–1,614) |
| 256 ranks on 32 nodes | juno | 23,846 (22,112–26,288) | 22,943 (22,448–26,803) |

`coastal_model --grid 512x256x40 --steps 2000 --checkpoint-interval 500` on 32 ranks and 4 nodes took 1.91 s (1.83–2.73) and 1.98 s (1.87–2.01), with the same checksum.

All ranges overlap, so no cost is measurable here. An earlier series of four runs, at 8796b10, gave 2.12 s (1.88–2.30) against 2.62 s (1.75–3.25), and halo steps up to nine times as long. In its three slow runs the machine's
CPUs waited 29 to 60 s for their host, against at most 6 s in every other run of both series.

## After the later fixes

The same method at 6ce5fc0, on a noisier host (its CPUs waited 3 to 17 s per run).

| Layout | Faces | 24d291d | 6ce5fc0 |
|---|---|---|---|
| 8 ranks | small | 6.1 (5.9–7.4) | 6.8 (6.4–7.0) |
| 8 ranks | juno | 235 (187–265) | 195 (177–323) |
| 32 ranks | small | 15.7 (13.5–21.1) | 17.6 (13.9–18.9) |
| 32 ranks | juno | 1,335 (1,125–1,624) | 1,525 (1,380–2,647) |
| 32 ranks on 4 nodes | small | 124 (118–256) | 160 (129–293) |
| 32 ranks on 4 nodes | juno | 1,940 (1,635–2,206) | 1,965 (1,670–2,626) |
| 256 ranks on 32 nodes | small | 1,728 (1,459–2,449) | 1,680 (1,375–3,030) |
| 256 ranks on 32 nodes | juno | 24,959 (23,884–26,135) | 25,566 (23,836–26,251) |

The coastal model took 2.40 s (1.96–4.40) and 2.02 s (1.96–3.19), and in a series of its own 2.23 s (1.74–3.66) and 2.26 s (1.77–2.58), always with the same checksum.
All ranges overlap. The medians of the small halo on up to 32 ranks are 12 to 30% higher, so a cost of that size is not excluded.

## After the last change to the message path

The same method at abbfd6d, on a quiet host (waits of at most 1.3 s per run), without the largest layout.

| Layout | Faces | 24d291d | abbfd6d |
|---|---|---|---|
| 8 ranks | small | 6.0 (5.7–6.6) | 5.9 (5.6–6.3) |
| 8 ranks | juno | 166 (151–184) | 175 (150–215) |
| 32 ranks | small | 13.5 (13.2–15.2) | 12.4 (11.5–13.4) |
| 32 ranks | juno | 989 (864–1,312) | 1,092 (1,027–1,392) |
| 32 ranks on 4 nodes | small | 108 (100–114) | 103 (100–120) |
| 32 ranks on 4 nodes | juno | 1,328 (1,311–1,507) | 1,397 (1,371–1,534) |

The coastal model took 1.68 s (1.61–1.77) and 1.68 s (1.59–1.70), with the same checksum. All ranges overlap. The higher medians of the small halo did not recur; those of the large faces are 5 to 10% higher.
