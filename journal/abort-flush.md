# Flushing output at an abort

## Problem
`FLUSH` of all units omits those of `NEWUNIT=`, so the library flushed the numbers -10 to -4096. Internal I/O leaves a unit without
a stream in that range, and flushing it crashed. The crash came before the notice to the agent, so the job restarted. Further
faults of the kind: a libgfortran from `dlopen` was not found; an abort inside `PRINT` lost all units after 6; and `fflush`
had no timeout.

## Options
- **`exit`** flushes everything, but runs the program's exit handlers, which may call `MPI_Finalize`.
- **Notify the agent first.** It kills the ranks 100 ms later, which would cut off a flush to a slow file system.
- **Only libgfortran's destructor.** It takes no unit's lock, so it races with other threads' I/O, and a static link has none to call.
- **Chosen:** threads flush with locks, and `INQUIRE(NAME=)` separates files from internal units. If that takes over 1 s, the
  destructor runs as a fallback. Meanwhile any other thread that crashes or exits is suspended.

`_exit` or `SIGKILL` during the flush still counts as a failure of the rank.
