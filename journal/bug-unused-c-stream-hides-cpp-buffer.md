# An unused C stream hides a later C++ stream from a save (open)

**Found by** a model tester (`cached_unused_c_stream_hides_cpp_buffer`). 4c0c8a6 saves no C++ buffers at all.

**Cause.** `CppStreams` caches "no file buffer" by the address of the `FILE` and the inode. A C++ stream that opens the same file after the C stream's close gets the same address, so no search runs.

**Not fixed.** Without that cache every save of a program with an unused stream would search its memory, at up to 1 s per GiB. A mark in a private member of the `FILE` could tell the two streams apart; it was not tried.

**Test.** Expected to fail: `test_a_cpp_stream_is_found_after_an_unused_c_stream_of_its_file`.
