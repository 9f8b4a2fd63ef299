# Data in C++, Python and HDF5 buffers is missing from a save (open)

**Found** in the project's records (K10), and reproduced by a model tester at 24d291d.

**Symptom.** A confirmed save lacks the bytes that are still in a `std::ofstream`.

**Cause.** Only glibc and libgfortran were asked for their buffers. A first change added a warning, which is no fix.

**Fix.**

- libstdc++ keeps no list of its buffers, but each holds the address of a C stream from glibc's list. The save searches the rank's memory for that address, and checks the
  object's type through its RTTI. A buffer has no lock, so with several threads its bytes are [copied into the checkpoint](bug-torn-copy-of-cpp-buffer.md) and the stream stays untouched.
- Python's file objects come from `gc.get_objects()`, without the library lock, for which a holder of the interpreter's lock may wait.
- HDF5 lists its files for `H5Fflush`. NetCDF's identifiers are indices, which are tried for `nc_sync`.

**Rejected.** Interposing `basic_filebuf::open` misses moved streams and a static libstdc++. `nc_sync` of a NetCDF-4 file can end its define mode.

**No fix is possible** for an arbitrary buffer, such as zlib's or the program's own: a descriptor with data waiting in private memory and one without look the same, so
failing the save would refuse every program that calls `write`. A library that is not thread-safe cannot be called while another thread may be inside it.
Not tried: libc++, and statically linked HDF5 and NetCDF. Expected to fail: `test_a_save_holds_a_buffer_of_the_program`.

**Tests.** `tests/integration/test_buffered_rank_files.py`; all fail without the fix. `test_a_file_that_a_save_cannot_flush_gets_one_warning` now opens a bare descriptor.

**Case.** `known_k10_cpp_stream_missing_from_save`.

**Cost.** One search of at most 4 GiB at the first save after a C++ stream, or a C stream that is still unused, was opened. A correct program with a bare descriptor or an HDF5 file gets one warning per attempt.
