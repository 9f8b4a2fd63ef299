# An abort lost output or restarted the job (partly open)

Found by model testers at 24d291d. Tests: three tests at the end of `tests/fault/test_abort_flush.py`.

- `fortran/second_abort_kills_rank_before_flush`: the agent learned of an abort only after the flush, and another rank's abort killed all ranks after 100 ms. A rank now
  sets `termination_code` in the node segment first, and the agent waits up to 2 s more for such ranks. An abort with a stuck flush takes that much longer.
- `fortran/known_k54_abort_loses_output_or_restarts` (K54): a rank that ends with that code set counts as aborted, so the job does not restart.
  With a static libgfortran, four threads flush the units one by one, so that a locked unit blocks only one of them.

**Rejected.** Sending the notice before the flush: the other nodes would end their ranks, and then a foreign launcher the flushing one.

**A slow stream.** The 2 s now count from the last time at which a flushing thread ran, as it does whenever a reader takes a page. The whole flush ends after 25 s, since the other ranks wait meanwhile.
`test_abort_waits_for_a_flush_that_makes_progress` fails without that. Cost: an abort with a stuck flush, as inside an I/O statement, takes 2 s instead of 1 s.

**No fix is possible** for a reader that takes nothing for 2 s, as in the case of K54, while a stuck flush is promised to be abandoned within 2 s: until then
the execution equals one whose reader never reads (`test_abort_waits_for_a_slow_stream`).
