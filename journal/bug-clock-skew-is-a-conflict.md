# Clock skew turns a given-up checkpoint into a conflict (open)

**Found by** a model tester (`clock_skew_refuses_resume_after_rollback`, `clock_skew_refuses_resume_after_discard`), with one host 600 s ahead. 4c0c8a6 resumes.

**Cause.** The fixes of `bug-branches-on-node-disks.md` and `bug-old-host-discards-restored-run.md` keep a checkpoint that was saved after a rollback or a discard, and compare the times of two hosts for that.

**Not fixed.** Jobs on disjoint hosts share no other order. Undoing the comparison would delete confirmed checkpoints again, which is worse than a refusal that loses nothing.
A rollback is now later than every record that it has read, but a disk that missed it can hold others, and an attempt's start counts like a save.

**Test.** Expected to fail: `test_a_given_up_save_of_a_host_with_a_fast_clock_is_no_conflict`.
