# A resume took an older checkpoint, another run or step 0

Found by model testers of the record under faults, of membership and of the operator's tools.

**Cases:** `node_lost_during_resume_silently_resumes_older_checkpoint`, `node_loss_during_resume_restarts_from_step_0`,
`read_only_disk_at_resume_spare_starts_from_step_0`, `resume_of_damaged_checkpoint_with_stale_spares_silently_goes_back`,
`discarded_run_on_spares_is_resumed_after_host_reorder`, `finished_job_reruns_after_all_nodes_were_replaced`,
`given_up_checkpoint_returns_when_spare_holds_rollback`.

**Cause.** A survey reads the disks of one attempt's nodes, and a resumed job learned its checkpoint only at the end of its first recovery.
Any loss or exchange of hosts before that made the remaining records look like the last. The first placement compared directory names only,
so it knew nothing of discards, of void versions or of a job's end.

**Fix.** Every resuming agent reads its records before it joins (`host_scan.cpp`). The first view carries their merged summary
(`ResumeEvidence`) through all epochs, and each survey of a job that has not decided yet counts it as one more directory. A version that it names
and that no node has is then a lost commit record: the job waits for former hosts, and gives up with the resume command. The placement omits
discarded series and prefers the hosts with the latest decision.

**Rejected.** The first version applied the discards of every host. A spare whose disk another job has taken with `--discard-checkpoints` would then have made a resume take
that job and delete its own. It looks like the reordered hosts of the case, so a discard that only spares know of, against a series that nodes hold, is now refused as a conflict.
A bound in `Roster::checkpoint` would mean "not a new job", which drops the rollback options and the archive's survey. Waiving the bound where a
node has the shards without a record is wrong: a node that was interrupted while it fetched them looks the same.

**Tests.** `tests/simulation/job/resume_test.cpp`, the seeded defect `without_resume_evidence`, the fault "loss during a resume" of the seeded jobs, and
`tests/fault/test_resume_choice.py`.

**Cost.** Each resuming agent reads the records of the node directories that it sees (only its own if it sees those of more than 32 nodes). A resume that loses
the only host with the record of an unconfirmed save waits for that host. The join request and the view have new fields.
