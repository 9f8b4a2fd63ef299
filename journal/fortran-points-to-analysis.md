# Compiling numerical code as gfortran does

**Problem.** `mpifort` passed `-fno-tree-pta` for every file, to protect variables that a helper registers (`bug-fortran-registration-in-helper.md`). That
prevents vectorization, so a kernel without any MPI call gave other bits at `-O3`, and NEMO computed 2 to 10% longer. With images most programs register nothing.

**What is at risk.** Only a caller's automatic variable, or the heap block of its local allocatable, whose address reaches the library through a dummy argument without `TARGET`.
Statics and the caller's own dummies count as global memory (`test_arguments_and_static_variables_need_no_protection`).

| Option | Why not |
|---|---|
| The option for files that call `MPIX_Checkpoint_*` | misses a driver that calls only helpers, and hits the numerics of a one-file model |
| The option for files that pass a local variable to any procedure | that is nearly every numerical file: work arrays go to the halo exchange |
| Compile twice and choose at the link | doubles the build of every program for the few that register |
| Add `TARGET` to the dummy in the `.mod` file | exact for one level, but a second helper cannot tell it from a real `TARGET` |
| Mark whole modules | a module that registers its own arrays would mark every kernel that uses them |
| Refuse every external procedure that registers an argument | breaks the simplest port, which an existing test has |

**Chosen.** `inspect_retention.awk` follows addresses through gfortran's control-flow dump, and records "retains argument N" and "saves" per procedure after the
compressed data of the `.mod` file, so that they travel with it and change it when they change. A file is recompiled with the option only if an automatic variable reaches such an argument.
External procedures have no `.mod` file: a file that saves treats them all as retaining, and a program in which external procedures both register arguments and save does not link.

A module that re-exports such a procedure repeats its records. Without that, a caller that saw only the second `.mod` file kept a stale value.

The first version read the dump that the other checks use. It has no assembler names in its function headers and hides host association, so the analysis takes a second
compilation at `-O0`, only for files that name a checkpoint call, a nonblocking receive or a recorded procedure.

**Result.** The assembly of a kernel equals plain gfortran's byte for byte: without MPI, with a work array passed to a halo exchange, and beside the registration of a module variable.
The cases that remain unprotected are in `docs/fortran.md`.
