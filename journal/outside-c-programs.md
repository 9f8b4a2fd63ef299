# Outside C and Python programs

The project's own tests share the project's reading of the standard. Outside programs show where users read it
differently. All were built outside the tree, and ran on one node and on up to three virtual nodes of one machine.
The peer is MPICH 5.0.2, which ran the same binaries through the standard ABI wherever Libra's result needed a
comparison.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| mpi4py `testIDup`, in some runs only | `MPI_Comm_set_errhandler` rejected the result of an incomplete `MPI_Comm_idup` | every call that uses no context accepts it (`local` in the API table) |
| mpi4py `testDistgraphcommAdjacent` | a graph with an edge listed at one end was refused, although the program only queries it | the error moved to the neighbourhood collectives, the only calls that it can harm |
| mpi4py `testGetName` | `MPI_Type_get_name` rejected `MPI_DATATYPE_NULL` | it has a name |
| mpi4py `testSetFortranInfo` | setting the Fortran types to their present values succeeded | always `MPI_ERR_ABI` |
| MPICH `bsend_iflush` | a buffered send to self left the attached buffer at once | it stays until its receive or a flush, which also saves a copy |
| MPI Bugs Initiative, 24 programs | `MPI_Bcast` matched `MPI_Ibcast`, and likewise for the other collectives | the blocking form is part of the call's signature |
| our test of open-mpi/ompi 4553 | a file size limit below the node's shared memory killed the agent with SIGXFSZ | a message that names the limit |

## Two decisions

**Unnamed value-index pairs were built and removed.** Commit 67ec982 pairs any integer or real type with any integer
index, with tests. It made three mpi4py tests fail that had passed: `testValueIndex` twice, and `testPair`. The faults
are in mpi4py, in code that MPICH never reaches: unpickling calls a method that does not exist, and the NumPy
conversion raises `AttributeError`. The standard lets a library return `MPI_DATATYPE_NULL`, as MPICH does.
To restore the feature once mpi4py handles it, revert 81e6598.

**MPICH's `indexed_misc` stays a failure.** It frees a datatype, creates another and then passes the freed handle.
MPICH passes because the new type gets the old handle. Reusing handles would pass it, but any such program would then
silently transfer with an unrelated type, and a user operation that outlives its freed type would be handed a live
handle of another one.

## MPICH `test/mpi` (5.1.0b1)

A case is a distinct program, rank count and argument list of the test lists, with the generated datatype-pool cases.
MPICH's tuning variables are dropped. A case passes if it does so on one node and, with two ranks or more, across nodes.

| Directory | Programs | Cases | Pass | Exclusions |
|---|---|---|---|---|
| pt2pt | 64 | 143 | 139 | `scancel`, `pscancel`, `cancelrecv` and `scancel_unmatch` cancel completed sends, and fail with MPICH too |
| coll | 131 | 234 | 230 | the 4 cases of `coll_large` need 80 to 100 GB on 4 ranks; on 2 ranks each passes, two of them on one node and two across nodes |
| comm | 35 | 46 | 46 | |
| datatype | 75 | 80 | 73 | `indexed_misc` (above). Removed from MPI and absent from the ABI: `lbub_oldapi`, `transpose_pack_oldapi`, `typename_oldapi`, `indexed_misc_oldapi`, `simple_size_extent_oldapi`, `struct_no_real_types` |
| topo | 18 | 18 | 18 | |
| group | 5 | 5 | 5 | |
| attr | 22 | 25 | 24 | `keyval_double_free_win` needs windows |
| info | 12 | 12 | 12 | |
| errhan | 8 | 9 | 7 | `sessioncall` needs sessions, and `commcall_oldapi` removed functions |
| init | 8 | 8 | 8 | |
| total | 378 | 580 | 562 | |

The directories `part` and `threads/{pt2pt,comm,coll,init,part}` pass too, except `mult_session` (sessions). In `errors`,
which tests MPICH's own diagnostics, these differ: the `coll/*length` programs, `reduceop` and `keyvalmis` (windows); four
`comm_*_nullarg` programs, which expect the handler of another communicator; `unmatched`; and `truncmsg2`, which expects
a comparison of datatypes. The `*length` programs get their error, and then a second, fatal one in `MPI_Finalize`.

## mpi4py (4.2.0.dev0, commit 0cab1e7d)

On 3 ranks of one node, and on 2 and 4 ranks across nodes, 1,755 tests run without a failure; 116 of them skip
themselves. On 1 rank the same holds for 1,695, with 194 skips. There `test_util_pool` is left out: it needs
`MPI_Comm_spawn`, and after that error mpi4py waits forever for its own thread.

