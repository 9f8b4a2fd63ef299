# A resume looks for an archive that 24d291d never wrote (open)

A lead of a model tester, reproduced in 3 of 70 runs: 24d291d gets SIGTERM after the commit of its first save and before the confirmation. The resume is refused, since the archive is "deleted or not mounted". `--allow-older-checkpoint` continues from that save.

**Cause.** That release records a possible seal whenever a job ends, also if it has nothing to copy. Later ones record it after the copy.

**No fix is possible.** That release writes no confirmation marker, so the checkpoint directory is the same as after a confirmed first save that was sealed in an archive which is now unmounted. Continuing there would leave a stale seal, and a later resume from it would lose steps.

**Test.** `test_resume_needs_no_archive_that_an_earlier_release_has_not_written`, with a directory of such a run.
