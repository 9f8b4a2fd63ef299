# An assignment from CSHIFT moved a registered array, and the save held freed memory

Found at 24d291d by a model tester of the clients: `fortran/assignment_from_cshift_moves_registered_array`.

**Cause.** For `field = cshift(mixed, 1)`, gfortran lets its run-time library allocate the result and frees the old array, unless `field` is a `TARGET`.

**Fix.** Fortran programs link with `--wrap=free`. The library learns of each block that the program's own code frees, and a save or restore
of a region in such a block fails with `MPI_ERR_BUFFER` and names the remedies. This also covers a `DEALLOCATE`.
An assignment of another size calls `realloc`, which a model reviewer showed to have the same effect (`assignment_with_realloc_saves_freed_memory`).
It is wrapped too: a region counts as freed if its block moves or no longer contains all of it.

**Why not follow the array.** gfortran passes a temporary copy of the descriptor, so the library never knows where the new address is stored.

**Test.** `test_save_of_an_array_that_an_assignment_reallocated_is_an_error` and `test_save_works_after_each_remedy`.

**Cost.** Two calls per deallocation, and after the first registration `malloc_usable_size` and one load per 4 KiB. Not measured.

**Hand-written link options** lacked `--wrap`. `MPI_Init` now redirects the linkage-table entries of `free` and `realloc` in each object that imports a Fortran save
(`test_save_of_a_moved_array_is_noticed_with_minimal_options`). That misses `-fno-plt` and objects that are loaded later.

**A replacement of `malloc`** without `malloc_usable_size` crashed in `DEALLOCATE`, as a model tester found at 4c0c8a6: glibc's function got its blocks. Under such an allocator,
only a region at the start of a block is now checked (`test_deallocation_works_under_an_allocator_without_block_sizes`). Both tests fail without their fixes.
