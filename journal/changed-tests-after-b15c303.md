# Check of the changed tests

**Rule.** A fault test's limits, timing, workload and seed must not change to make it pass. A wrong test may be replaced only by one as strict.

**Method.** A model that wrote none of the changes read every modification and deletion under `tests/` from b15c303 to 65d9b64, and those of `.ci/run`, the `Makefile`,
`tools/lint.sh`, `tools/check_races.sh` and `tools/demo.sh`. It built nothing and ran no test, so the verdicts are model-labelled and rest on reading. Renames and pure additions are omitted.

**Result.** No existing fault test has a longer timeout or another seed, and no simulation's reference model is relaxed. Five changes lose a check. The first two also make default behaviour worse than at b15c303.

## Weakened

| Test | Change | Verdict |
|---|---|---|
| `test_cmake_keeps_all_compile_options`; new known issue `test_variable_that_an_external_procedure_receives_into_is_current` | `-fno-tree-pta` is no longer required | **Regression.** b15c303 protected every file. `docs/fortran.md` now lists three cases with a silently stale value, two of them for registered variables (P6), and only one has a test. No test shows that a CMake build protects a retained variable. Fix: apply the option in these cases or refuse them, and build the helper case of `test_fortran_optimization.py` with CMake |
| `test_a_file_that_a_save_cannot_flush_gets_one_warning`, now `test_a_file_without_a_buffer_gets_no_warning` | The assertion is inverted | **Regression.** A save cannot tell a bare descriptor from one below an unknown buffer. The loss of `test_a_save_holds_a_buffer_of_the_program` had a warning and is now silent. Fix: restore the warning and its test, at least for files in the rank's directory |
| All audit scenarios, `test_audit.py`, `test_fault_matrix.py` | `LIBRA_ROLLBACK_EXCLUDE=*` | **Weakened.** The old checks remain, but the job no longer has the default settings: no file is rolled back or carried, so no audit scenario tests P9. The logs need an exclusion; other files do not. Fix: exclude only `logs/*`, and let the workload append to a file that the checker compares |
| Audit: `exhaust_restarts` | One rank instead of a random one per round; only without spares and with `--restart-on-survivors no` | **Weakened.** P11 changes the count, but no audit scenario now shows that a job with default options gives up when different ranks crash without progress. `test_restart_limit.py` and `ACrashThatFollowsItsRankCountsAgainstTheLimit` crash one rank. Fix: add a general scenario that crashes random ranks and asserts a bound on the restarts |
| Audit: `fill_disk_then_crash`, `fill_disk_then_lose_power` | With a spare, both only wait for the replacement | **Weakened.** P11 justifies the replacement, but the crash and the power loss are omitted while the report still counts the scenario. `test_audit_passes` has no spare and is unaffected. Fix: give both a layout without spares, or inject the second fault during the replacement |

## Acceptable, with a small loss

| Test | Change | Verdict |
|---|---|---|
| 10 known issues with `mark_timing_dependent_bug` | `strict=False` | No check of the product is lost, but a fix goes unnoticed. No entry records an accidental pass of any of them. `test_a_signal_to_every_process_reaches_a_rank_once` and `test_a_child_process_that_is_resumed_first_is_fenced` order their events, and should be strict again. `ci-time.md` counts 12; two are ordinary tests now |
| Tests that use `CommandJob` | `--rollback-exclude '*'` | The assertions concern the rank's directory and are unchanged. Few of these tests write records outside it, so only those should pass the option |
| `test_one_of_two_concurrent_roots_fails`, `test_only_the_first_root_succeeds_and_it_waits_for_no_member` | A second root on another node fails in `MPI_Finalize`, not in its call | Weaker than b15c303, but within P2 and listed as a known issue. One node is as strict. No rank may accept foreign data, and every rank must fail in `MPI_Finalize`, which is new in the second test |
| `test_demo_verifies_its_checksum` | Loses a node and its disk under images; skipped with sanitizers | A harder fault. The other tests of its file still restart the model with sanitizers |

## Changed by the design

