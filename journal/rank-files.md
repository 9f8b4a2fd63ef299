# A rank's own files in a checkpoint

## Problem

Format version 1 stored names, sizes and permissions, and a restore wrote the files in name order. A model that takes its
newest restart file then took the one with the last name, and ran on from a wrong state. A symbolic link failed the save, hard
links became copies, and a sparse file cost its apparent size in memory and on two disks. Looking for the rest of the kind found these:

- The permissions of directories were stored and never applied. An ordinary user could not delete a read-only directory, so
  a restore failed and the directories of old attempts stayed.
- If the rank's directory vanished, the save was confirmed without files.
- A file that grew during the capture was cut without an error. Data in a stream's buffer was not saved.
- A restore unlinked a file that the program had open, so all later writes to it were lost.
- A region that was partly unmapped crashed the save, and so every restart. If the staging buffer had been mapped into the gap, the save
  was confirmed with wrong bytes.
- The failure of an `isave` with a freed request was never raised.

## Manifest and writer

Entries list holes, not data ranges, so a dense file and every version 1 entry have an empty list. The manifest is safe by
itself: an entry's parent must be a directory entry, and a hard link names an earlier entry. The writer creates every name
exclusively, which also covers file systems that ignore case. `openat2` with `RESOLVE_BENEATH` would need Linux 5.6 and has no form for `link` or `chmod`.

A link into the rank's directory is recognised by comparing path components, against the returned and the canonical path.
Comparing inodes of each prefix would find more spellings, but every save would then touch the servers that input links point to.
One path for all attempts would need no rebasing, but lets a rank of an earlier attempt write to the new files.

Status change times cannot be set, and `max(files, key=os.path.getctime)` is a common way to find the newest file. Times are
set in ascending order, and the newest 16 files wait for the kernel's tick, which bounds the cost at about 0.2 s.

`SEEK_HOLE` is asked only if a file has fewer blocks than bytes, as `cp` does. Where a file system reports no hole in a file that is
under half allocated, blocks of zeros count as holes. That branch is tested by itself, not on such a file system.

## A full disk

| Option | Verdict |
|---|---|
| Delete earlier attempts' directories first | Necessary, and the agent's part. It does not help on a replacement host, or if another writer takes the space |
| Reserve the files' size in advance | Doubles their cost on every disk, and a replacement host has no reserve |
| A private tmpfs, which would vanish with the rank | Needs user namespaces, which many clusters disable |
| Move to `$TMPDIR`, `/var/tmp`, `/tmp` or `/dev/shm` | Chosen. A `flock` marks the directory as in use; the agent and its parent remove unused ones at their exit |

If the program already has the old path, that becomes a link to the new one. `get_directory` followed by a restore used to write
every file twice; the restore now compares attributes and bytes, and writes nothing if they agree. Comparing times alone was
rejected, because a write through a mapping need not change them.

## Open files

`fflush(NULL)` waits for the lock of every stream, so it hangs while another thread reads stdin. The save instead looks in
`/proc/self/fd` for descriptors in the directory, and flushes only their C streams and Fortran units. Other buffers cannot be seen. An error
or a warning for any open file would hit every program that flushes and keeps a log open, so there is none.

## Unreported failures

The next save raises the error, and fails on all ranks through its vote, so the outcome stays the same everywhere even if only one rank freed its
request. An agreement among the ranks would make `isave` block. Letting that save proceed would return an error from a call that has an effect.

## The first isave

The first save of a job allocates the staging pages for its files. A probe with 105 MB gave these multiples of a `memcpy`, in CPU time on a
loaded machine, so they only rank the options:

| Option | First save | Later saves |
|---|---|---|
| populate the mapping, then `pread` (kept) | 6 to 8.5 | 0.8 to 1.3 |
| `sendfile` into the memory file | 4 to 6 | 2.2 to 3 |
| `pwrite` from a mapping of the file | 3 to 5 | not measured |
| `fallocate` alone, with no copy | 2.4 to 3.8 | |

Allocation alone exceeds the limit of two copies, so no method inside the call meets it. A restore knows the size, and now reserves the pages.
Before a job's first save only a thread that watches the directory could know it; that takes the same time from the model's core.
