# A restore detached files that were open or mapped

**Found by** model testers of saves and of storage, at 24d291d.

**Symptom.** After a restore the program wrote to a deleted inode, so later confirmed saves held stale or no data, with status 0.

**Cause.** The restore kept an inode only for a path that the checkpoint had, with one link, and a writable descriptor in `/proc/self/fd`. That misses
mappings, readers, hard links, children, files that the checkpoint lacks, and every descriptor once the main thread has exited.

**Fix.** `list_file_references` collects descriptors and shared mappings by inode from `/proc/thread-self` and, for a restore, from the rank's process group.
`select_retained_files` gives each such inode one name and its data before anything is changed. A written file that the checkpoint lacks stays. The first restore of a
process keeps its bytes, since a header written before it is not later than the checkpoint; any other restore empties it. Where the inode cannot be kept
(a name outside the directory, another file type) the restore fails and names the file.

A model tester of this fix found that it truncated a retained file to 0, which drops the pages of private mappings (`restore_discards_private_mapping_of_open_file`). The file is now
overwritten, with its holes punched (`test_a_private_mapping_keeps_its_stores`). The same tester's `restore_shrinks_mapped_file_sigbus` is left as it is: a file that is rolled back to a smaller size cannot
back the longer mapping, and failing the restore would refuse a program that maps it again afterwards. The manual says so.

A model tester suspected that hard links leave a descriptor on another inode. They did if one inode was written under two names that are two files in the checkpoint, or under a deleted name beside two such names:
the restore chose one, so writes went to the wrong file. It now fails (`test_a_written_file_whose_hard_links_are_two_saved_files_is_an_error`, which fails without that). A single descriptor follows the name that it was opened with,
also if only another link is in the checkpoint: giving it that link's data would merge `out.2` into `out.1` when a link `latest` has moved on.

**Rejected.** Restoring every file in place rewrites libraries that are mapped privately, and files that a background `cp` is reading. Failing for a file that
the checkpoint lacks would fail every restart of a program with a log per attempt.

**Tests.** `tests/integration/test_open_rank_files.py`, `FileTreeTest.AnOpenFileKeepsItsInodeUnderEitherOfItsNames`, `FileTreeTest.AWrittenFileThatCannotKeepItsInodeIsAnErrorAndChangesNothing`.

**Cases.** `restore_detaches_mapped_file_saves_stale`, `restore_detaches_open_hard_linked_file`, `restore_detaches_file_that_child_process_writes`,
`restore_unlinks_open_file_not_in_checkpoint`, `save_after_main_thread_exit_omits_stream_buffers`, and the suspicion about a file that is open only for reading.

**Cost.** A save with rank files reads `/proc/thread-self/maps`. A restore after `MPIX_Checkpoint_get_directory` lists `/proc` with one `getpgid` per process. A child that leaves the process group is not seen.
