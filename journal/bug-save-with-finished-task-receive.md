# A message crossed a save inside a composite request

**Found by** model testers of the clients, at 24d291d.

**Symptom.** A save was confirmed although a partitioned receive, an `MPI_Isendrecv` or a staged Fortran receive had taken a message that a restart would not send again.

**Cause.** The check asked whether the outer request was complete. A task completes one pass after its inner receive, which already counts as received.

**Fix.** `Request::has_finished_receive`, which the three tasks forward. Advancing the tasks first would not cover a pending send, and could start a receive after the count.

**Test.** `test_a_finished_partitioned_receive_crosses_the_save`.

**Cases.** `partitioned_receive_crosses_save_undetected`, `receive_into_section_crosses_save_undetected`.

**Cost.** None.
