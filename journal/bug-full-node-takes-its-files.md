# A full node took intact files out of a restart

Found by a model tester of storage and launch. **Case:** `full_node_takes_intact_shards_out_of_restart`.

**Cause.** A node without space for the ranks that it must take over fails and exits. If other hosts were lost already, the shards of those ranks needed its fragments, and the
next attempt called the checkpoint incomplete.

**Fix.** Before a restart is refused for a full disk, the other nodes rebuild the shards that need that disk's files (`RecoveryProtocol::handle_rebuild_failure`).

**Test.** `test_the_files_of_a_full_node_outlast_its_exit`.

**Cost.** Two more rounds in a failed rebuild, and the space of those shards until their checkpoint is deleted.
