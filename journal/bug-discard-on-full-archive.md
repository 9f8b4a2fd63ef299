# A discard on a full archive left two conflicting runs

A model tester suspected it from reading; the test reproduces it. If the job ended before its first copy, the resume was refused as `conflicting job ids`.

**Cause.** The archive had no space for the record of the discard. **Fix.** The renamed seal has the job's id, and counts as that record, at no cost.

**Limit.** A full archive that has never been sealed has no file to rename. The resume is then still refused, and the error names the discarded run.

**Test.** `test_a_discard_on_a_full_archive_outlasts_a_kill_before_the_first_copy` in `tests/fault/test_storage_history.py`.
