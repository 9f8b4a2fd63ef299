# A full disk blocked the restart despite the reserve

**Found.** By model testers, at 24d291d. Restarts and resumes failed under a quota on files, and on a full XFS.

**Cause.** The reserve held one inode and 128 KiB, and the lock file was created before its release.

**Fix.** It is a directory with nine files, has 2 MiB more on XFS and Btrfs, is released before the lock, and is completed after a
save if the disk was too full for it. Btrfs was not run.

**After a power loss** (`power_loss_empties_space_reserve`, by a model tester; 4c0c8a6 has it too) the reserve was an empty file, since its blocks were a delayed allocation. It is now synced, at the cost of one `fsync` per node and attempt.
`test_the_space_reserve_is_synced` fails without that. During a recovery the reserve is released, so a power loss at that time still leaves none.

**Tests.** `tests/fault/test_storage_space.py`.

**Cases.** `file_quota_full_blocks_restart`, `full_xfs_blocks_restart`.

**Cost.** Nine more inodes per node.
