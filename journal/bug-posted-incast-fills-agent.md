# The data of many posted receives accumulated in the agent

**Found by.** A model tester of messages.

**Symptom.** With 4,096 receives of 64 KiB posted, the receiver's agent grew by 189 MiB.

**Cause.** Every transfer could clear one fragment beyond the window of 4 MiB.

**Fix.** `ClearanceWindow` limits those fragments to 2 MiB, and further transfers wait in a queue. A fixed limit would let a
paused sender block the others, and the deadlock detector would then see a quiescent cycle. So the limit grows after 250 ms
without data and before each answer to the detector. A rank with such a queue enables `BackgroundProgress`.

**Tests.** `test_data_of_many_posted_receives_does_not_accumulate_in_the_agent`, `ClearanceWindow.*`.

**Cases.** `messages/posted_incast_piles_up_in_agent`.

**Cost.** At most 6 MiB of rendezvous data is in flight to one rank. It was not timed.
