# A spare that had not heard of a save restarted from step 0

Known as K5; a model tester of restarts reproduced it with a short cut. **Case:** `known_k5_disk_lost_before_spare_hears_of_save`.

**Cause.** In an attempt of one node only the gossip tells anybody else of a save, and the ranks got the verdict without waiting for it.

**Fix.** The only node holds the verdicts of its attempt's first save until each spare has echoed the version, has exited, or has been silent for so long
that it has left the job (`SpareAcknowledgements`). The spares have no file of that attempt, so one version is enough to make them refuse a restart without its disk.

**Rejected.** Refusing every restart that finds no record would end the job of a node that dies before its first save. Waiting for one failure timeout only leaves the
window open for a longer cut.

**Limit.** A spare that is paused for that whole period does not count it. A disk that returns to an earlier save of the same attempt is noticed only if the gossip has arrived.

**Tests.** `test_the_only_node_confirms_its_first_save_once_the_spare_knows_of_it`; `ResumeScenario.TheSaveOfTheOnlyNodeIsAcknowledgedOnceEachSpareKnowsOfItOrHasLeft`.

**Cost.** One round trip, once per attempt. With a spare that has just fallen silent, that save takes up to `--restart-timeout` and two failure timeouts.
