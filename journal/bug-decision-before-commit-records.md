# A resume was refused after the loss of one disk

Found by seed 28320 of the storage simulation, which a model ran.

**Cause.** A recovery adopted an unconfirmed save, and one node wrote its decision while the other had no durable commit record. The next attempt copied the decision to both. After a power loss and the loss
of the first disk, it named a checkpoint without a commit record, which counts as a lost one.

**Fix.** No node decides before all have the commit record, as was already so with an archive to unseal.

**Test.** `tests/simulation/storage/decision_order_test.cpp`.

**Cost.** One more round per recovery; not timed.

**Model.** Seed 18408 of the archive simulation was no bug: `--resume-from` named a step that an adopted save had displaced, and whose deletion was interrupted. The model now accepts that refusal's text too; [the trace](changed-storage-tests.md) confirms it.
