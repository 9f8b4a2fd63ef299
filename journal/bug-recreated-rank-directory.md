# Saves were confirmed without the files of a lost directory

**Found by** a model tester of saves, at 24d291d.

**Symptom.** After a node lost its disk's contents, later saves lacked the rank's earlier files and evicted the checkpoint that had them.

**Cause.** Every `MPIX_Checkpoint_get_directory` created the directory again.

**Fix.** Only the first call or a restore creates it. The rank holds a descriptor of its parent, so that inode number cannot be reused, and each save compares it with the path.
The first version compared the directory itself, and a model tester showed that this refused a program that replaces its own (`recreated_rank_directory_fails_every_save`). With `bug-rank-disk-io.md` the job then restarts.

**Tests.** `test_asking_for_a_deleted_directory_does_not_create_it_again`, `test_files_that_cannot_be_read_fail_the_save`.

**Case.** `get_directory_after_disk_loss_confirms_without_files`.

**Cost.** One descriptor in a rank that has files.
