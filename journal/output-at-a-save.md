# Output at a save

## Problem
A save flushed only the rank's own directory. A program that kept a NetCDF history open in its working directory, saved at step 10 and lost a rank at
step 12 ended with records 1 to 10 as fill values and status 0. Streams, units and stdout lost their buffers in the same way, and nothing was synced.

## Who syncs
| Option | Result |
|---|---|
| `fsync` in the rank, inside the call | Simple, but `MPIX_Checkpoint_isave` would wait for the disk |
| A thread of the rank | It needs duplicates of the descriptors, and closing one releases the program's `fcntl` locks. It cannot serve images |
| `syncfs` | Waits for the dirty pages of every other user of the file system |
| The agent, by path, beside the storing of the shards (chosen) | One mechanism for both kinds of checkpoint. The first round of the save waits for it |

After an `isave` the program may rename a file before the agent opens it. Only then does the agent fall back to `syncfs`, and it opens the files at once to make that rare.

## Stdout
A line passes a pipe, the agent, a pipe, perhaps a relay, and the launcher. The agent sends a marker behind its output; the relay holds the marker until
its earlier chunks are acknowledged, and the launcher answers after its write and `fsync`. Markers that arrive during a sync share the next one, and a node that has printed nothing
sends none. A relay without a launcher syncs its log and answers, for which it now passes on whole messages.

The existing flush of the forwarder could not be used: it writes incomplete lines, which would splice the lines of different ranks at each save.
For images the incomplete line matters, since a full stdio buffer cuts a line whose rest is in the image. The image stores the start.

## Threads
NetCDF has no lock, so the old rule skipped the flush in any program with two threads.

| Rule | Why it was not enough |
|---|---|
| All other threads wait on a futex without a timeout | OpenMP workers spin for milliseconds, or for ever under `OMP_WAIT_POLICY=active` |
| List the workers with an empty parallel region | libgomp would resize the team, and end threads with their private data. Not built |
| Also accept a thread whose descriptor holds a start routine in the OpenMP runtime, outside a parallel region | A program with one sleeping helper thread, which called `nc_sync` itself as the manual had asked, could no longer save. An existing test showed it |
| Also accept a thread whose stack holds no address of the library's code, before and after the flush (chosen) | |

The last rule is evidence and no proof: deeper calls can overwrite the return addresses. A thread that enters the library during the flush leaves fresh ones, and saves then fail.
Stopping the threads with a signal would be a proof, but ends their sleeps early, and a stopped thread may hold the lock of `malloc`.

## Wrong guesses
- A stripped static HDF5 went unnoticed. The guess was that a new file has no signature yet, and a test for its `flock` was built. The file had the signature; the text
  searched for in the program, `HDF5-DIAG`, is composed at run time.
- A descriptor that is open for writing was taken for output. gfortran opens its inputs like that, so a namelist was not compared, and forcing files would have been carried. Only the journal's list counts now.

## Ranks that never call
A rank that polls may give up and call the save, so no verdict is certain. The error uses the deadlock detector's measure of a rank that neither computes nor completes anything,
with 25 s for a rank that has made no checkpoint call at all and 5 minutes otherwise. The false warning for an idle server came from reporting only the probe that happened to meet the query; the rank now watches
one pass of its loop first.

## Cost
Two ranks with 16 MiB of state each, `MPIX_Checkpoint_isave`, the median of 11 saves, three alternating runs. The machine had a load above 250 and a saturated disk, so the time to the
confirmation (130 to 720 ms, before and after alike) shows nothing.

| Rank 0 writes per save | Stall at b15c303, ms | Now, ms |
|---|---|---|
| nothing | 4.1, 4.2, 4.5 | 4.5, 4.8, 4.8 |
| 16 MiB to a file, and a line to stdout | 4.3, 4.2, 4.0 | 5.2, 9.5, 5.3 |
| only a line to each | 4.5, 4.0, 4.1 | 156, 135, 110 |

In the last row the flush is the first write to the file since the previous save, so it probably waits for the journal's synced record: the stall is about one sync of that disk.
Writing that record in the background at the previous save would remove it.

## A split line
One of 240 runs of the output tests lacked a line of stdout; its files were gone before they could be read. In those tests three launchers append to one file, and the forwarder
wrote the start of a line and its rest in two calls, so another launcher could write between them. It now makes one call. That this was the cause is inferred, not shown.
