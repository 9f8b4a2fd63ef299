# The audit

## Problem

Tests written with the implementation share its assumptions. The audit was written from the promises, `docs/` and the
built commands, without reading `src/` or other tests. `docs/audit.md` describes it.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Where to compare | Ranks only log; a checker compares afterwards | A program that checks itself cannot see across attempts, and cannot be shown to reject a tampered record |
| Fault-free result | A second run on one node, up to the same step | A fixed step count either ends before the faults or wastes minutes. Another placement also tests P2 |
| Identity of state | The rank in the reordered grid | With world ranks the two runs would differ whenever `reorder` does |
| Disks | One tmpfs per host | It fills without privilege. The cost: power loss keeps unsynced writes |
| Corrupted frames | Not injected | The kernel refuses nftables payload edits in a user namespace, and has no netem |

## Results

All on real processes in network namespaces, on 12 cores of one machine whose load average was 50 to 170. No real machines.

| Commit | Jobs | Faults | Selection | Violations by Libra |
|---|---|---|---|---|
| first version | 36 | 130 | random | none; one gap in the manual |
| 9b0ae65 | 41 | 236 | random | 1 (seed 65), 2 (seed 72) |
| 7db2c1a | 14 | 204 | borderline durations, faults during recovery | 1 (seed 108) |
| 3eabdd9 | 56 | 276 | random; 12 jobs have 14 nodes | none |
| 0f410b9 | 12 | 126 | resumes and full disks | 1 (seed 212) |
| 7b285fe | 16 | 184 | corrupted disks and rank crashes, with the four seeds above | none |
| 7b285fe | 40 | 253 | the default of `make audit`, which covers all 49 scenarios | none |

That is 1,409 faults and 14.6 million checked messages, with no wrong value, lost checkpoint, false or late report, or
leftover process. The times in the last campaign:

| From the fault to | Median | Maximum | Limit |
|---|---|---|---|
| the report of a crash | 0.01 s | 0.07 s | 1 s |
| the report of a pause, a power loss or a cut | 10.4 to 10.6 s | 11.0 s | 15 s |
| the report of a two-node cut | 12.3 s | 12.6 s | 15 s |
| the report of a deadlock | 3.0 s | 3.0 s | 10 s |
| the first step after a rank crash, at up to 4 MB per rank | 0.15 s | 0.27 s | 5 s |
| the first step after a lost node, with a spare | 10.7 s | 10.9 s | 30 s |

## Violations

Commit 249e149 fixes both. Each depended on timing or on the damaged byte, so the reruns are evidence, not a replay.

1. One flipped bit in the peer addresses on a host's disk ended its agent with `cannot resolve host '192.168.77,1'`. The
   host could neither rejoin nor resume, although P6 covers the loss of that whole disk.
2. After a rank crash, `MPI_Test` on an `isave` request gave `the save of step 60 failed: rank 11 failed: ...`. The text
   must start with the failed ranks. It occurred once.

## Mistakes in the audit

- It counted a replaced host that had returned as a spare towards the majority, as the manual then said. Libra counts it
  from the next attempt on, and the manual now says so. The check is unchanged: the driver starts a new attempt before a
  cut whose verdict depends on the spare.
- It blamed a pause of about 10 s that nobody had reported for the errors of a later fault, and called them late (13 jobs
  at 7db2c1a). Such a pause now counts only if an error follows within 15 s; a later error without another cause is a
  false report. Those 13 records pass the corrected check.
- The five reset scenarios at 9b0ae65 closed no socket, since the hosts' subnet had changed. The scenario now fails in
  that case.

## Review of those corrections

Someone who wrote neither Libra nor the audit compared each correction with the promises.

- The reset scenario became stricter. The spare correction keeps the check, but no scenario now cuts a job in half while a
  returned spare has no vote.
- Commit 7db2c1a dropped the demand for `cut off from the majority` after every cut shorter than 15 s. It is now dropped only
  for an error that comes after the cut has healed.
- An unreported pause passed up to 15 s, while P4 says 10 s. The limit is now 11 s, and the summary counts the unreported
  pauses above 10 s. **Libra misses the exact 10 s**, since it samples heartbeats every 0.4 s (ranks) and 0.5 s (nodes). With two
  runs per duration, pauses of up to 10.2 s (a rank) and 10.4 s (a node) went unreported and the job finished; from 10.4 s
  and 10.6 s all were reported. Closing that gap needs verdicts before the timeout, or failing a rank that has already resumed.

## After the last fixes

One run of `make audit` at 5fa1f30, with the stricter checks and 16 jobs at once, found no violation. It had 40 jobs, 253
faults from all 49 scenarios, 4,346,150 messages, 207,187 collectives, 2,298 confirmed saves, 140 restores and 1,082 errors.
35 jobs ended with the fault-free checksum, and 5 refused after both copies of a shard were destroyed. One pause between 10
and 11 s went unreported. The slowest report took 0.07 s for a crash, 11.2 s for a pause, power loss or cut, 12.3 s for a
two-node cut and 1.9 s for a deadlock.