Excluded as outside the supported chapters: the modules `test_dynproc`, `test_spawn`, `test_file`, `test_io`,
`test_rma`, `test_rma_nb`, `test_win`, `test_util_sync`, `test_session` and `test_ulfm`, and the classes
`TestErrhandlerFile*`, `TestErrhandlerSession` and `TestMessageRMA`. `test_exceptions` and `test_subclass` probe for
sessions and files at import and catch only `NotImplementedError`; our copy also catches `MPI.Exception` there.

## Programs with expected verdicts

The counts are those across nodes. The programs that use windows are excluded.

| Set | Programs | No report | Deadlock error | Other error | Warning only | Crash, named | Keeps waiting |
|---|---|---|---|---|---|---|---|
| MPI Bugs Initiative, correct | 679 | 679 | | | | | |
| MPI Bugs Initiative, call matching | 648 | 8 | 104 | 524 | 12 | | |
| MPI Bugs Initiative, other errors | 296 | 82 | 59 | 153 | | 2 | |
| CorrBench, correct | 130 | 130 | | | | | |
| CorrBench, errors | 254 | 64 | 17 | 165 | 2 | 6 | |
| CorrBench with OpenMP, correct | 44 | 42 | | 2 | | | |
| CorrBench with OpenMP, errors | 59 | 48 | 1 | 8 | | | 2 |

- The 20 call-matching programs without an error, and CorrBench's 4 unreported `Deadlock` programs without threads, end
  because messages are buffered; none hangs with MPICH either. `--strict-send` reports 12 of the 24 as deadlocks. Of the
  others, 4 use `MPI_Bsend` and get the warning about an unreceived message, and 8 rely on the root of a broadcast or
  scatter leaving early.
- The other unreported errors are leaks, races, wrong buffer sizes and datatype mismatches. All of those programs end.
- `ordering/deadlock.c` and `deadlock_2.c` deadlock under `MPI_THREAD_MULTIPLE` with idle OpenMP threads. No verdict is
  possible, so they get the warning that lists the cycle. So does `deadlock_probe_2.c` when its race occurs, in 1 of 10
  runs with Libra and with MPICH.
- Three OpenMP programs filed as correct are not. `request_reuse` calls `MPI_Comm_rank` after `MPI_Finalize`, and MPICH
  rejects it too. `two_collectives_5` makes four broadcasts on one rank and two on the other. `two_collectives_4` calls
  collectives from two threads at once, and fails in some runs, with MPICH too.

## Benchmarks

- HPCG is valid on 4 and 12 ranks.
- IMB 2021.12 with `-DCHECK`, 5 ranks, up to 1 MiB: IMB-MPI1 has no defect. IMB-NBC has defects only in
  `Ireduce_scatter_pure`, which compares with the wrong offset and fails with MPICH too.
- OSU 7.5 with `-c`, up to 256 KiB: 62 of 66 programs pass. `osu_allreduce_persistent` checks a buffer that it never reduces into, and
  fails with MPICH too. `osu_bw_fan_in` and `osu_bw_fan_out` refuse nodes that share a host name. `osu_latency_mt` never
  calls `MPI_Finalize`, which Libra reports after the last size; with several threads it also calls collectives
  concurrently, which can be a mismatch.

## Repeat at f1c0259

The results above held for MPICH's 556 cases that need under 1 GB, on one node and across nodes; for mpi4py on 3 ranks of one
node and 4 across nodes; and across nodes for both sets with expected verdicts, HPCG, IMB-MPI1 and OSU. The two races named
above, `deadlock_probe_2` and `two_collectives_4`, both occurred.

## Repeat at 3c9001d, after the tuning of transports and collectives

No wrong result was found. Each case with several ranks ran on one node, and on two or three virtual nodes with
`--network direct` and with `--network agent`. The cases are those of the test lists as `configure` wrote them, so some totals
are lower than above.

| Directory | Cases | Pass | The others |
|---|---|---|---|
| pt2pt | 142 | 138 | the four that cancel completed sends |
| coll | 219 | 219 | |
| comm, topo, group, info | 81 | 81 | |
| datatype | 75 | 71 | `indexed_misc` and three `*_oldapi` programs |
| attr, errhan | 34 | 31 | as above |
| part, threads | 143 | 142 | `mult_session` |

IMB-MPI1 with `-DCHECK`, 5 ranks, up to 1 MiB, has no defect in any of the three layouts.

`sendflood` (100,000 round trips between rank 0 and seven others) exceeded a 100 s timeout across nodes while compilers loaded
every core, and passed in 4 to 5 s without them. A yielding rank loses a time slice per round trip, as it did before the tuning.
On idle cores direct links are slower for this pattern, probably because rank 0 makes seven writes where its agent makes two.

