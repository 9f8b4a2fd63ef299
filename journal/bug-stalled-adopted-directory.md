# A lost node's stalled directory failed the healthy nodes

**Found.** By model testers, at 24d291d. Each restart failed the next node.

**Cause.** The lowest node adopted the directory and blocked there, which looked like a stall of its own disk.

**Fix.** A directory of a node number that the attempt lacks is probed from a thread first. A restart omits it after half of
`--storage-timeout`, and a new job names it and refuses. If reads of it block too, a new job's agents still exit for a stall when
they read the records before they join.

**Tests.** `tests/fault/test_directory_takeover.py`.

**Cases.** `stalled_directory_is_adopted_and_fails_healthy_nodes`.

**Cost.** One empty file per such directory and attempt, and that wait once.