| Test | Change | Verdict |
|---|---|---|
| `reversed_ring` | Must complete on four routes instead of reporting a deadlock | Stricter; the same 40,000 messages |
| `arrivals_without_memory` | 512 KiB of spare address space instead of 4 MiB | The limit is the injected fault, and the excess envelopes now stay at the sender. The assertions are unchanged |
| Two `OverdraftPolicy` tests, `RevokedOverdraftHoldsNoLaterEnvelope` | Deleted | The overdraft is gone. Tests of pulls, cancellation and matching without credit replace them |
| `NoEnvelopeIsHeldAfterTheReleaseOfFinalize`, now `FinalizeReleasesAllEnvelopes` | The send precedes the release instead of following it | The release no longer persists. `test_finalize_reports_deferred_messages` checks the result, with unchanged assertions |
| `CreditRebalancing`, now `ExhaustedBudget` | Requires completed sends and an overtaking probe instead of no held envelope | The same counts; checks P7 instead of the former mechanism |
| `test_a_rerun_with_other_arguments_is_refused`, `test_killed_command_is_a_lost_node_that_can_rejoin` | `--restart-on-survivors no` | Hides no failure: by default the survivors now continue first. `SurvivorsWait10SecondsForTheRerunOfAnAgentThatHasExited` covers the default, in simulation |
| `test_a_host_that_returns_gets_its_ranks_back_at_the_next_restart` | Each round crashes a rank of another host | P11 makes the job leave a host after two crashes. The rounds and the assertions are unchanged |
| `SurvivorsRunALostNodesRanksAndThenTolerateTwoMoreLosses`, `AHostThatReturnsLateGetsItsNodeBackAtTheNextRestart` | A restart within 16 s instead of after 125 s; the host returns after 20 s instead of 140 s | A tighter limit; the host still returns after the restart |
| `TheHostThatAllBlockedLinksShareLeavesTheJob` | Three faults instead of four | The same result, one restart earlier |
| Audit driver | Starts another attempt if a returned host stands by | Adds a crash. Scenarios do not start from that state |
| `test_the_printed_resume_command_works` | Excludes its marker file | P9 would remove it. One file only |
| `test_storage_history.py` | The script comes from the environment, or has a `#!` line | An edited input now refuses `--resume-or-start`, which `test_changed_inputs.py` checks. The assertions are unchanged |
| `test_an_omitted_cpp_buffer_has_its_own_warning`; classic NetCDF in define mode | The save fails instead of omitting data | Stricter, as P9 requires. Such a program now ends under the default error handler; `CHANGELOG.md` says so |
| `test_promoted_reals_compile_with_one_warning` | The warning needs an affected datatype | Checks four cases instead of one |
| Three tests of removed Fortran symbols | Deleted with the feature | The dynamic loader names the symbol instead. With lazy binding that happens at the first call, not at the start |
| `error_test.cpp`, `module_test.f90` | `MPI_File_open` is no longer unsupported | It is implemented and tested |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| Four deleted known issues: two memory bounds, the unused C stream, static HDF5 | Ordinary tests with the same programs | Stricter; `completed_sends` also loses its allowance of 12.8 MB |
| Known issue of `--resume-or-start` | Uses a 2 MiB input | The small input is fixed, and has `test_the_input_of_another_working_directory_is_compared` |
| Nine fault tests | Wait for an event instead of sleeping 0.5 to 2 s | The same faults and assertions. No document promises the former delays |
| `test_killed_agent_takes_the_processes_of_a_wrapper_along_without_a_lease_wait` | Also waits for the forwarded SIGCONT | The wait follows the checks of fencing. The cause of the hang that it avoids was not reproduced |
| The job of 4,096 ranks; all tests | Runs alone; sessions and network namespaces of their own | The same timeouts, with less accidental load |
| Seeded job simulation | Adds a run with images; a crash names the right rank | The former seeds and the reference model are unchanged. Only the new run omits the memory limit |
| Seeded defects `with_counted_first_losses`, `without_resume_evidence` | Follow the moved code | They require the same violations |
| `Matching.AgreesWithTheReferenceMatcher` | Adds a variant without credit | The former 120 seeds draw the same operations. Only the variant may repeat a probe |
| `stalled_send_test.cpp` | 40,000 sends instead of 30,000 | Needed to exhaust the larger window |
| `.ci/run`, `Makefile`, `tools/lint.sh`, `tools/check_races.sh` | Concurrent stages, caches | No check is dropped. The `exclusive` stage runs what `release` omits. The key of the clang-tidy cache covers the tool, its configuration, the commands and the headers. The simulations never ran under ThreadSanitizer |

## What was done about it

| Finding | Outcome |
|---|---|
| Stale Fortran variables | The re-exported module is fixed and tested. An external procedure that leaves a receive pending, and registration through C functions, are a known issue |
| No warning for an unknown buffer | Kept. The warning had the same text for every open descriptor, whether or not data was lost, and the design asks for none without a known buffer. It is a known issue that images cure |
| The audit excludes all files; `exhaust_restarts`; the two `fill_disk` scenarios; `CommandJob` | **Open.** P9 is tested by `test_output_survival.py` and `test_file_rollback.py`, and not by the audit |
| Known issues that are not strict | Kept: each has a race, and a pass must not fail CI |

One test changed after this check, and has had none: `GivesEachRegionAFileOfItsOwn` expects no file for the region with the empty name. No release lets a program register that name, and format 4 uses it for output.
