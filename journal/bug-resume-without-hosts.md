# A job was created without the hosts that knew a later checkpoint

Known as K3 and K4; a model tester of restarts reproduced both.

**Cases:** `known_k3_resume_without_spares_restores_older_checkpoint`, `known_k4_rerun_without_rendezvous_host_starts_from_step_0`.

**Cause.** After half of `--join-timeout` a resume started without its absent spares, whatever they could hold. A job of one node needed no contact
with anybody, so a rerun that reached no rendezvous host created a second job.

**Fix.** `may_unknown_hosts_be_newer` refuses the resume if the absent or unreadable hosts could have run an attempt alone: that needs a quorum and
the checkpoint's files. A shared D, a sealed archive, or a last save that the present hosts made alone proves the opposite. The override skips
100,000 generations, as for an unsealed archive. Slot 0 creates a job with spares only after a contact.

**Rejected.** Refusing for every absent spare would refuse the ordinary resume of a large job whose spare has died.

**Limit.** If every present host has an empty disk, `--resume-or-start` starts without an absent spare, since that is what a first submission looks like.

**Tests.** `AbsentSpares*` and `TheOnlyNodeCreatesNoJobWhileNoRendezvousHostAnswers` in `tests/simulation/job/resume_test.cpp`.

**Cost.** A small job needs its spares, or the option, if it has an unsealed archive or has not saved since its last restart.
