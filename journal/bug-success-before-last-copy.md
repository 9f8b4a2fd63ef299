# Status 0 before the last copy to the archive

Found by a model tester at 24d291d (`interrupt_during_last_copy_with_spare_exits_zero_unarchived`). An interrupt killed the nodes during the last copy, and `mpiexec` exited with 0
and an empty archive.

A spare reports the success of the ranks at once, and the launcher took any agent's 0 unless a node lived to report a failed copy. A node now sends `ArchiveSuccess`, and a launcher
with several agents needs that for status 0. It cannot go by slots, since a resume can give a spare's slot a node index.

Test: `RemoteAgents.TheSuccessOfASpareDoesNotCoverAnInterruptedLastCopy`.
