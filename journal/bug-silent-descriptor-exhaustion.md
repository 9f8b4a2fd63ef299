# An agent that ran out of descriptors did not say so

Found by a model that read the check of the descriptor limit, which covers only the start. No case.

**Cause.** Connections are retried without an error, so the job stalled, or lost the node as unreachable.

**Fix.** With each heartbeat to its launcher the agent duplicates a descriptor, and at the first `EMFILE` it prints a warning that
names the node and the limit to raise. The stall itself remains until a descriptor is free.

**Test.** `test_an_agent_without_a_free_descriptor_is_named`. **Cost.** Two system calls per heartbeat.
