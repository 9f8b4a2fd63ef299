# Five small faults of rank files and regions

**Found by** model testers of saves and of storage, at 24d291d.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `normalized_absolute_link_dangles_after_restart` | A normalized path was neither the given nor the canonical spelling | Ranks get the canonical path | `test_a_link_to_the_normalized_path_follows_the_directory` |
| `overflow_restore_leaves_working_subdirectory_deleted` | Only the top directory was entered again | Enter the same relative path | `test_a_working_subdirectory_follows_the_files` |
| `restore_reverses_ctime_order_of_directories` | Directories got their times in reverse name order | The 16 newest are ordered with the files | `test_the_newest_directory_stays_the_newest` |
| `restore_drops_sticky_and_setgid_bits` | The mask was 0777 | It is 03777 for directories | `test_keeps_attributes[directory_bits]` |
| `register_above_file_size_limit_kills_rank` | The staging file grew without a check of `RLIMIT_FSIZE` | The check of the node segment | `test_a_region_above_the_file_size_limit_is_an_error` |

**Cost.** A restore waits up to 16 more kernel ticks. 24d291d refuses a shard with a sticky or set-group-ID directory, which matters only for going back to that release.
