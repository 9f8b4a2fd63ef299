# Callbacks ran under the library lock

**Found by.** Model testers of collectives and of clients.

**Symptom.** Two threads hung in silence when a callback took a mutex that the other held during an MPI call. An exception from an
error handler aborted the rank.

**Cause.** `CallGuard` held the lock throughout, and the error dispatch was `noexcept`.

**Fix.** `invoke_callback` releases the lock around user-defined operations and attribute, error and generalized-request
callbacks. Other threads skip a collective whose routine is running. A handler's exception unwinds to the program.

**Tests.** `UnlockedCallbackTest.*`.

**Cases.** `messages/user_operation_holds_library_lock_and_hangs`, `messages/callback_holds_library_lock_and_hangs`,
`messages/exception_from_error_handler_aborts_rank`.

**Cost.** An unlock and a lock per callback at `MPI_THREAD_MULTIPLE`. It was not timed.
