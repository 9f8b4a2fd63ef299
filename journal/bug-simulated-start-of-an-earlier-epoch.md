# The membership simulation took a late start of an earlier epoch for a restart

**Found by** 100,000 seeds of `SeededFaults.InvariantsHoldUnderAnyFaults`: seed 15906 gave `a job restarts after its success`.

**Cause.** An error of the model. Host 1 is paused from 37.8 to 76.6 s with the plan of epoch 2 in its queue. No other host starts that epoch,
and the job succeeds in epoch 3 at 70 s. Host 1 then prepares epoch 2, gets no lease, starts no rank, and exits with the job's outcome.
The check took every epoch that it had not seen for a restart. It already accepted this sequence if another host had prepared epoch 2 in time.

**Fix.** A restart is an epoch above all earlier ones. `handle_running_ranks` still fails any rank of an earlier epoch that can run.
`AnAgentThatLearnsOfAnEarlierEpochAfterTheSuccessRunsNoRank` runs the seed. The product is unchanged.
