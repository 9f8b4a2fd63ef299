# When the survivors continue, and when a host gets its ranks back

**Problem.** At full size a lost machine cost 33 s with a spare and 168 s without, of which 120 s were `--restart-timeout`: the job waited for a rerun that rarely comes.

**Decision.** The plan is proposed at the verdict, so the survivors rebuild the shards while the lost node's lease runs out. An agent that has exited needs no lease, but a supervisor
reruns it within seconds; it gets 10 s, since moving its shards twice costs more. So do the remaining hosts when a lost majority returns one by one. If the ranks do not fit the survivors, the job still waits the whole timeout.

From the power loss of one of six hosts to the next step, with hosts as network namespaces on four busy cores, a small state, and default options:

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| b15c303 | 130.9 s | 130.9 s | 131.3 s |
| now | 15.3 s | 15.7 s | 14.9 s |

The rest is the lease. It has not been measured at full size, where the survivors must also rebuild and repair.

**The repair no longer delays the start.** On 495 machines the ranks waited 26.5 s for it. One node fewer changes the groups of the erasure code, so no fragment is where the new layout expects it, and
the recovery concluded that the checkpoint tolerated no further loss. But the old fragments stay until the repair is committed. It now counts the hosts that really hold them. The count stays below the layout's, because
a save that lacks space takes the full count as permission to delete misplaced files. The repair still encodes every node again, paced, at the cost of one more save; keeping intact sets on their old holders would avoid that.

**A full disk.** Without a spare, a node whose disk is full leaves only if one more round shows that the others have the space and the memory, and do not see its directory. On a shared file system a quota is invisible in the
free space, and each departure would make the next disk full.

**The size of lost ranks** reaches the overlay neighbors in a notice, whenever it has grown by an eighth. A broadcast would cost O(nodes²) messages at the start, when all ranks grow.

**Giving ranks back.** With the short wait, any reboot would leave the job at 1.5 times its step for good. So node 0 restarts the job right after a checkpoint if a standby is present.

| Option | Result |
|---|---|
| At once | Loses up to a save interval of work |
| As an ordinary failure | Every rank would print a fatal error. The ranks are ended like those of an abort instead |
| After 30 s on the survivors | Kept. That is about the cost of a restart at full size, so a job that ends soon loses at most as much again |

The delay is four times as long for each further fault of the standby, and doubles with each such restart that did not last. There is none if the nodes alone are no quorum, since a silent spare goes
unnoticed, or if rank 0 would move in join mode after it has read stdin. A move of the running node should replace this restart.

**Changed tests.** Two job scenarios that asserted the 120 s now assert 16 s. The audit starts another attempt before a scenario if a returned host still stands by.
The case `known_k16_snapshot_rollback_lets_both_sides_continue` reruns a cut host after 11 s and expects it to get the index; the survivors have continued by then. It no longer runs to its end. A copy with a rerun after 7 s passes, which is another timing and so no pass of the case.
