# A failed write-back of the output gave status 0

Known as K55, from [the design of output errors](lost-output.md); it had no script.

**How it showed.** stdout went to an ext2 file system on a loop device whose backing store had 12 MB, like a thin volume that is full.
`mpiexec -n 1 seq 5000000 >out` exited with 0, and after a remount the file differed from byte 12,289.

**Cause.** A local file system reports such an error only to `fsync`, which the launcher left out to save its time.

**Fix.** The launcher syncs each stream that is a regular file, if its status would be 0. The same command now names the cause and exits
with 1. A failed job does not sync, so its resume command never waits for a disk. A file system without `fsync` is no error.

**Test.** `test_failed_write_back_of_output_fails_the_job`; its two cases with `EIO` failed without the fix.

**Cost.** A successful job's exit waits for the write-back of its output.

**Left alone.** `exit_status` in `--report-json` is that of the ranks, as the manual says: in join mode all launchers write the same bytes.
The fallback log of a job without a launcher is not synced.
