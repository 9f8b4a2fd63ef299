# Data in C++, Python and HDF5 buffers is missing from a save (open)

**Found** in the project's records (K10), and reproduced by a model tester at 24d291d.

**Symptom.** A confirmed save lacks the bytes that are still in a `std::ofstream`.

**Why it is not fixed.** The bytes are in an object of the program. glibc lists its streams and libgfortran can be asked for a file's unit, but libstdc++, Python and HDF5
keep no list that leads from a descriptor to its buffer. Interposing `std::basic_filebuf::open` was considered and not built: it misses a static libstdc++, libc++, Python and HDF5, and would export a C++
symbol from the MPI library. Failing the save would refuse every program that flushes as the manual asks.

**What changed.** The first confirmed save of an attempt warns if a file is open for writing through neither a C stream with a buffer nor a Fortran unit. That is a warning, not a fix.

**Tests.** `test_a_file_that_a_save_cannot_flush_gets_one_warning`; expected to fail: `tests/known_issues/test_saves.py::test_a_save_holds_the_buffer_of_a_cpp_stream`.

**Case.** `known_k10_cpp_stream_missing_from_save` passes only because it accepts the warning. A model tester who checked this entry agrees that no general fix exists, and notes that the partial one for libstdc++ is untried.

**Cost.** A correct program with such a descriptor, or with a C stream that it has not used yet, gets one line per attempt.
