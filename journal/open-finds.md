# Finds that have no test yet

Model testers found most of the README's table "Without a test" in the newest fixes. Each still needs its test and its own entry.

| Case | Cause, and the fix to try |
|---|---|
| `cases_that_link_one_input_continue_each_other` | dbf20cb matches the targets of links. 4c0c8a6 refused this, and also a resubmission with a linked input |
| `pointer-buffer-drops-profiling-library` | The object refers to `mpi_bcast_fts_` only, so the linker omits the library |

Not diagnosed:

- At 4c0c8a6, with six large tests at once on 8 cores, the ring of 4,096 ranks got its verdict after 14.6 s instead of 10. It passed in a later run.
- In 2 of 581 faults at a job's end, status 1 for the last copy was followed by a refused `--resume-or-start`.
