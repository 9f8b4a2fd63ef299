# Review of three changed storage tests

A model that had written none of the changes checked them.

**`test_restore_detects_damage_after_the_start`** got `--max-restarts 0` in 6343097. The change is right: with restarts the job now rebuilds the shard, which the old assertion forbade. The test keeps its assertion
where no restart is possible. `test_a_shard_that_is_damaged_after_the_start_is_rebuilt` requires, for the default, the same text with the file's path, status 0 and the saved contents. No strictness was lost.

**`ArchiveSimulation`.** The seeds were replayed with a dump of all records after each job: 18408 at 645ef84 (at c4d21e3 its history has no refusal), and the others at 24d291d.

| Seed | Requested | Last confirmed | Adopted |
|---|---|---|---|
| 18408 | 22 | 23 | 24 |
| 22823 | 19 | 20 | 21 |
| 31041 | 1 | 2 | 3 |
| 64468 | 29 | 30 | 31 |
| 89494 | 21 | 24 | 25 |

In each, a save was interrupted in its commit. The next job adopted it, had the decision on all of its nodes, and was interrupted before the model saw its ranks start. The two last steps were kept, as promised, and
the requested third was deleted. In 18408 an adopted directory still had a part of it, hence the other text. So the model was wrong in all five. Its correction was too loose, though: it accepted
`is missing` without evidence of the adoption, which would hide a deletion before the decision. It now requires that D records the decision and has the commit records of both kept steps.

**The interrupted first save.** No such test was rewritten since 24d291d, but `test_an_interrupted_first_save_is_no_checkpoint` ran only `--resume-or-start`, although a start without an option now
refuses incomplete checkpoints too. It runs both, and both pass.
