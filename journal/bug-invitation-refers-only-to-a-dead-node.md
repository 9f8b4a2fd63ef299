# Reruns started from step 0 beside a surviving spare

**Found by** a model tester (`reruns_at_a_spare_rendezvous_host_start_from_step_0`). The only rendezvous host is a spare. It and all nodes are lost and rerun with empty disks,
and another spare survives. The reruns started a new job and returned 0. Release 4c0c8a6 has it too.

**Cause.** The survivor's invitation reached the rendezvous host, but referred only to the dead coordinator. So no rerun ever asked the survivor, and node 0 never heard that a job was running.

**Fix.** A joiner also takes the sender of a reply from a running job as a referral. A sender that it has asked is one already, so only invitations add an address.

**Test.** `SpareAsRendezvous.RerunsFindASurvivingSpare` fails without it, and the tester's script passes. The reruns now join the survivor, or end with an error.

**A regression of the fix.** A model tester showed that a spare which had missed its job's end then rejected a next job with other arguments (`next_job_refused_by_spare_that_missed_the_end`).
The sender now counts only if it has the joiner's command. That script passes, and `ANextJobWithAnotherCommandIgnoresASpareThatMissedTheEnd` fails without the condition.
A survivor with arguments of its own therefore keeps the bug. Expected to fail: `test_reruns_find_a_surviving_spare_with_another_command`.

**Cost.** A spare that missed the end now meets a next job with the same command in this layout too, with the refusals of `bug-late-process-in-next-job.md`.
