# A damaged attempt record revived a given-up checkpoint

Found by a model tester of the operator's tools. **Case:** `damaged_attempt_record_revives_given_up_checkpoint`.

**Cause.** The scan dropped the error, since other nodes have the same record. On one node, that record is all that shows a rollback until the next save.

**Fix.** The inventory keeps the error and the listing reports it. A new job needs `--resume-from` if D has no intact record from its last decision on, a later one is damaged, and an older checkpoint exists.

**Failed.** Refusing whenever the highest generation had no intact record failed seed 262 of the storage simulation: an attempt that was interrupted at its start has a record on one node only.

**Tests.** `test_a_damaged_record_of_a_rollback_does_not_revive_the_given_up_checkpoint` and `test_a_damaged_attempt_record_that_hides_no_rollback_is_ignored` in `tests/fault/test_storage_history.py`.

**Cost.** That refusal also follows a resume that did not go back.

**A deleted record** was taken for an interrupted start. Once all nodes have the decision, each now syncs an empty `rollback-H` in the resumed checkpoint. A marker above the last decided generation
refuses the resume. Obeying it was rejected: the records of a later undo may be lost too. It costs one sync per rollback.
`test_a_deleted_record_of_a_rollback_does_not_revive_the_given_up_checkpoint` fails without it.