## On the tuned code

The unchanged audit ran twice at 3c9001d, once with the default network, which on this machine means direct links, and once with
`LIBRA_NETWORK=agent`. Neither found a violation. Each had 40 jobs, 253 faults and about 4,060,000 messages; 35 jobs ended with the
fault-free checksum and 5 refused after both copies of a shard were destroyed. In each, two pauses between 10 and 11 s went unreported.
The slowest report took 0.08 s for a crash, 11.3 s for a pause, power loss or cut, 12.7 s for a two-node cut and 1.8 s for a deadlock.

## With compressed replicas

The workload saved only random bytes, which are not compressed, and had no communicator within a node. Three additions, with no
limit changed:

| Addition | Decision | Evidence that it works |
|---|---|---|
| A region of model data | It is a function of the state, so a restore compares every byte without the log of the save | 123 MB of shards took 55 MB on the loopback interface at ec0fae7 and 59 MB at cb7d77c. The checker rejects an edited record |
| Long collectives within a node | Their members depend on the placement, so they cannot enter the state. Each rank logs the hashes of its result and of the expected one | The checker rejects an edited record. The fault-free run adds up to 14 ranks on one node |
| `--resume-or-start` | 20 of the 40 seeds use it. The choice is drawn last, so layouts and faults are unchanged | Those include two jobs that must refuse after losing both copies of a shard |

Each run had 40 jobs and 253 faults from all 49 scenarios, on 14 cores at a load average of 25 to 80. In each, 35 jobs ended with the
fault-free checksum, 5 refused as required, and one pause between 10 and 11 s went unreported.

| Commit | Network | Messages | Results within a node | Restores | Slowest report: crash; pause or cut; deadlock | Verdict |
|---|---|---|---|---|---|---|
| ec0fae7 | direct | 2,278,498 | 991,513 | 139 | 0.09; 12.5; 1.6 s | passed |
| ec0fae7 | agent | 2,269,007 | 981,947 | 139 | 0.11; 12.5; 1.8 s | passed |
| cb7d77c | direct | 3,464,857 | 1,522,001 | 140 | 0.07; 38.3; 2.0 s | **failed**: late reports in seeds 17, 20 and 23 |
| cb7d77c | agent | 3,180,106 | 1,397,930 | 140 | 0.06; 34.4; 1.9 s | **failed**: late reports in seeds 1, 5, 9 and 11 |

The cause of all 48 late reports is that the whole virtual machine stood still, for 17.3 s in the third run and for 3.7 and 23.5 s
in the fourth, while the audit measures Unix time.

- The audit's own sleeps overran. A seed fixes each fault's duration, so the seven seeds ran once more to read it. Three independent
  driver processes had overslept by 17.26, 17.26 and 17.29 s at the same moment. The other two figures come from one driver each.
- The kept logs have no record in the two long intervals, and Libra's monotonic clock did not count them: the report that came
  29.2 s after a cut says `unreachable for 11.8 s`.
- With those intervals subtracted from the timestamps, the seven original records pass the unchanged checker, with reports within 12.0 s.

The repeats of the seven seeds passed. The full runs were not repeated, and the checker was not taught to excuse a suspended machine.
`real-machine-faults.md` has the runs of the same commit on real machines.

Two more full runs of that source, beside the whole test suite, had no suspension. The one with direct links passed. The one with agents gave a **real false
report** in seed 28, after two short cuts in a row; `link-protocol.md` has the cause and the fix. At 56272a3, under the same load, both passed with 253 faults each:
crashes were reported within 0.4 s, and pauses and cuts within 12.6 s.

One run of `test_audit_passes` also failed, with a report after 34 s. The kernel's log shows that the virtual machine was snapshotted then, no file on it changed
for 21 s, and the test's own sleep overran by 23 s.

## Review of the tests without free descriptors

Commit 3c9001d skips four cases of `test_direct_links.py` in sanitized builds. That is justified. A six-line program without Libra gets a
false `invalid vptr` from UBSan once it has no free descriptor, and none with `-fno-sanitize=vptr`. The commit names only one of two
obstacles: without that check, LeakSanitizer still fails two cases because it cannot open `/proc/PID/task`. With ASan, UBSan's main other
checks and `detect_leaks=0`, all four pass, so the skip hides no report from those. The plain build runs all four with unchanged assertions.

## Checks repeated at 75f8efa

All of these passed at that commit:

| Check | Extent |
|---|---|
| the four simulations | 100,000 seeds each, and the seeded defects were caught; link and membership again at 24bda0a |
| no false report | a rank that computed for 604 s; the job suspended for 60 s; stdout blocked for 45 s; clock steps from -400 to +30 days (libfaketime); a disk limited to 20 operations a second, with a restart |
| deadlock reports | the ring of 4,096 ranks, and 7 other shapes on 16 ranks, each within 2.7 s |
| restart | with 4,500 idle connections held open |
| `tests/fault/test_random_deadlocks.py` | 300 seeds |
| `tests/fault/test_fault_matrix.py` | 57 cases |
