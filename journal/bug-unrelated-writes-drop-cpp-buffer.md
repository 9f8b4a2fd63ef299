# Writes to another file made a save omit a C++ buffer

**Found by** a model tester in 677a9d9. Case: `first_warning_hides_dropped_cpp_buffer`.

**Cause.** The [interval without writes](bug-torn-copy-of-cpp-buffer.md) counted all write calls of the process, and waited for the user time of a thread that ran in the kernel.
The omission shared the one warning of an attempt with files that merely may have a buffer.

**Fix.** After a first attempt, inotify watches just the streams' files, and then each file alone. Two completed read or write calls also show that a thread has advanced. The rank reports each omitted file itself, once.

**Tests.** `test_a_cpp_buffer_is_saved_while_a_thread_uses_another_file` and `test_an_omitted_cpp_buffer_has_its_own_warning` fail without the fix.
`test_a_flush_in_another_thread_is_not_saved_twice` held its flush open with empty writes, which now count as progress; it uses `getrandom` instead, and still gets the record twice from 6c5b4ad.

**Cost.** An inotify instance during such a save.
