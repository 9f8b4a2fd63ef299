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

## After the changes to restart memory, shard reads and stalled connections

Commit 4900160. The checker is unchanged and passes all three records, but the run on real machines found **one violation** that it does not test for.

### Violation: an empty host ends the job before its partner returns

Nodes 0 and 1 lost power together, and node 0's disk was emptied. The empty host reran the join command 15.6 s after the fault, and the intact one 2.6 s
after that. The job did not wait for the second: it restarted at once with the empty host and a spare, and all 71 `mpiexec` exited with status 1 within 0.4 s.
Only one disk was lost, and `docs/failures.md` says that the restart waits for one of two consecutive nodes until `--restart-timeout` (120 s).
No data was lost: a resume on all hosts continued from the last confirmed save.

It reproduces on one machine with 4 nodes and a spare in join mode: kill nodes 1 and 2, restart node 1 with an empty directory, and node 2 three seconds later.
The job prints `cannot resume: the checkpoint of step 220 is missing rank 1, of which no node has an intact copy`, although node 2 has one. Without the
spare, the same job waits and finishes.

The audit's scenarios miss it, since `lose_several_hosts` keeps every disk and restarts the hosts together. `audit check` misses it too: without a
`recovery_limit_s` it accepts a job that ends and is resumed.

### One machine

Each run had 40 jobs and 253 faults, at a load average of up to 73. In each, 35 jobs ended with the fault-free checksum and 5 refused as required.

| Network | Messages | Restores | Slowest report: crash; pause, power loss or cut; deadlock | Slowest first step: crash; lost node | Unreported pauses of 10 to 11 s |
|---|---|---|---|---|---|
| direct | 3,164,135 | 138 | 0.08; 12.6; 1.8 s | 0.36; 10.9 s | 2 |
| agent | 3,228,845 | 139 | 0.08; 12.4; 1.6 s | 0.28; 11.0 s | 1 |

### Real machines

66 one-core machines of 4 ranks and 6 spares ran `audit_workload --sleep-ms 0 --save-interval 4 --field-bytes 3600000` in join mode with default timeouts,
so every shard had 2.4 to 11.5 MB. Traffic passed through tunnels that use the node's core. The 19 minutes had 560 steps, 39 attempts, 1,640,954 messages,
132 confirmed saves, 38 restores and 7,042 errors. The logs are complete, and the clock tolerance was 0.1 s. The job ended with the fault-free checksum and
left no process and no file in `/dev/shm`.

| Fault | Count |
|---|---|
| Cuts of 4 to 7 s: five pairs, 1 to 3 s apart; one of nodes 0 and 1; one under 5% packet loss | 12 |
| Cuts of 17 s: node 0 with a spare, nodes 0 and 1, half, one-way, two-node, full | 6 |
| Crashes of a rank; of an agent or `mpiexec` | 5; 3 |
| Pauses: a host for 7.5 s; a rank, an agent, nodes 0 and 1, and two spares for 12 to 16 s | 1; 4 |
| Power loss of one machine, in five phases of a save. One was a spare, and one held node 0 and was replaced by an empty machine | 8 |
| Power loss of nodes 0 and 1; of six nodes, which used every spare | 2; 1 |
| Power loss of all machines: in four phases of a save; right after a repair; after the violation had ended the job | 4; 6; 1 |
| 5% packet loss for 39 s, connection resets, a slow disk, a full disk, 20 s without an MPI call, a suspended job, a deadlock | 7 |
| Total | 60 |

Three of those six repairs replaced lost disks and three rebuilt damaged shards. Each time a host was frozen once its ranks had restored, so that no save was
confirmed. All machines then lost power, and the disk with the other copy was emptied, so the resumed job depended on the repaired shards.

