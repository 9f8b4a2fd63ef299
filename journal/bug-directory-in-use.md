# A second job entered a directory in use

**Found.** By model testers, at 24d291d. The first job had lost node 0, its lock files had been purged, or it was suspended on a
file system without `flock`.

**Cause.** Only a node's own directory was tested, only through a file that never changed, and a file that another host did not
refresh counted as released.

**Fix.** A new job tests the directories that it adopts. The holder also locks the directory itself, and touches its file every 10
minutes. Without `flock`, a suspended job on another host cannot be told from a killed one. Refusing every start would block each
resume after a node's crash, so a resume takes over, which loses no checkpoint, and the first job's saves and restarts then fail
with an error. Other starts are refused.

**Tests.** `tests/fault/test_directory_takeover.py`.

**Cases.** `second_job_takes_directory_in_use_after_node_loss`, `purged_lock_file_admits_second_job`,
`known_k59_suspended_job_without_flock_loses_directory`.

**Cost.** One idle thread and one descriptor per agent. Without `flock`, a discard after a kill on other hosts needs the lock
files deleted.

**A zeroed lock file** (`zeroed_lock_file_refuses_discard`, by a model tester; 4c0c8a6 has it too) read as a holder without `flock` on another host, which refused every start but a resume.
A process id of 0 now means no holder. `test_a_zeroed_lock_file_has_no_holder` fails without that.
