# A resume on another node count needed space for four checkpoints

**Found by** a model tester; 4c0c8a6 has both. **Cases:** `resume_on_other_node_count_keeps_duplicate_shards`, `killed_save_leaves_no_space_to_move_shards`.

**Symptom.** On a shared D with space for a little over three checkpoints, every save failed after a resume on another node count. After a kill during a save, that resume was refused.

**Cause.** A moved shard stayed in its old directory: only a repair deleted such copies, only in the node's own directory, and redundancy 0 has no repair.
The recovery also copied shards before it deleted the files of an unconfirmed save, or the third checkpoint.

**Fix.** Both now delete after a lack of space, and then repeat once.

- A save deletes the misplaced files of the checkpoint that it continues, once that has its full redundancy in the assigned directories. It skips an adopted directory that has the current attempt or a later one.
- The first attempt of a job without a rollback option deletes the versions without any commit record above the selected one, and those below the previous one.
  It does not if a lock lacked `flock`, since a suspended job could still commit those files.

A model tester of that fix showed that the first save fits if the run has only one checkpoint, whose copies then blocked the second (`moved_shards_of_only_checkpoint_block_second_save`).
The first confirmed save now deletes them too, under the same conditions. `test_the_previous_checkpoint_keeps_no_copies_of_shards_that_have_moved` fails without that. A kill between the confirmation and this deletion leaves them.

**A regression of the first version**, by the same tester (`refused_resume_evicts_checkpoint_committed_on_absent_host`): a resume that evicted and was still refused had deleted a save that an absent host had committed, so the next resume was refused too.
An uncommitted save is now evicted only if all nodes of its attempt were read: every shard of the selected checkpoint is there, and no later attempt can have copied one (`InterruptedSave.IsNotEvictedIfAnAbsentNodeMayHaveCommittedIt`).
**Open** therefore: the first save of an attempt. Voiding it before the eviction was not built. Expected to fail: `test_a_resume_evicts_the_interrupted_first_save_of_a_resumed_job`.

**Open** too, from the same tester: a second change of the node count before a save (`second_node_count_change_without_save_lacks_space`). The recovery could evict duplicates of verified files; that was not tried.
Expected to fail: `test_a_resume_evicts_the_copies_of_shards_that_have_moved`.

**Rejected.** Deleting at every recovery. An absent host may have a commit record of the interrupted save, and only the decision voids that.

**Tests.** `test_a_save_evicts_the_copies_of_shards_that_have_moved` and both cases of `test_a_resume_evicts_what_an_interrupted_save_has_left` fail without the fix.

**Cost.** One repeated save, or one more verification, on a full disk. The repair, a restart and the fetch from an archive evict nothing, so they can still need more space.
