# A deadlock survey exhausted the agents' memory

**Symptom.** On 496 machines with 264 ranks each, `coastal_model` stopped after 20 to 35 s. The agents of nodes 2 to 9 grew to 3 GB and were killed, in every attempt.
My first guess was the save, which the first run had just begun. A run without saves failed alike, and a stack of node 0's agent was decoding a survey.

**Cause.** A rank that waits in a collective call reports the members of its communicator as ranges. A reordered Cartesian communicator lists them in its own order, in thousands of ranges.
One slow host made all ranks wait for a second, and the survey then carried that list once per rank. Earlier large runs had not waited that long in such a communicator.

**Fix.** `RankSet` sorts the members, which leaves one range of any reordered world. That alone would not help a model that drops its land-only ranks, so sets are also shared:
a survey stores and encodes equal sets once, and the wait graph shares their nodes between edges. `rank_set_test.cpp` surveys 15,000 members with 90 KB of ranges each in 0.14 s.
