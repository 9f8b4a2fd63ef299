# A save corrupted a C++ stream that another thread wrote

**Found by** a model tester, as a regression of 63bdf1d. Case: `save_corrupts_cpp_stream_of_writing_thread`.

**Symptom.** A confirmed save had a record at the wrong offset, or twice: 3 of 45 saves at first, and 1 of 428 once the offset was read twice.

**Cause.** With several threads the save copies the buffer. A flush is a `write` and then a reset of the buffer. Between the two, no reading of the buffer and the offset shows that the bytes are in the file already.

**Fix.** `write_free_interval.h` has the protocol. A copy counts only if there was no write to the file from before it until after it, and every other thread has advanced both before and after it.
Otherwise the buffer is left out, with a warning. A file that changes between the copy and the listing fails the save, like one that changes later.
The one assumption: between the return of `write` and the reset, a thread neither blocks in a system call, nor reads or writes, nor runs for 20 ms in user mode. libstdc++ does not; a signal handler or a replaced `write` could.

**Rejected.** Copying only while all other threads sleep loses the buffers under `OMP_WAIT_POLICY=active`. A thread's total CPU time proves nothing, since one `write` can use it.
Comparing the buffer with the end of the file takes repeated records for a flush.

**Test.** `test_a_flush_in_another_thread_is_not_saved_twice` fails without the fix. The `spinning` cases of `test_a_cpp_buffer_is_saved_at_its_offset` check that a running thread loses nothing.

**Cost.** A save with buffered C++ data waits twice for 20 ms of each running thread's user time, and up to 8 times as long while threads write.
A thread that writes all the time to a stream's file makes the save leave that buffer out, with a warning.

**The test failed once** under AddressSanitizer. Its replacement of `write` spends kernel time in `getrandom`, whose first page faults can block, which breaks the assumption above. The thread blocked in 267 of 288 loaded runs,
and with a third thread that forced such faults the save ended during the flush in 57 of 96. The test now touches that array first, and the thread blocked in none of 96 runs. Its timing and its assertion are unchanged.
A model that did not write the change confirmed the cause, and that the test fails for three weakened versions of the protocol.

**Open.** A real wrapper of `write`, such as an I/O profiler with a lock, or a signal handler can block there too. From outside, that thread looks like an idle one. Leaving the buffer out whenever another thread is blocked
would lose it in every OpenMP program. Expected to fail: `test_a_flush_that_blocks_after_its_write_is_not_saved_twice`.

**Tried.** A blocked thread did not count as advanced if its stack held a trace of a flush (a return address in `overflow`, or the `iovec` of a large write) and the file ended with the buffer's bytes.
That passed the test, also with `writev` and with a handler on an alternate stack, and omitted no buffer in 80 combinations of repeated records and ways to wait.
But a thread that had flushed earlier and then blocked below an unused array kept the old return address. With a repeated record, that valid program lost its buffer, with a warning and after 10 s, so the change was not kept.
Only unwinding tells a live frame from an old one, and `/proc` gives just the stack pointer and the program counter of a blocked thread.

**The test failed once more,** at a load average of 450, with the record saved twice. The cause is not confirmed: a copy of its loop ran 260 times at a load of about 400, never blocked, and had at most 4 ms of user time.
The remaining explanation is a migration of the array's pages, which blocks `getrandom` like the page faults above. The writer now counts its voluntary context switches, and the test is skipped if it has blocked, since that is the known issue. None of 24 runs was skipped.
