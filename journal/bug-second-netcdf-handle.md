# A second NetCDF handle hid an unflushed writer

**Found by** a model tester in 63bdf1d. Case: `second_netcdf_handle_hides_unflushed_writer`. A confirmed save lacked records, without a warning.

**Cause.** The save flushed only the first identifier of each classic file, which was a reader. Each has its own buffer.

**Fix.** All are flushed, and the warning is omitted only if all flushes succeed.

**Test.** `test_a_save_flushes_a_netcdf_writer_that_was_opened_after_a_reader` fails without the fix. No cost.
