# A replaced agent deleted its successor's files

**Found.** By model testers, at 24d291d. On a shared D, an agent that woke deleted a confirmed shard, or temporary files, which
failed a healthy node.

**Cause.** Shards and commit records have the same names in all attempts, the removal of temporary files covered all generations,
and nothing checked for a successor.

**Fix.** Each epoch claims the directory with a file of its own, also a directory that it adopts, and an agent that sees a later
claim writes nothing. Shared names are deleted by a rename into a temporary directory. The successor removes all temporary files
after its claim, so a pause between the check and the rename makes the rename fail. Tried first: the epoch as the contents of one
`owner` file. In the simulation a flipped bit then looked like a successor, and a predecessor could overwrite the file. The new
simulation also showed that the agent of an adopted directory needs the claim too (seed 2553). The deletions at the end of a
recovery need no check: they remove only what a decision has made obsolete for all later attempts.

**Tests.** `ReplacedAgentSimulation`, which pauses at any disk operation; seeds 1 to 60,000 passed.

**Cases.** `replaced_agent_deletes_confirmed_shards_of_successor`,
`replaced_agent_deletes_successors_temporary_files_and_fails_healthy_node`.

**Cost.** A listing of the node directory and an open before each rename into a checkpoint.
