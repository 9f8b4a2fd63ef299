# Callbacks without the library lock raced with other threads

**Found by.** A model tester of c5afa96, which caused it (attributes); the other two forms by reading every callback.

**Symptom.** Two threads that replaced one attribute got 30,602 of 400,000 values deleted twice, and as many never. A copy callback
could get a deleted value. A wait could free a generalized request's state during its cancel callback. `MPI_Reduce_local` used an
operation and a datatype that another thread had freed.

**Cause.** The callers still assumed that nothing changes during a callback.

**Fix.** For other threads, a change of an attribute takes effect before its delete callback starts. A value that is being copied is
deleted by the last thread that copies it. A completion during a cancel callback takes effect when that returns. `MPI_Reduce_local`
holds references. Error handlers, the query and free callbacks and the operations of collectives already held theirs.

**Rejected.** Waiting for the other thread's callback: it brings back the deadlock with a mutex of the program.

**Tests.** `tests/mpi/threads/concurrent_callback_test.cpp`. That of `MPI_Reduce_local` needs AddressSanitizer to fail.

**Cases.** `concurrent_set_attr_deletes_value_twice`.

**Cost.** An allocation per attribute. A deferred delete callback runs after the deleting call has returned, and its error goes to
the copying call.

**A regression of that fix.** A later model tester found that at `MPI_THREAD_MULTIPLE` a cancel callback did not see its own
`MPI_Grequest_complete` (`cancel_callback_never_sees_own_completion`); 24d291d did. Undoing the deferral would let another thread's
wait free the callback's state. Instead, the tests and waits of a thread inside the callback use a completed copy of the request.
`OnlyTheCancelCallbackSeesItsOwnCompletion` and `CancelCallbackCanFreeItsRequestWithATest` failed without that. It costs one branch
per request in a completion call.
