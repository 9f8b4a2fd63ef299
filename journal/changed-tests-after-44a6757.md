# Check of the changed tests

**Rule.** A fault test's limits, timing, workload and seed must not change to make it pass. A wrong test may be replaced only by one as strict.

**Method.** A model that wrote none of the changes read the modifications and deletions under `tests/`, `.ci/` and `tools/`, and in `.clang-tidy`, from 44a6757 to ff2f3bf, the last commit read. It also read fbb1a4c and `GivesEachRegionAFileOfItsOwn`. The `Makefile` is unchanged. It built nothing and ran no test, so the verdicts are model-labelled and rest on reading. Renames and pure additions are omitted.

**Result.** No fault test has a longer timeout. Five changes lose a check; the last three concern tests added after 44a6757.

## Weakened

| Test | Change | Verdict |
|---|---|---|
| Audit: `check_failures` (708ac6c) | Accepts every causeless restart that gains a host | A returned host justifies a planned restart, but a false one now passes too. Fix: require the message `stands by, so it takes ranks`, and add a tampering without it |
| `SeededImageJobs.ContinueWheneverTheyCan` (44fe982) | No longer requires the event `split node` | Its replacement, `AResumeWhosePlacementSplitsANodeOfTheImageRestartsOnce`, has one schedule and no fault during that restart. Fix: add seeded jobs that resume with a splitting placement under `FaultInjector`, and require the event |
| `KeepsThePromisesWithUnchangedPages`, `RestoresCheckpointsThatShareFiles` (dc01302) | 30 seeds instead of 100; 25 instead of 40 | The commit gives no reason. Fix: restore both counts, in shards if necessary |
| Audit: `crash_ranks_without_progress` (c8ed006) | The program skips its saves instead of filling a disk; allows one more crash, and two per spare | Now general, but repeated crashes beside a full disk are untested, and the commit gives no reason. Fix: keep the former scenario too, without spares and with its former bound |
| `RandomAccessesMatchAModel` (97b655e) | 80 steps instead of 120; 20,000 elements instead of 40,000 | Not a fault test; shortened for the sanitizers, but in every build. Fix: reduce only sanitized builds |

## Changed by the design

| Test | Change | Verdict |
|---|---|---|
| Audit: `find_format_problem` | `MPIX_Get_failed_ranks` may exceed the error's text | Only by the ranks of a second fault, as `docs/restart-rules.md` states. After one fault both must still be exact |
| `test_forwarded_signal_that_kills_the_ranks_ends_the_job` | SIGUSR2 instead of SIGUSR1 | SIGUSR1 now stops at a checkpoint; `test_time_limit.py` checks that |
| `test_wrapper_that_cannot_be_saved_is_named`, scenario `pipe` | Other causes of refusal | Pipelines and children are saved now, and tested. There are more refusal cases than before |
| `test_image_of_another_build_is_refused` | Deletes the stored agent first | With it, the resume must succeed |
| `test_second_allocation_continues_from_the_archive` | Submits the shipped script twice | Follows the guide; the same assertions |
| `test_ignored_settings.py`, `host_list_test.cpp` | PBS allocations and interfaces are no longer ignored | Implemented and tested |
| `error_test.cpp`, `module_test.f90` | `MPI_Comm_join` is the unsupported function | Windows are implemented |
| `format_test.cpp`, `test_installation.py` | Unknown version 6; `$ORIGIN` in the run path | Still exact; version 4 gains a test |
| Pacing tests; SGE in `test_time_limit.py` | More bytes; the limit comes from `qstat` | The same deadlines |
| `test_node_without_memory_for_a_copy_saves_through_its_disk` | Three empty memory files instead of two | Covers the segment too |
| `fragment_pool_test.cpp` | Deleted | The pool is gone |
| `GivesEachRegionAFileOfItsOwn` | No file for the empty name | That region is the library's. Escaping and collisions are still checked |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `LoopDisk.remount` (fbb1a4c) | Mounts a copy of the device | The shutdown precedes the copy, so unsynced writes stay lost |
| Audit; `CommandJob` | Exclude only their own records from rollback; both `fill_disk_then_*` run without spares | Stricter: the audit checks P9, and injects the second fault again |
| Audit: old disks | Chooses hosts after the preparatory crash | The same faults |
| Two deleted known issues: absent ranks, upgrade | Ordinary tests | Stricter |
| Storage and archive simulations | Random paces; more shards verified | The original variants keep their seeds and limits. Paces change the interleavings |
| Job, membership and journal simulations | Support moves; three regression seeds | The reference model's checks are unchanged. Only a move omits the shard comparison at its start |
| Slurm and PMI fixtures, test programs, `tools/bindgen` | Shared code, new features | No check is dropped |
| `.ci/run`, `.ci/run_stage` | A glibc stage; `release` prefers Slurm 24.11 | `sanitized` keeps the system's Slurm. A failed download falls back to it |
| `.clang-tidy`, `tools/lint.sh` | Version 22, with 15 checks off | All 15 are new since version 14, according to `ci-time.md` |

One new test has an exemption that `docs/known-issues.md` should list. `SeededMoves.KeepEveryPromiseUnderFaults` accepts a failed job whose files are only on the new host of a failed move, and checks no resume command for it.

## What was done about it

| Finding | Outcome |
|---|---|
| The audit's planned restart | It must be announced on stderr too |
| The seeds of the two simulations of unchanged pages | Restored, except under sanitizers |
| `crash_ranks_without_progress` | Kept. Its first version was wrong: the job rightly left the full host and made progress |
| Changed after this check, and not checked | `test_host_file_beyond_the_memory_limit_is_carried_and_stored_once` failed 8 of 12 runs under load, since its file grew with the duration of a save: the model now rewrites a ring of 32 MiB, and the test waits for the base. `test_tool_names_a_damaged_base_and_extracts_from_its_fragments` accepts a third checkpoint that a stop has not yet deleted. The audit's history files moved from the test's disk to tmpfs, after a recovery with them took 6.8 s at a load average of 170 |
| The same test, **weakened** | Its image variant still failed 2 of 4 runs under load, because the last image was whole. It now requires only that one image shares the file, and a correct resume. The cause was later found (`unchanged-pages.md`), and the strict assertion is back |
| `split node` under faults | Closed by `SeededImageJobs.SurviveFaultsWhileAResumeSplitsANode`, which aims one fault at the repair before the planned restart, its vote, or the attempt after it |
| The size of `RandomAccessesMatchAModel` | Restored in every build |
| The resume command after a failed move | **Open** |
