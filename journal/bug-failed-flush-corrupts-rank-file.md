# A failed save corrupted a buffered rank file

**Found by** a model tester (`save_on_full_disk_corrupts_buffered_rank_file`). 4c0c8a6 has the C and Fortran forms.

**Symptom.** A save failed on a full disk. Its repetition was confirmed with lost bytes (C), repeated bytes (C++) or a stray byte (Fortran).

**Cause.** The save flushes the buffers, and no run time survives a failed write. glibc drops the rest of its buffer. libstdc++ keeps all of it although the offset has advanced.
libgfortran subtracts the -1 of the write from its count of dirty bytes.

**Fix.** After a failed flush the save undoes the damage: it puts the missing bytes back into the C stream, moves the C++ stream's descriptor back (and truncates the file if it appends), and corrects the Fortran count.

**Rejected.** `fallocate` before the flush needs the size of a Fortran buffer and a file system that supports it. Failing all later saves would end a job for a disk that was full once.

**Wrong first version.** The failing READ that finds a unit's state flushed an unformatted unit again, which added another byte. With `EOR=` it fails earlier.

**Tests.** `test_failed_flush.py` provokes short writes with a file size limit. Its cases fail without the fix; the one of a direct unit was added later and not run without it.

**Cost.** A save copies the pending bytes of each C stream, and reads the offset of each C and C++ stream.

**Python.** The fixer, a model, found the same loss in `TextIOWrapper`: it clears its pending text before the binary buffer's `write` fails. The repeated save had 8 of 6,000 bytes.
The binary buffer is flushed first, so that an empty one after the error proves the loss. Saves then fail until a restore. The `dropped` case of `test_no_save_confirms_a_python_file_that_has_dropped_text` fails without that.

**Open.** The text itself is gone, and 4c0c8a6, which flushes no Python file, kept it. A replacement of the buffer's `write` could hold it back, but would run bytecode in every flush, where the exception of a signal handler would drop the text too.
That was not built. Expected to fail: `test_a_failed_save_leaves_a_python_text_file_intact`.

**HDF5, NetCDF and wide C streams** (`failed_flush_corrupts_netcdf_file` and `failed_flush_corrupts_wide_c_stream`, from a model tester) lost data in the same way, and their state cannot be repaired from outside.
Saves fail until a restore after such a flush too. If the disk has no free block, a save with an open HDF5 or NetCDF file fails before its flush, and can be repeated.
`test_no_save_follows_a_flush_that_cannot_be_undone` covers the first rule; only the tester's case covers the second.
