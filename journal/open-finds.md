# Finds that have no test yet

Model testers found most of the README's table "Without a test" in the newest fixes. Each still needs its test and its own entry.

| Case | Cause, and the fix to try |
|---|---|
| `pointer-buffer-drops-profiling-library` | The object refers to `mpi_bcast_fts_` only, so the linker omits the library |

Not diagnosed:

- At 4c0c8a6, with six large tests at once on 8 cores, the ring of 4,096 ranks got its verdict after 14.6 s instead of 10. It passed in a later run.
