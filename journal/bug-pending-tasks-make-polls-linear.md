# Each poll visited every pending MPI_Isendrecv and partitioned request

**Found by.** A model tester of messages.

**Symptom.** With 10,000 of them a message took 700 to 1,500 times as long.

**Cause.** Each is a task, and a poll advanced all tasks.

**Fix.** A task that names a blocking request leaves the list until that request's completion handler returns it. A partitioned
send joins the list with its last partition.

**Tests.** `BlockedTask.IsNotAdvancedUntilItsRequestCompletes`.

**Cases.** `messages/pending_isendrecv_makes_matching_linear`.

**Cost.** A pointer and a test per request. It was not timed.
