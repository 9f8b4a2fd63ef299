# A forwarded signal killed the `tee` of a process substitution, and with it the save

**Found by** a model tester (`signal_kills_tee_of_process_substitution`).

**Cause.** bash makes the reader of `> >(tee log)` a child of the program, and all descendants of the program got the signal. The rank then died of `SIGPIPE` before its save.

**Fix.** A process of the rank that reads from a pipe of its own, also in a wrapper's pipeline, does not get the signal. The first version sent it to one with a handler, which killed `gzip` (`signal_kills_compressing_output_filter`, from a model tester). It ends with its writer. The program's other descendants still get it, so that an interrupt ends a `system` call.

**Test.** `test_forwarded_signal_spares_a_process_that_reads_the_output` fails without the fix. **Cost.** One scan of the rank's descendants per signal.

A model tester showed that a wrapper which reads a pipe then lost its signal (`piped_wrapper_loses_forwarded_signal`). An ancestor of the program is now never a filter;
`test_wrapper_with_a_trap_gets_the_signal_although_it_reads_a_pipe` fails without that.
