# An agent that was killed just before it joined cost the join timeout

Found by a model that read the fix of the start errors. No case.

**Cause.** `mpiexec` ended the job at once only for a local agent that had never sent a heartbeat. After that it could not tell
whether the agent had joined, in which case a spare may replace it.

**Fix.** Each node announces its first attempt to the launcher. If none has done so one failure timeout after a local node's agent
died, the launcher ends the job with that agent's exit.

**Test.** `test_an_agent_that_is_killed_before_it_has_joined_ends_the_job`. **Cost.** One message per node.
