# Output that cannot be written

## Problem
`mpiexec ./model >/dev/full` exited with 0. So did a closed stdout, which was replaced by `/dev/null`, any error on stderr,
and an error in `--report-json`. After one failed write all later output was discarded. A file size limit killed the
launcher, and so the job, by SIGXFSZ.

## Options
1. End the job at the first error. It turns a lost log line into a lost forecast.
2. Block until the write succeeds. A disk that stays full hangs the job.
3. Report at once, try every later write, and replace an exit status of 0 (chosen). EPIPE on stdout still ends the job, as
   `mpiexec ... | head` requires.

Network file systems report errors at `close`. `fsync` would also find errors of local write-back, but makes the exit of every job
wait for the disk, so the check closes a duplicate of the descriptor. A closed descriptor is occupied with `O_PATH`. `/dev/null` opened for
reading also fails writes, but beside `2>/dev/null` it counts as the same file, and the merged stream would be written to stderr.

Under `srun --mpi=pmi2` nobody sees the helper's exit status, so the node's first rank takes it over. Calling `_exit` in the library's
destructor would skip the one of libgfortran, which flushes units; a handler that `on_exit` registers there runs after all of them.

## Remote nodes
A relay's log ignored all errors, and a launcher that returned after a pause printed output with a gap and exited with 0.
A note about the gap would leave `>result` incomplete, and a second spool would double the disk space. The relay keeps the offsets of each
stream's bytes in the log, 24 bytes per read, and sends them from there.

The launcher also gave up on a node whose agent had exited while a slow reader held up its last chunks, because only agents sent
heartbeats. The relay now continues them.

## Input
A restart needs the bytes that rank 0 has read from a pipe, and above 64 MiB they were dropped. The rest now goes to an unlinked file.
The checkpoint directory is the one location known to be large, but an endless pipe would fill it and fail the saves. `TMPDIR` can
be the same disk, hence the limit of half the free space.
