# Disk faults in a rank's own checkpoint I/O hung or ended the job

**Found by** model testers of saves and of storage, at 24d291d.

**Symptom.** A stalled disk hung a restore for ever. An I/O error or a lost shard in a restore ended the job with no restart and no resume command.

**Cause.** The rank reads its shard and its files itself, but only the I/O of the agent's storage thread was supervised.

**Fix.** `run_disk_operation` brackets that I/O. Meanwhile the storage thread probes the disk every second, so the existing watchdog sees a stall. After an I/O error the agent probes the disk and verifies the rank's shard.
If either fails it stops the attempt as for a crashed rank; the next recovery rebuilds the shard or applies `DiskErrorPolicy`, which needs the errors of all nodes and so cannot be decided locally. Otherwise the error is the program's.

**Tests.** `tests/fault/test_rank_disk_io.py`. `test_restore_detects_damage_after_the_start` expected the error in the program; it now passes `--max-restarts 0`, where that
still holds, and `test_a_shard_that_is_damaged_after_the_start_is_rebuilt` covers the default.

**Cases.** `disk_stall_during_restore_hangs_job`, `disk_stall_during_save_without_redundancy_hangs_job`, `disk_error_during_restore_ends_job`, `lost_disk_ends_job_at_mid_run_restore`.

**Cost.** Two control messages per save, and one `fsync` per second and node while a rank's I/O lasts longer than that. A failing disk takes two restarts instead of one.
