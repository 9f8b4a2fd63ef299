# A job wrote a seal that did not count, and said nothing

Found by a model tester of the storage fixes. **Case:** `copy_of_scratch_keeps_running_job_from_sealing`.

**Cause.** A resume of a copy of D raises the archive's generation, and only a seal of the highest generation counts.

**Fix.** The original job's last copy fails with the cause and the option that continues it. It costs one more scan of the archive's records.

**Rejected.** The script also expects the plain `--resume` to work. No record tells a trial on a copy from a run that has moved there and has later checkpoints, so a seal could be stale.
The script therefore still fails; its README accepts the message.

**Test.** `test_a_job_says_that_a_resume_of_a_copy_keeps_it_from_sealing` in `tests/fault/test_storage_history.py`.
