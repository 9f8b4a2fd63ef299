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
