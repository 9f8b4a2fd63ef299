# A killed job's addresses broke the next start over ssh

Found by a model tester; 24d291d has it too. Case: `stale_vote_address_hits_relay_and_fails_resume`.

**How it showed.** A resume failed at `--join-timeout`, or `mpiexec` died with `malformed record`: by the 13th job with 200 ephemeral
ports, and once in about 2,200 jobs with the default range.

**Cause.** An agent sent its join request to the peers in the vote file of the killed job. If a relay or the launcher of the new job had
one of those ports, the handshake passed with the job's key, and the request was decoded as a relay packet.

**Fix.** Only join mode uses the recorded addresses. In other modes no agent is started again within a job.

**Test.** `OnlyJoinModeUsesTheAddressesOfAKilledJob`, which failed without the fix. **Cost.** None.
