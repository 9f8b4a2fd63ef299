# An abort lost output or restarted the job (partly open)

Found by model testers at 24d291d. Tests: three tests at the end of `tests/fault/test_abort_flush.py`.

- `fortran/second_abort_kills_rank_before_flush`: the agent learned of an abort only after the flush, and another rank's abort killed all ranks after 100 ms. A rank now
  sets `termination_code` in the node segment first, and the agent waits up to 2 s more for such ranks. An abort with a stuck flush takes that much longer.
- `fortran/known_k54_abort_loses_output_or_restarts` (K54): a rank that ends with that code set counts as aborted, so the job does not restart.
  With a static libgfortran, four threads flush the units one by one, so that a locked unit blocks only one of them.

**Rejected.** Sending the notice before the flush: the other nodes would end their ranks, and then a foreign launcher the flushing one.

**Open.** A stream whose reader needs more than 2 s still loses output, since it looks like one that never ends (`tests/known_issues/test_fortran.py`).
