# Finds that have no test yet

Model testers found most of the README's table "Without a test" in the newest fixes. Each still needs its test and its own entry.

| Case | Cause, and the fix to try |
|---|---|
| `save_corrupts_cpp_stream_of_writing_thread` | A flush between the reads of the offset and of the buffer corrupted 3 of 45 saves. The offset is now read again, without a test. From reading, a copy between the thread's `write` and its reset of the buffer still duplicates bytes |
| `save_raises_system_error_in_python_thread` | The list of `gc.get_objects()` holds an incomplete tuple across a thread switch. Filter it in C |
| `pending_cpp_write_fails_save_or_fills_hole` | The copy of a buffer in a program with threads |
| `each_save_scans_memory_for_unused_c_stream` | An unused C stream looks like that of a C++ file buffer |
| `reexec_doubles_tls_and_overflows_thread_stack` | The second execution counts the first library twice |
| `cases_that_link_one_input_continue_each_other` | dbf20cb matches the targets of links. 4c0c8a6 refused this, and also a resubmission with a linked input |
| `pointer-buffer-drops-profiling-library` | The object refers to `mpi_bcast_fts_` only, so the linker omits the library |
| `stopped_rank_in_ksh_pipeline_never_reported` | ksh93 makes pipelines from socket pairs, which `read_pipe_id` rejects |

Not diagnosed:

- At 4c0c8a6, with six large tests at once on 8 cores, the ring of 4,096 ranks got its verdict after 14.6 s instead of 10. It passed in a later run.
- In 2 of 581 faults at a job's end, status 1 for the last copy was followed by a refused `--resume-or-start`.
