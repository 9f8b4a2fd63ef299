# An interrupted rollback voided a kept checkpoint

**Found.** By `ArchiveSimulation` (seed 8640), and then on real processes by a model tester. `--resume-from` refused the step
before the last one.

**Cause.** Only A had recorded the rollback, and later jobs ran without A. Void ranges and rollback histories were merged
separately, so A's abandoned history won over D's empty one. Seeds 22823, 31041, 64468 and 89494 were errors of the model: an
interrupted recovery had adopted a complete but unconfirmed save, which displaced the requested step.

**Fix.** The history comes from the record whose void range counts. The model accepts that refusal only after an unconfirmed save
and an interrupted recovery, and then requires the next resume to use that save.

**Tests.** `RollbackHistory.ALaterDecisionCancelsAnInterruptedRollback`. The five seeds are no test, since every new disk
operation changes their histories.

**Cases.** `known_k2_interrupted_rollback_in_archive_voids_kept_checkpoint`.

**Cost.** None.
