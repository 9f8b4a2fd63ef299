# A resume without a lost Slurm node took an older checkpoint

Found by a model tester. One of two nodes failed, the survivor saved on its own disk, and then the allocation lost that host. The next `mpiexec` left it out and resumed the first host's old step. 24d291d refused to start.

**Cause.** The launcher removed lost hosts from the job, so the resume saw no absent host.

**Fix.** The job keeps their number, and the rule for absent spares applies to them. A save of the last attempt shows that attempt's node count, so a job that has already saved without the lost hosts still resumes.

**Test.** `test_later_mpiexec_resumes_only_if_a_lost_node_has_no_later_checkpoint`, which fails without the fix.

**Cost.** With node-local disks and no sealed archive, a job that has lost half of its hosts, or one of three, and has not saved since needs `--allow-older-checkpoint`.
