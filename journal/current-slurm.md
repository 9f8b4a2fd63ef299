# Current Slurm and old glibc

## A later Slurm for the tests

conda-forge has only 22.05, as Debian 12 does. Debian 13's 24.11 needs a later glibc, so `tools/unpack_current_slurm.sh` unpacks it with its libraries and
patches the programs' loader (17 s). The release stage of CI uses it and the sanitized stage 22.05, which covers both at no further cost.

With `--ntasks-per-node=2 --cpus-per-task=2 --mem-per-cpu=500` on two nodes, the step had 4 CPUs and 2,000 MB under 24.11, and has 8 and 4,000 now.

## Finding dead nodes

One `srun` per node makes about 1,500 requests on 512 nodes, which the rate limit spreads over 12 minutes, far beyond the 15 s of each. One step for
all fails as a whole if one node is dead. Splitting the silent hosts in four, with four steps at a time, finds 3 dead nodes of 512 in at most 40 steps.
The rate limit itself was not run: it exempts the user that the tests' Slurm runs as.

## Left as they are

An NFS 4 server keeps the state of a client that is cut off for its lease time, and the recovery waits. No client can shorten that, so the manual
advises local disks. Neither has a test. The warning that most disks stall is still printed then. `OverMemoryKill` sums resident sizes, which only the site can change.

## Leftover slurmstepd

They leave slurmd's session and overwrite their environment, so neither a group kill nor the tests' marker finds them. Each slurmd now runs below a
subreaper. That also gives the tests a node that dies with all its processes.

## glibc 2.28

Nine files used `gettid`, `tgkill`, `getcpu`, `strerrordesc_np` or `MADV_POPULATE_*`. One header that the build includes on old systems supplies
them, so the other sources need no conditions. Linking against the sysroot would prove only that the symbols exist; the image code depends on glibc's
internals, so the check also runs the programs with the sysroot's loader and libraries. That found a bug at once: before 2.32 a new thread inherits a blocked signal 32, so the library's threads never
froze and no image was ever taken.

The build takes about 45 CPU minutes without ccache, on a loaded machine. -O0, -Og and -O2 differ by less than 20% (7.4, 6.3 and 7.0 s for one file), so the check uses
the flags that users get.

## Open

- PBS and LSF have not been run, and their hosts start through ssh. `pbs_tmrsh`, `blaunch` and `qrsh -inherit` end a task's processes with its session, which a relay leaves.
- In a conda environment the wrappers need `$LDFLAGS` to link; they could add its `-rpath-link` themselves.
- Only C programs have been restored from images on glibc 2.28. The image tests should run there once.
