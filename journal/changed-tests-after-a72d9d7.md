# Check of the tests that changed after a72d9d7

**Rule.** A fault test's limits, timing, workload and seed must not change to make it pass. A wrong test may be replaced only by one as strict.

**Method.** A model that wrote none of these changes read the modified and deleted lines under `tests/`, `.ci/` and `tools/` from a72d9d7 to ed8d245, and the three changes that
`changed-tests-after-bcbfa53.md` left unchecked. It ran none of the old tests, so the verdicts are model-labelled and rest on reading. Pure additions are omitted. Its own change is listed apart.

## The three unchecked changes

| Test | Change | Verdict |
|---|---|---|
| The audit's `fill_disk*` without a spare | The other disks have 8 node states free | As strict. The checks and limits are the same, the old scenario contradicted the manual, and `survive_full_disk` requires the other outcome at 40 states. No scenario is near the threshold of 18 |
| The audit's check of P4 | A rank needs no error if a planned restart ends it first | **A new exemption, but narrow.** It needs the announcement, a next attempt on more hosts, and a last sign of life before the error was due. The manual says that such ranks get no error, so the old check was wrong. It does not require that the job names the failed rank |
| The rehearsal's drain | An agent may still run when its 30 s of notice end | **It was weaker than the manual allows,** since it accepted that in every drain. Since ba62bef it does so only after `until the next image`, which is the manual's rule. The ranks must have left in any case |

## Weakened

| Test | Change | Verdict |
|---|---|---|
| The fault `corruption` of `direct_links.cpp`, only over libfabric's `tcp` | It changes Libra's packet instead of the provider's header | **Another fault.** The old one crashes libfabric 1.17, so P3 does not hold for it. It remains as an expected failure with a known issue. The new one does test Libra's checksum, which the old one never reached |
| `test_a_flush_in_another_thread_is_not_saved_twice` | It is skipped if the kernel has blocked the writer | **A new exemption.** That is the condition of a known issue with its own test. Otherwise the timing and the assertion are the same |

## Restored

| Test | Change | Verdict |
|---|---|---|
| `ReferenceModel` | The exemption `no node of the accepted move` is deleted | Stricter. The case is a known issue with a test. By its author's count about 3 seeds in 10,000 now fail for it, none of them among the default ones |
| `MoveDriver` | Half of the drained hosts whose disks are needed lose power and disk when the ranks start | Restored, and the event is required. One more random number changes what each seed does |
| `test_host_file_beyond_the_memory_limit_is_carried_and_stored_once` | The file also grows by 4 KiB per step | Restored. The bounds are the same, and the appended pages and the size are checked |

## Other changes

| Test | Change | Verdict |
|---|---|---|
| `test_drain_abandons_an_image_in_progress` | Now `test_save_that_a_drain_abandons_is_repeated_after_the_move`: the save must succeed | Stricter: the same delay, three drained nodes, no commit in the first attempt and one in the second |
| `test_ranks_move_first_if_the_checkpoint_files_would_take_too_long` | Another pattern for the held write | Stricter: the old one matched no file, and the test now waits for the injection |
| `test_fault_during_a_move`, `SeededMoves.KeepEveryPromiseUnderFaults` | A restart must name the lost node | Stricter |
| `test_a_node_leaves_its_slow_host`, two `SlowHosts` simulations, `test_move_goes_to_another_spare_...` | Further assertions and cases | Stricter |
| `test_link_count_is_bounded` and other users of `socket_count` | The provider's sockets are counted and bounded apart | The same without a fabric |
| `test_short_messages_stay_with_the_agents_on_a_slow_network` | Both cases pass `--fabric none`; a third expects links over `tcp` | The same on a machine without a fabric |
| `block_opening`; the helpers of `test_move_faults.py`; the tests of a descriptor limit and of the provider's resets | Another signal; moved to `support/`; one more case each | No assertion changed |
| `tools/demo.sh` | More steps, and a longer run if the job ended before a node could be killed | As strict: a run with the kill is never repeated |
| `test_10_minutes_without_an_mpi_call_are_no_failure` | Stderr is exactly the note of P11, instead of empty | As strict; the old test contradicted P11 |
| `test_faults_during_saves_and_restores_cost_only_time` | It waits for a resume after the second restart of a pair, instead of counting resumes | As strict: the same faults, and two further images |
| `test_fault_during_a_move[kill_rank-*]` | The new assertion names the rank instead of its node | Stricter than at a72d9d7. This verdict rests on its author's description |
| `ImageSchedule`, `StatusText` | New parameters; "1 rank on 1 node" | The same values |

## The audit's history, not checked independently

Its move to tmpfs took the journal's syncs out of the recovery limits of 5 s and 30 s. `make audit` and `test_fault_matrix.py` keep it on a disk again.

| Option for the short audits of `make test` | Result |
|---|---|
| On a disk, beside all other tests | A recovery took 6.8 s in one run of CI, because of the others' writes (`ci-time.md`) |
| All of them exclusive | Six jobs in turn would add minutes to CI |
| **Chosen:** in memory, with one new exclusive test on a disk | `test_recoveries_meet_their_limits_with_the_history_on_a_disk` covers both limits, with the same seed and workload |
