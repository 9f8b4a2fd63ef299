# A saved HDF5 file could not be opened after a restart

**Found by** a model tester; 24d291d has it too. Case: `open_hdf5_file_cannot_be_reopened_after_restart`.

| Trigger | Cause | Fix |
|---|---|---|
| `H5Pset_fapl_stdio` | The file's C stream was flushed, so HDF5 was not asked to flush, and there was no warning | A C stream on a file with the HDF5 signature no longer counts as its only buffer |
| `H5F_LIBVER_LATEST` | Superblock version 3 has flags for an open file, which make `H5Fopen` fail | The saved copy has them cleared, with a new checksum, as by `h5clear -s` |

**Test.** All cases of `test_a_saved_hdf5_file_can_be_opened_and_survives_a_restore` fail without the fix.

**Cost.** A save looks for the signature in each file that is open for both reading and writing.
