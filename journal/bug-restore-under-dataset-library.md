# A restore under an open NetCDF or HDF5 file lost records

**Found by** a model tester; 24d291d has it too. Case: `restore_under_open_netcdf_file_loses_records`.

**Symptom.** A program that creates its history file before the restore, or rolls back while that is open, ended with status 0 and with lost or repeated records.

**Cause.** The restore rewrites the file in place, and the library later writes back its earlier metadata.

**Fix.** Neither library can be made to read a file again under the program's identifiers, so the right result cannot be had. The restore fails if it has changed such a file.
The files are recognized by their signature, so also those of a static library, whose unflushed records stay unnoticed. The start of an HDF5 superblock is not compared, so that a file may be opened before the restore.

**Tests.** `test_a_restore_that_changes_an_open_netcdf_file_fails` fails without the fix. `test_a_netcdf_file_can_be_opened_before_the_restore` checks the valid order.

**Cost.** A restore that writes files reads each such file twice. A program that closes the file only after a rollback, without having used it, now has to close it before.

**With threads** the first version missed records that were only in the library's buffer (`rollback_under_unflushed_netcdf_file_succeeds`, from a model tester). A rollback with such a file open now
flushes the library whatever the threads do. Failing every such rollback would refuse one whose file is unchanged. The `append_with_threads` case of the classic format fails without that.

**Open.** A file that is created again before the restore, and differs only in a date, is refused although the result would be right (`unused_hdf5_file_created_before_restore_fails_restart`, from a model tester;
4c0c8a6 passes). HDF5 stores dates by default. Equal sizes do not prove equal metadata, and the checkpoint does not say whether the file was written after its creation.
The check stays, since the same order with records in the file loses them in silence. Expected to fail: `test_an_unused_netcdf_file_with_a_date_may_be_created_before_the_restore`.

**Open.** A statically linked library exports no function that flushes it, so a rollback keeps data that was only in its cache. Failing every rollback with such a file open would refuse one whose file is unchanged,
and from outside the two differ only in the library's private memory. Expected to fail: `test_a_rollback_under_a_static_hdf5_keeps_no_later_data`.
