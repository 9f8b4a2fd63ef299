# A directory lock where flock is local to a host

**Problem.** Under NFS `nolock` and Lustre `localflock`, `flock` succeeds on every host. A second job took that as proof that the first had ended, and `--discard-checkpoints` deleted its checkpoints.

| Option | Verdict |
|---|---|
| Trust only the mount table | misses a job on the NFS server itself, whose local lock no client sees, and file systems that are not listed |
| Trust no `flock` across hosts | every start after a crash on a correct NFS would ask the user to delete lock files |
| Compare the file's time with the clock | clocks of hosts differ |

**Chosen.** Both kinds of evidence. Every holder changes its file's modification time each second, and a job that finds another host's file watches it for 5 s, whatever `flock` says. That finds
every running job. Only a suspended one needs the lock, so the mount table decides whether a successful `flock` proves its end. The wait is once per dead job, and not once per directory.

**Test.** `test_refuses_the_directory_of_a_job_on_another_host_if_flock_is_local`, with a `flock` that succeeds and locks nothing. No real NFS or Lustre was used; the mount options are tested on sample lines.