| Fault | Slowest report to a survivor | Slowest first step |
|---|---|---|
| crash | 0.14 s | 2.1 s |
| pause | 11.0 s | 12.7 s |
| power loss of one node | 11.0 s | 12.8 s |
| power loss of nodes 0 and 1, which stayed away for 17 s | 11.2 s | 19.3 s |
| cut | 12.2 s | 19.6 s, about 2 s after it healed |
| two-node cut | 12.6 s | 14.2 s |
| deadlock | 1.7 s | |

These times count from the start of the injection, which took up to 1.2 s for a cut. The first step after the 16 s pause of nodes 0 and 1 came at 17.4 s,
since the restart waits for one of them. Recoveries that a further fault interrupted are left out. Two figures in the checker's summary come from faults that hit only
spares: its one unreported pause, and a recovery of 22.5 s, which is the time to the restart after the next fault.

## After the fix for the empty host

Commit a890c22, which also changes the exit status when replaced nodes resume at the job's end, and how a save reads a rank's own files. The checker is
unchanged and passes all three records on the first run. There was **no violation**. No fault was timed to the job's end, so the first of those two changes was not tested.

### One machine

Each run had 40 jobs and 253 faults; the load average was 317 between the two. In each, 35 jobs ended with the fault-free checksum and 5 refused as required.

| Network | Messages | Restores | Slowest report: crash; pause, power loss or cut; deadlock | Slowest first step: crash; lost node | Unreported pauses of 10 to 11 s |
|---|---|---|---|---|---|
| direct | 2,401,289 | 140 | 0.13; 12.6; 1.9 s | 0.43; 11.2 s | 1 |
| agent | 2,209,336 | 140 | 0.13; 12.6; 1.9 s | 0.54; 11.2 s | 1 |

### Real machines

32 one-core machines of 4 ranks and 2 spares ran the workload of the previous section. The 6 minutes had 15 faults, 15 attempts, 412,166 messages,
68 confirmed saves, 14 restores and 1,609 errors. The logs are complete, and the clock tolerance was 0.1 s. The job ended with the fault-free checksum
and status 0 on all 34 hosts, and left no process and no file in `/dev/shm`.

Five faults repeated the violation: two consecutive nodes lost power during a save while both spares stood by, and the host with the emptied disk
rejoined first. Each time the job waited for the intact host and continued by itself, within 1.8 s of its return. The checker would also accept a job
that ends and is resumed, so this was read from the attempt numbers and from `mpiexec`'s exits. Times count from the fault.

| Emptied node | Intact node | Empty host rejoins | Intact host rejoins | First step |
|---|---|---|---|---|
| 0 | 1 | 14.5 s | 20.7 s | 22.5 s |
| 11 | 10 | 1.3 s | 17.7 s | 19.4 s |
| 20 | 21 | 14.6 s | 26.9 s | 28.5 s |
| 31 | 0 | 13.5 s | 21.0 s | 22.6 s |
| 16 | 17, on a former spare | 13.3 s | 20.6 s | 22.3 s |

The slowest report of these faults and of the single power loss took 11.2 s. The other ten faults:

| Fault | Slowest report to a survivor | Slowest first step |
|---|---|---|
| crash of a rank, of a rank on a damaged disk, of an agent, of node 0's `mpiexec` | 0.20 s | 1.8 s |
| pause of a rank for 13 s, of a host for 14 s | 10.7 s | 12.1 s |
| power loss of one node, which returned empty | at most 11.2 s | 12.0 s |
| power loss of all machines, one of which returned empty | | 3.6 s, with the resume |
| cut of one node for 18 s | 11.0 s | 13.0 s |
| cut of node 0 for 5 s | no error | no restart |

## Erasure codes, fencing, failing disks and the archive

The audit grew from 49 scenarios to 85, again from the promises and documents alone.

### Three failing tests were the audit's fault

| Expectation | Why it was wrong | Replacement |
|---|---|---|
| A refusal after two neighbouring disks are lost | P6 now covers any two | All disks but one are empty or old, and that one has no fragments. Old disks still offer a decodable earlier checkpoint |
| `--resume-or-start` resumes with another `--run-index` | It must refuse other arguments | The index is in the environment, and a new scenario demands the refusal |

