# A refusal recommended a purged checkpoint

Found by a model that reviewed the archive (K60). After a purge of A's shards and the loss of D, the refusal said `to go back to step 1`, and that resume was refused too.

**Cause.** The hint named the next commit record, whether or not its shards existed.

**Fix.** The scan counts the shards beside each commit record. The hint skips a checkpoint that only A has and that lacks one, and names `--discard-checkpoints` if none is left. It costs no further disk access.

**Test.** `test_refusal_of_a_purged_archive_names_no_purged_step`, which fails without the fix.
