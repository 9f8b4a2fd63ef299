# Finds that have no test yet

Not diagnosed:

- At 4c0c8a6, with six large tests at once on 8 cores, the ring of 4,096 ranks got its verdict after 14.6 s instead of 10. It passed in a later run.
- At 9b1bc41, `test_cut_of_8_seconds_is_no_failure[direct-reset]` failed once (`unreachable for 10.4 s`) while the normal and the sanitized suite shared one machine, at a load average above 180.
  On a moderately loaded one, 12 of 12 cuts took 8.09 to 8.13 s and passed; longer cuts passed up to 9.33 s and failed from 9.73 s. So the test's three `nft` calls or the agents were over 1 s late, and the logs do not say which. The test no longer depends on those calls (`bug-races-in-fault-tests.md`).
