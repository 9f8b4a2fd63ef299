# A resume misjudged D against the archive

Found by model testers of the operator's tools and of storage. Three causes.

| Cases | Cause | Fix |
|---|---|---|
| `mistyped_resume_hides_stale_scratch_from_unsealed_archive`, `full_archive_lets_stale_scratch_resume_silently` | `may_be_stale` compared generations, which refused jobs take too, and which a full archive does not record | D must know the archive's last attempt by job id, or have decided a later generation. The renamed seal counts as an attempt |
| `interrupt_during_commit_blocks_resume_from_sealed_archive` | The record of an unconfirmed save stayed valid beside the seal | The reader voids the sealed attempt's later saves, so existing archives gain too |
| `full_scratch_makes_allow_older_discard_intact_checkpoint` | Any error in a copy from the archive counted as damage | Only a missing file or wrong contents do (`DamageError`); other errors refuse the attempt |

**Tried.** Requiring a decided generation where the archive's last attempt directory has no record failed seed 12 of the archive simulation, an ordinary
resume. The last attempt that has a record counts instead.

**Tests.** `test_an_old_scratch_directory_is_refused_beside_an_archive_that_another_job_has_unsealed` and
`test_a_failed_copy_from_the_archive_does_not_give_up_an_intact_checkpoint` in `tests/fault/test_resume_choice.py`; `RecoveryPlanTest.IgnoresASaveThatASealShowsUnconfirmed`.

**Cost.** If an archived shard returns errors for good, going back needs `--resume-from`.
