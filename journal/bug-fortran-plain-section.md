# A section in a nonblocking call of the plain mpif.h used freed memory (partly open)

K13, reproduced by a model tester at 24d291d: `fortran/known_k13_plain_mpif_section_wrong_data`.

**Cause.** Without an interface, gfortran passes a copy of the section, and unpacks and frees it when the call returns.

**Fix.** `mpifort` compiles such files with `-fno-inline-arg-packing` and links with `--wrap=_gfortran_internal_unpack`. If the copy is a buffer of the
thread's last request, and that request is incomplete, the job ends with an error. A request that has already completed was right, and is accepted.
A persistent one fails at its next `MPI_Start`, and a buffer that the call does not access is ignored. The first version ended the job for both, as a model reviewer
found (`unpack_check_ends_valid_program`; `test_request_that_does_not_access_a_copy_may_outlive_it`).

**Rejected.** Replacing `-std=f2008` by `-std=f2018` to keep the interfaces: that rejects deleted features, and turns external functions into newer intrinsics.

**Test.** `test_section_in_a_nonblocking_call_of_the_plain_include_file_is_an_error`. **Cost.** A thread-local record per nonblocking call; not measured.

Components, builds without `mpifort` and the fallback to the plain file: `bug-fortran-interface-selection.md`.
