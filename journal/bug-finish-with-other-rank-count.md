# A job with the wrong rank count marked the run as finished

Found by a model tester of the operator's tools. **Case:** `wrong_rank_count_marks_job_finished`. A program that printed its usage and returned 0 made every later `--resume-or-start` refuse.

**Cause.** `record_job_success` compared the command but not the rank count. **Fix.** It compares both, at no cost.

**Test.** `test_a_job_with_another_rank_count_does_not_finish_the_job` in `tests/fault/test_storage_history.py`.
