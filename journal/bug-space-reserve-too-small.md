# A full disk blocked the restart despite the reserve

**Found.** By model testers, at 24d291d. Restarts and resumes failed under a quota on files, and on a full XFS.

**Cause.** The reserve held one inode and 128 KiB, and the lock file was created before its release.

**Fix.** It is a directory with nine files, has 2 MiB more on XFS and Btrfs, is released before the lock, and is completed after a
save if the disk was too full for it. Btrfs was not run.

**Tests.** `tests/fault/test_storage_space.py`.

**Cases.** `file_quota_full_blocks_restart`, `full_xfs_blocks_restart`.

**Cost.** Nine more inodes per node.
