# A relay lost its last output, or missed the end of a suspended launcher

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `shutdown_before_diversion_loses_output_of_cut_off_node` | The launcher's timeout expired before the relay's, and the relay exited at once | A relay whose agent has an outcome first logs unacknowledged output | `test_output_that_the_launcher_has_not_acknowledged_at_its_end_is_logged` |
| `kill_after_long_suspension_leaves_ranks` | The idle connection had expired, so the relay never saw its orderly close | A relay's incoming connections do not expire | `test_a_launcher_that_is_killed_after_a_long_suspension_ends_the_job` (large) |

**Cost.** A chunk whose acknowledgement alone was lost is in the log and in the launcher's output.
