# A replaced agent deleted its successor's temporary files in an adopted directory

Found by seed 87322 of the replaced-agent simulation, which a model ran. The successor's attempt failed; no checkpoint was lost.

**Cause.** The agent was paused before it created its own directory, so a successor with fewer nodes left no claim there. It woke, adopted the successor's directory, and looked for a successor only in its own.

**Fix.** It also looks in the directory that it cleans, which costs one more listing.

**Test.** `ReplacedAgent.KeepsTheTemporaryFilesInADirectoryOfItsSuccessor`.
