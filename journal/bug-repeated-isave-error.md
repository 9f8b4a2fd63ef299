# One unreported isave error failed every later save

**Found by** a model tester of saves, at 24d291d.

**Cause.** Raising the error failed the new save on all ranks, which gave the others an unreported error for the save after it.

**Fix.** The vote marks a failure that only repeats an earlier one. Such an error does not fail the next save; `MPI_Finalize` still raises it.

**Test.** `test_saves_succeed_again_although_no_rank_waits_for_them`.

**Case.** `unreported_isave_error_differs_between_ranks`.

**Cost.** One more field in the vote and the verdict.
