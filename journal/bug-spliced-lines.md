# Lines of different ranks were spliced

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `buffered_printf_lines_are_spliced` | The tail of a stdio block was written after 2 s | The tail of a multiple of 4 KiB waits for more bytes or the end | `test_the_tail_of_a_stdio_block_waits_for_its_line_end` |
| `short_cut_splices_output_lines` | A relay's chunk ended inside a line | It ends at the last newline | `RelayStream.AChunkOfALargeReadEndsWithALine` |
| `long_lines_of_two_ranks_are_mixed` | Other sources followed a line that exceeded the memory limit | They wait for its end, for up to 2 s | `OutputForwarder.LinesBeyondTheMemoryLimitStayWhole` |

**Rejected.** Line buffering in `MPI_Init` would override the program's own `setvbuf`, and cost a system call per line.

**Cost.** A prompt at the end of a write of exactly a multiple of 4 KiB appears only with the next output.
