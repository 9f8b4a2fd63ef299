# A second node loss ended the job for a false lack of memory

Found by a model tester at 24d291d. Case: `second_failure_survivors_falsely_lack_memory`.

## Cause

The size of the largest rank came from `getrusage(RUSAGE_CHILDREN)`. At `exec` the kernel charges a child with the peak of the memory that it leaves,
which after `vfork` is the agent's. A spare, or a node after a restart, has held a `MemoryReserve` for the state of all of its ranks, so one rank
seemed as large as a node.

## Fix

When a failure stops an attempt that may restart, the agent reads `VmHWM` of its descendants, before the ranks get their error. `exec` resets that
value. The peak of the reaped children still counts where it clearly exceeds the agent's own, which covers a large rank that the OOM killer has ended.
A rank that has already exited and was smaller than its agent is not measured; the other ranks stand for it.

Test: `tests/fault/test_survivor_memory.py`. Cost: a few reads of `/proc` per process before the survivors' error.
