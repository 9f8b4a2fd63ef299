# The listing counted several files of one disk as several disks

Found by a model tester's fuzzer. **Case:** `listing_counts_files_of_one_disk_as_several`. After resumes on other node counts, the loss of two disks destroyed a checkpoint that was listed as surviving it.

**Cause.** It counted files, and one directory can hold a shard and a fragment of one rank. **Fix.** One file per directory and rank counts.

**Test.** `test_the_listing_counts_one_file_of_a_rank_per_disk` in `tests/fault/test_storage_history.py`.

**Cost.** For such a layout the number is a lower bound.