| µs per round trip, 8 ranks, 3 virtual nodes, 14 cores | Before the tuning | `direct` | `agent` |
|---|---|---|---|
| idle | 42, 40, 37 | 61, 61, 62 | 34, 44, 37 |
| 14 busy loops on the same cores | 7,297, 4,788, 4,086 | 3,769, 3,788, 3,723 | 4,914, 4,189, 4,671 |

Not repeated: `coll_large`, the directory `errors`, mpi4py, both sets with expected verdicts, HPCG, IMB-NBC and OSU.

## Repeat at 8138309

No wrong result, crash or hang was caused by Libra. Each case with several ranks ran on one node, and on two or three virtual nodes
with `--network direct` and with `--network agent`. Other work kept all 14 cores busy, so no time here is a measurement.

| Programs | Result in all three layouts |
|---|---|
| mpi4py, 3 ranks on one node and 4 across nodes | 1,755 tests without a failure, of which 114 skip themselves; exclusions as above |
| MPI Bugs Initiative | no report for the 679 correct programs; none of the 968 incorrect ones hangs |
| CorrBench without threads | no report for 129 correct programs (`large_type_sendrec` needs over 1 GB); none of the 254 incorrect ones hangs |
| CorrBench with OpenMP | as above, except for the race below |
| OSU 7.5 with `-c`, up to 256 KiB | 64 of 65 validate, all but `osu_allreduce_persistent`. `osu_latency_mt` ran with one thread, and the two `fan` programs were not built |
| IMB-MPI1 and the default set of IMB-NBC with `-DCHECK`, 5 ranks, up to 1 MiB | no defect |
| HPCG | valid on 4 and 12 ranks |
| MPICH `test/mpi`, cases under 1 GB | 726 of 741 pass in the directories of the first table, `part`, `threads` and `errors`; each failure is named above |

- The call-matching set has 24 more programs than above. They are wildcard races that end without a report.
- CorrBench's `dependant/deadlock_probe` deadlocks whenever the thread that probes for tag 2 takes the program's lock first, and so does
  its "correct" version. Each did so in some runs, and got the warning that lists the cycle.
- Left out of `errors`: the five `too_many_*` programs expect a limit on the number of communicators, and the three `*comm_abort*`
  programs need an option of MPICH's launcher. `configure` disables the `coll/*length` programs and `reduceop`.
- `sendflood` and `ctxsplit` across nodes, and `threads/pt2pt/threads` with `agent`, exceeded a 150 s timeout at a load average
  of 60 to 80. All passed at a lower load, in 12 to 112 s. This is the time slice per round trip described above.
- ROMS shows the same cost in a model: on one node its 288 steps took 24 to 123 s depending on the load, and 12 s in the one run
  under MPICH. The runs were not side by side, so the size of the difference is not established.

At 7698cd7 the same binaries gave the same results, apart from programs with a race or a buffer overrun of their own. That run
left out the 26 slowest runs of MPICH's tests.

The same binaries gave the same results at 0dd975b, after the change to large collectives, and at 56272a3: 8,801 runs, without the 186 slowest.

## What users report against other libraries

| Report | Test |
|---|---|
| exit without `MPI_Finalize` | `test_survivors_name_the_failed_rank` |
| waiting on a rank in `MPI_Finalize` | `test_deadlock_is_reported_with_its_cycle` |
| what a stalled job waits for | `test_status_names_the_rank_that_the_job_waits_for` |
| reproducible reductions | `ReproducibilityTest` |
| bridge and duplicate addresses; failed connection | `test_address_selection.py` |
| oversubscription | `OversubscriptionTest`, `test_128_ranks_on_one_core_are_no_failure` |
| shared-memory files; too little shared memory | `test_job_has_no_shared_memory_file_and_ends_its_background_processes`, `test_restricted_hosts.py` |
| `process_vm_readv` denied | `test_large_messages_need_no_cross_memory_attach` |
| messages above 2 GiB | `test_message_above_2_gib_arrives` |
| stdin | `test_binary_input_and_output_are_unchanged` |
| `fork` and `system` | `test_fork_and_system_leave_messages_intact` |
| signals; no rank outlives the launcher | `test_signal_reaches_every_rank_and_ends_the_job`, `test_killed_launcher_leaves_no_process` |
| low descriptor limit | `test_ranks_start_under_a_low_descriptor_limit_and_inherit_it` |
| bound on unexpected messages | `test_incast_memory_is_bounded` |
