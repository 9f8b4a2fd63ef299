# A restore under an open NetCDF or HDF5 file lost records

**Found by** a model tester; 24d291d has it too. Case: `restore_under_open_netcdf_file_loses_records`.

**Symptom.** A program that creates its history file before the restore, or rolls back while that is open, ended with status 0 and with lost or repeated records.

**Cause.** The restore rewrites the file in place, and the library later writes back its earlier metadata.

**Fix.** Neither library can be made to read a file again under the program's identifiers, so the right result cannot be had. The restore fails if it has changed such a file.
The files are recognized by their signature, which also covers static libraries and programs with threads. The start of an HDF5 superblock is not compared, so that a file may be opened before the restore.

**Tests.** `test_a_restore_that_changes_an_open_netcdf_file_fails` fails without the fix. `test_a_netcdf_file_can_be_opened_before_the_restore` checks the valid order.

**Cost.** A restore that writes files reads each such file twice. A program that closes the file only after a rollback, without having used it, now has to close it before.
