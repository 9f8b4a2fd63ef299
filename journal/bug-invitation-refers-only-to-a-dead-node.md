# Reruns start from step 0 beside a surviving spare (open)

**Found by** a model tester (`reruns_at_a_spare_rendezvous_host_start_from_step_0`). The only rendezvous host is a spare. It and all nodes are lost and rerun with empty disks,
and another spare survives. The reruns start a new job and return 0, where an error is due. Release 4c0c8a6 has it too.

**Cause.** The survivor's invitation reaches the rendezvous host, but refers only to the dead coordinator. So no rerun ever asks the survivor, and node 0 never hears that a job is running.

**Tried, and undone.** Both attempts made the tester's script pass, and a new model tester broke each.

1. 74eea73: a joiner also asks the sender of an invitation. A spare that had missed its job's end then rejected a next job with other arguments (`next_job_refused_by_spare_that_missed_the_end`).
2. 5d887b3: only a sender with the joiner's command. After an interrupt that the spare had missed, an ordinary `--resume` then failed with the old job's status (`resume_ends_with_status_of_stopped_job`),
   and a resume from a sealed archive timed out.

Those refuse runs that have a checkpoint to continue, while in the bug every node's disk is already lost. Left to try: together with the second attempt, a requester could forget the job
when the spare has learned its end from a record. That would not help the resume from the archive. The same may happen today where a node is the rendezvous host; that was not tested.

**Tests.** Expected to fail: `test_reruns_find_a_surviving_spare`. `SpareAsRendezvous.ANextJobWithAnotherCommandIgnoresASpareThatMissedTheEnd` fails with the first attempt.
