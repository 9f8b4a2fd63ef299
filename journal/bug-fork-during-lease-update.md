# A fork could copy an allocator that the lease thread had locked

**Found by** CI: `test_replaced_node_runs_no_code_when_it_is_continued[forked_before_init]` restarted twice under AddressSanitizer. With 24 copies on 3 cores, 30 of about 230 runs did.

**Cause.** The lease thread starts when the library is loaded, and allocates at its start and in each update. GCC 12's AddressSanitizer has no fork handlers, so a child of `main` could inherit a locked allocator;
gdb showed it waiting in `GetFromAllocator`. The rank never finished its start and was reported as silent. A user's single-threaded program with that sanitizer would hang in the same way; glibc's `malloc` is not affected.

**Fix.** A fork waits until the thread has started and is between two updates. `start_guard` itself does not wait, since it may hold the loader's lock, which a starting thread can need.

**Test.** `test_a_fork_waits_for_an_allocation_of_the_lease_thread` fails without the fix. The fault test is unchanged. Its sanitized program hung in 12 of 96 starts before, and in none of 192 after.

**Cost.** A fork can wait for one update, in steps of 1 ms.
