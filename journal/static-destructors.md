# MPI calls at exit

## Problem
A function-local static is destroyed before an exit handler that was registered earlier. `MPI_Finalize` in such a handler used the
freed vector of `compute_wake_condition`. The callers of `__cxa_atexit` in the library showed more: the mapping placement,
two empty buckets of `tsl::robin_set`, and the empty destructors of the wrapper that protected the handle tables.

## Options
- **Wrap each static.** That was the rule already, it was missed twice, and it cannot reach a dependency's header. The wrapper
  registers a destructor itself, so no test could tell a protected static from another.
- **Chosen: `--wrap=__cxa_atexit`** with a function that does nothing. The library is never unloaded, and no destructor had an effect
  outside the process. `atexit` and a `thread_local` with a destructor are link errors.

## A wrong guess
Under `mpiexec valgrind`, two invalid frees at exit remained. They are in glibc's `__libc_freeres`, also for `/bin/true`, and
`--run-libc-freeres=no` removes them.