`lose_disks_in_turn` still passed, but two disks in turn no longer need a repair. It now loses two and then a third.

### Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| How to see an old rank run | A thread with all signals blocked appends to a file that all attempts share | The main thread exits at its first error, and a timestamp misses a rank that was paused between the clock and the write |
| Scenarios that need 30 nodes, three spares or none | A layout per job, chosen by its first scenario | One large layout for all would slow every job and lose the small ones |
| Timeouts of 120 and 60 s | 30 and 10 s in the layouts that wait for them | The limits are counted from the configured value, so no check is weaker; the defaults themselves are not audited |

### Violations

1. **A job gave up with only two disks lost and every host back** (4cc5ba5, seed 102). Four of seven nodes died within 0.6 s, three spares took over, and
   the four hosts returned after 18 s. Five restarts each lacked other ranks, until `--restart-timeout`. After 17e7c7a and 03805f1 that seed passed with the
   other network; the fault depends on timing, so that is evidence, not a replay.
2. **A rank never returned from `MPI_Init`**, with no fault and no report, in about one attempt in fifteen under load (first seen at 3c8b9c2, fixed by ef5a24e).
   It waited for its agent's answer about the last checkpoint.

One job ended with SIGHUP because the shell that had started the audit exited during `suspend_job`, which orphans a stopped process group. Start a background audit with `setsid`.

### Results

In all, 88 jobs had 269 faults, three jobs at a time at a load average of 50 to 360. At c6e2d21, after both fixes, 30 jobs with direct links (58 faults) and 8 with
agents (36 faults) found no violation. They covered the new scenarios; the whole default campaign was not run.

### The whole campaign after the last fixes

The product is that of aca2bc6 in every run. A campaign has 84 jobs and 612 faults; load averages were 190 to 410.

| Network | Audit | Result |
|---|---|---|
| both | aca2bc6 | seed 8 failed with both, seed 19 with direct links |
| agent | be47358 | no violation in 5,018,079 messages |
| direct | be47358 | seed 16 failed |
| direct | 9b087d9 | no violation in 5,618,543 messages |

All three were faults of the audit. A model that had not written the corrections checked each against the records.

| Seed | Report | Cause | Correction |
|---|---|---|---|
| 8 | a false deadlock | The pause of a rank counted as active in the next attempt, so its injected deadlock was not expected | A rank's fault ends with its attempt |
| 19 | a call after an error never returned | The failure preceded the workload's first `MPI_Irecv`, so the workload made no later calls | It makes them, with `MPI_Irecv` for `MPI_Test` |
| 16 | a crashed host's error named one of its two ranks | The agent outlived a killed rank during an injection of 17 ms. Wrapped pids are the inferred reason | Ranks are signalled last |

Open: the workload does not check the result of its first `MPI_Irecv`, and `check_deadlock` ignores other errors of ranks outside the cycle.

The exhaustive lost-disk tests (79 cases) passed on the same product, with no hang.

## With images and moves

The audit has 106 scenarios; `forecast-rehearsal.md` has the design of the new ones. At 6b94951 the seeds 1 to 94 ran with `--scenario-count 1`, seven at once on four CPUs at a load average of 230 to 440.
Seed 90 was cut short, and 91 of the other 93 passed. The summary was lost to the first failure below, so the verdicts were read from the directories that remained. The default of five scenarios per job was not run.

| Seed | Report | Cause |
|---|---|---|
| 15, `lose_both_disks` | an exception in the audit | Its copy of a disk followed a dangling link. It passes with the fix |
| 41, `fill_disk` | errors 15.5 s after the disk was filled, against a limit of 15 s | The next save began after 14.6 s, and the errors came 0.9 s later. The audit counts from the fault, not from the first write that meets it. Not changed, and not repeated |

## Seeds 87 to 106 at 7ce2722c

19 of 20 passed. In seed 89 the slow host was not named; on the overloaded machine the steps already took 5 s without the fault. That is not examined further.
