# The truncation of a freed receive was silent

**Found by.** A model tester of messages.

**Symptom.** Half a message was dropped without output.

**Cause.** The error was stored only in the request.

**Fix.** `MPI_Request_free` sets a completion handler that prints the error as a warning.

**Tests.** `test_truncation_of_a_freed_receive_is_reported`.

**Cases.** `messages/truncation_of_freed_receive_is_silent`.

**Cost.** An allocation per freed incomplete request. It was not timed.
