# Check of the tests that changed after bcbfa53

**Rule.** A fault test's limits, timing, workload and seed must not change to make it pass. A wrong test may be replaced only by one as strict.

**Method.** A model that wrote none of these changes read the modified and deleted lines under `tests/`, `.ci/` and `tools/` from bcbfa53 to 7ce2722, except the replay tool of slow hosts, and the three edits that
`changed-tests-after-44a6757.md` left unchecked. It ran none of the old tests, so the verdicts are model-labelled and rest on reading. Pure additions are omitted. The changes to the audit are its own, and are listed apart.

**Result.** No fault test has a longer timeout, fewer seeds or a smaller workload since bcbfa53. One has a new exemption, and one injects a fault later. Two of the three earlier edits lose a check.

## The three earlier edits

| Test | Change | Verdict |
|---|---|---|
| `test_host_file_beyond_the_memory_limit_is_carried_and_stored_once` | A ring of 32 MiB instead of appends; waits for the base | **Weaker workload.** The bound of 128 MiB is back in both modes, and overwrites are harder for the journal than appends. But the file no longer grows between saves, so this test does not cover a large carried file that grows. Fix: also append one page per step |
| `test_tool_names_a_damaged_base_and_extracts_from_its_fragments` | At least two complete checkpoints instead of exactly two | As strict for its subject: every listed one must survive two disks. It has no upper bound; `in (2, 3)` would keep one |
| The audit's history files | tmpfs instead of the test's disk | **Weaker.** The limits are unchanged, but the recovery limit of 5 s no longer includes the journal's syncs on a disk, which is what had failed. The rehearsal keeps its files on a disk, and has no time limit |

## Weakened

| Test | Change | Verdict |
|---|---|---|
| `ReferenceModel`, for all job simulations | The new obstacle `no node of the accepted move` excuses a job that ends when every new host of an accepted move is dead | Narrow, and the resume is checked. It replaces a wider exemption of `SeededMoves`, so that test is stricter overall. But a job with a quorum and its files ends there, so `docs/moves.md` or the known issues should say so |
| `MoveDriver`, for `SeededMoves` | A drain may omit an image's files, and a drained host is then killed only once the checkpoint is decodable without it | **Weaker timing.** A provider takes the host when its notice ends, not when the job dismisses it. No seeded job loses all drained hosts while the checkpoint needs their disks, and then fails. Fix: sometimes kill them at the ranks' start, and require either success or the named refusal |

## Changed by the design

| Test | Change | Verdict |
|---|---|---|
| `test_second_image_of_a_half_constant_state_stores_about_half` | The archive's bound applies to its third copy | The same bounds. The second copy is whole, so that two kept copies share no file, which a new test checks |
| `test_move_that_would_leave_a_large_host_file_behind_is_refused` | The drain must succeed | Stricter: a new test compares 257 MiB across private disks |
| `test_rank_gets_its_checkpoint_directory_after_a_move_and_then_stays` | Two more drains must succeed | Stricter: the model checks the directory in every step |
| `test_refused_restore_returns_the_node_to_its_old_host` | A missing input file instead of a missing program | The same assertions, and the pids of the other host. The old case must now succeed |
| `test_a_file_that_is_open_before_mpi_init_is_named` | An unused file needs no warning; a written one is rolled back or refused by name | The same tree is required, and two cases are new |
| `test_a_program_that_loads_mpi_at_run_time_...` | It saves and fails, instead of ending with status 0 | The warning and the single start are still required, and the refusal too. Status 0 is checked only with `--rollback-exclude` |
| Two pacing tests | 13 MB per second of deadline instead of 15 | The same deadlines |
| `test_benchmarks.py` | The harness runs the suite `halo` instead of its default | No fault test; the same assertions |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `test_the_survivors_replace_a_full_disk` | A fault test instead of a known issue | Stricter: status 0 and the named disk |
| `test_a_lost_rank_that_exceeds_the_memory_of_the_survivors_is_not_placed` | The same, and it waits for the report of the rank's size | The same assertion. A node that is lost within 2 s of a rank's growth is still misjudged, and the manual says "had reported" |
| `test_the_last_image_does_not_store_a_large_host_file_again` | Deleted | Its bound is in the test of the first table |
| `SeededMoves.KeepEveryPromiseUnderFaults` | No exemption of its own; every failed job is resumed | Stricter |
| `RandomAccessesMatchAModel` | 120 steps and 40,000 elements again | Restored |
| `RankRanges.HoldExactlyTheRanksOfASet` | Now `RankSet.HoldsExactlyItsRanks` | The same trials, and an encoding |
| `SeededImageJobs.ContinueWheneverTheyCan` | Drops an unused counter | `SurviveFaultsWhileAResumeSplitsANode` requires the event |
| `test_save_stays_off_a_busy_core_and_is_still_confirmed` | Shares a function with a new test | The same bound |
| `test_busiest_node_holds_no_fragment_and_two_disks_can_be_lost` | Its busy rank waits for the senders instead of for 8 s | The same assertions, after a failure in CI whose cause was not traced |
| `ReadsFormatVersionFour`; `fragment_test.cpp`; `test_unflushed_accesses_to_a_paused_target_...` | The old body field by field; uncompressed blocks too; libfabric too | Stricter |
| Storage simulations | Several threads per node; random loads | The same seeds and checks, with other interleavings |

## Changed after this check

`test_busiest_node_holds_no_fragment_and_two_disks_can_be_lost` now runs its ten nodes on at most ten cores. It failed in every run on 32, where each node has idle cores and rightly is not skipped; it had only been run on four.
Its assertions are unchanged, and it passed 20 times with ten copies at once.

`test_a_crash_under_a_lingering_wrapper_is_reported_without_the_failure_timeout` now also accepts "killed by signal 9", the signal that its rank raises. `find_exit_in_progress` reports that if it finds the process
before the wrapper has reaped it. Its timeout, workload, survivors and named rank are unchanged.

A model that wrote neither edit read both. It found the old tests wrong, and the new ones as strict for their subjects. No test covers a busy node with several cores.

## Changes to the audit, not checked independently

| Change | Reason |
|---|---|
| `fill_disk*` without a spare leaves the other disks 8 node states free | From 18 the survivors replace the disk, so the expected failed saves never came. The checks are unchanged, and the new `survive_full_disk` requires the replacement |
| A rank needs no error if an announced planned restart has ended it before that error was due | A crash came 67 ms before such a restart. The job named the rank, and the others were killed without an error, as documented |
| The rehearsal requires that the ranks have left a drained host in 30 s, no longer that its agent has exited | The agent may now wait for the next image. A restart after the host's removal is still an unexpected report |
