# A save missed data of Fortran units

**Found by** a model tester of saves, at 24d291d.

**Symptom.** Confirmed saves held an empty or truncated file.

**Cause.** `INQUIRE(FILE=)` names one unit of a file, which could be the reader. The `FLUSH` intrinsic does not wait for asynchronous transfers.

**Fix.** `FortranRuntime::find_units` maps every descriptor of the file to its unit with `FNUM`, searching the `NEWUNIT` range and the numbers up to 100,000 only if the file has several descriptors.
`flush_unit` runs the `FLUSH` statement.

**Tests.** `test_a_save_flushes_a_unit_whose_file_another_unit_reads`, `test_a_save_waits_for_asynchronous_transfers`.

**Cases.** `fortran_unit_not_flushed_with_second_unit`, `fortran_asynchronous_write_missing_from_save`.

**Cost.** The search, for a file that has both a unit and a descriptor of another kind. A second unit with a number above 100,000 gets the warning of `bug-unflushed-buffers.md` instead of a flush.
