# Reruns started from step 0 beside a surviving spare

**Found by** a model tester (`reruns_at_a_spare_rendezvous_host_start_from_step_0`). The only rendezvous host is a spare. It and all nodes are lost and rerun with empty disks,
and another spare survives. The reruns started a new job and returned 0. Release 4c0c8a6 has it too.

**Cause.** The survivor's invitation reached the rendezvous host, but referred only to the dead coordinator. So no rerun ever asked the survivor, and node 0 never heard that a job was running.

**Fix.** A joiner also takes the sender of a reply from a running job as a referral. A sender that it has asked is one already, so only invitations add an address.

**Test.** `JobBoundary.RerunsFindTheirJobThroughARendezvousHostThatIsASpare` fails without it, and the tester's script passes. The reruns now join the survivor, or end with an error.

**Cost.** One more recipient of a joiner's requests.
