# Finds that have no test yet

Not diagnosed:

- At 4c0c8a6, with six large tests at once on 8 cores, the ring of 4,096 ranks got its verdict after 14.6 s instead of 10. It passed in a later run.
- At 9b1bc41, `test_cut_of_8_seconds_is_no_failure[direct-reset]` failed once (`unreachable for 10.4 s`) while the normal and the sanitized suite shared one machine, at a load average above 180.
  On a moderately loaded one, 12 of 12 cuts took 8.09 to 8.13 s and passed; longer cuts passed up to 9.33 s and failed from 9.73 s. So the test's three `nft` calls or the agents were over 1 s late, and the logs do not say which. The test no longer depends on those calls (`bug-races-in-fault-tests.md`).
- At 773da82, with a load average of 240, the audit's `stall_most_disks` missed its warning. The slow job began its next save 18 s into the 25 s of the fault, so no disk operation lasted the 10 s after which a warning is due. The scenario is unchanged.
- At f6eb848, a model tester saw a `setsid` daemon of a rank write after the restart that followed a `kill -9` of its agent: in 2 runs on a loaded machine, and in none of 15 later ones. docs/fencing.md excludes daemons.
