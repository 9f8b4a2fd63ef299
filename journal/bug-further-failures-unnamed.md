# Only the first failure was named, and none after an interrupt

Found by model testers at 24d291d. Cases: `simultaneous_crashes_only_one_named`, `crash_after_interrupt_unreported_on_other_nodes`.

An attempt had one cause. A later failure was dropped, or after an interrupt raised on its own node only, so that the other nodes waited in their final save.

The stop state now also has the set of ranks that have crashed or paused by themselves. It travels with the polls, since a flood for each of thousands of crashes would be
quadratic. Together with the ranks of exited agents it extends `MPIX_Get_failed_ranks`, is the error of ranks that have none yet, and adds a line to the outcome.
The coordinator goes on detecting silent nodes after an interrupt while any rank runs.

A plain exit, an abort after an error, and death by a termination signal or by one that `mpiexec` has passed on are how programs react to a stop, so they are named only
as the first cause. After an interrupt they still raise an error only on their own node; ranks elsewhere wait for the grace period.

Tests: the first two in `tests/fault/test_further_failures.py`, and `Diagnosis.ANodeThatIsLostAfterAnInterruptIsNamed`.
