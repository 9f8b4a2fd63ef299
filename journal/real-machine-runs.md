# Runs on real machines after b15c303

Each run answers a question that one machine cannot. The machines are virtual, share no file system, and run their network on their own cores.

## 1. Sixteen machines of eight cores

**Questions.** Does an image restore on another machine, with its host-local files, with a spare and without? Why does a round of small messages take over 20 ms
over direct links? The second needs eight cores and enough nodes for a tree of two levels.

**Images** (f3c85a4). `forecast_probe 150 30 0` on 14 machines and one spare, 8 ranks of 105 MB each, with an image every 10 s. Each rank appended a line per step to a file on its machine's own disk.
Two machines were destroyed in turn. The job ended with the checksum of a run without checkpoints, and all 112 files had steps 1 to 150 once each, those of the lost machines included.

| Seconds after the last step | With the spare | Without one |
|---|---|---|
| The loss is reported | 11.0 | 10.3 |
| The image is loaded | 15.2 | 20.4 |
| The next step has ended | 17.4 | 22.0 |

The run also showed negative times in `--report` after a restore.

**Rounds.** Ranks that poll made a round take 31 to 72 ms, and ranks that sleep 16 to 37 ms, against 9 to 15 ms for one process per machine over plain TCP.

## 2. Sixteen machines of eight cores

**Question.** Which variant of `--balance-cores` shortens the step on cores that are really uneven? Interfering processes on one machine only imitate a hypervisor.

A host's slowest rank took 1.19 times its harmonic mean without balancing, 1.16 with pulls, and 1.03 to 1.05 with rotation.

## 3. Sixteen machines of eight cores

**Questions.** Do joined messages beat direct links there, now that ranks poll less? Does the random offset of the stack make one rank in a hundred slower on these processors?

Polling less halved a round, to 4.4 to 7.3 ms beside a floor of 4.1 to 7.3. Two of 256 offsets of the stack cost the model's kernel 25%.

## 4. Sixty-five machines of one core

**Questions.** Does pacing hide a save where the network takes the ranks' own core, and how soon does the job step again after a loss? The delay comes from the slowest
machine of each step, so it needs dozens of machines, but not the full size.

At e4ecac8, with a mean step of 2.4 s, a save at full speed delayed the steps by 18 s. A paced one delayed nothing for 70 s, and then 16 s at its deadline: it had made almost no progress.
The script missed the moment for the loss.

## 5. Thirty-three machines of one core

**Questions.** Which machines hold a paced save back, and how soon does the job step again after a loss?

At e4ecac8 a paced save delayed the steps by about 7 s, 5 of them at its deadline, and an unpaced one by 15 s. Without a spare the job resumed 33.4 s after its last step, and then stepped at its former speed.
The spare had started 200 s before the nodes and had timed out, so the time with a spare is not measured.

## 6. Thirty-six machines of eight cores

**Questions.** With default settings, how near is the forecast to its limit and to MPICH, on 32 machines and 4 spares? How long does a move pause the job on a real network?
Slow hosts are rare among fewer machines, and only real ones stay slow in the way that the policy assumes.

**The forecast** (bf00864). `forecast_probe 300 60 0`, in this order; all three gave one checksum. Libra had `--checkpoint-dir` and default settings, and MPICH 5.0.2 was throttled, over UCX.
The limit is each run's own harmonic mean of the computation times plus 0.02 s. The phases are from `--report`, as means of a sample of about 37 steps.

| | Libra | MPICH | Libra |
|---|---|---|---|
| **Mean step**, with moves and one save | **1.500 s** | **1.179 s** | **1.201 s** |
| Limit | 0.657 s | 0.544 s | 0.652 s |
| Step / limit | 2.28 | 2.17 | 1.84 |
| Median processor time of a rank's computation | 0.594 s | 0.530 s | 0.586 s |
| Exchange finished on half; 90%; all machines | 0.02; 0.06; 0.09 s | | 0.02; 0.04; 0.06 s |
| Computation finished | 0.67; 0.91; 1.33 s | | 0.64; 0.80; 1.13 s |
| Reduction finished | 1.35; 1.36; 1.37 s | | 1.15; 1.15; 1.16 s |
| Long tail of the computation | 0.43 s | | 0.33 s |
| Ranks computing; exchanging; in the reduction | 47; 2; 50% | | 54; 1; 44% |
| Moves; the steps that held them | 4; 12.8, 8.2, 13.1, 9.2 s | | 2; 11.0, 14.6 s |

**Libra was not faster than MPICH,** against a target of 1.5 times. At b15c303 the step was 2.7 times its limit. The machines drifted between the runs, and three of each were not made.
Three alternations of 15 steps, too short for a move, gave 1.81, 1.26 and 1.22 s under MPICH, 1.67, 1.32 and 1.46 s with `--balance-cores off`, and 1.41, 1.20 and 1.37 s by default.

What stands in the way:

- **The last machines are slow hosts, and there are more of them than spares.** 16 hosts were named in the first run. The first move of each run paid: steps fell from about 2.4 to 1.1 s, and from 1.6 to 0.9 s.
  Of the four later ones, two were followed by shorter steps and two were not. Two spares were named as slow within 25 s of taking a node.
- **A move pauses the job for 7 to 13 s,** where the policy's replay assumed 6.
- **The same source needs 5 to 12% more time per rank under Libra,** also without balancing and without `--checkpoint-dir`. The cause is not known. The two executables differ, since only one includes `mpix.h`; run one standard-ABI executable under both next.
- **`--report` understates moves:** "4 moves took 3.644 s" stood for about 38 s of pauses.

**A drain.** On 28 machines with an image every 20 s, `libra drain` of eight hosts returned after 30 s, and the ranks stood still for 10.4 s of it. The job finished with status 0; its checksum had no reference run.
That leaves no margin in a notice of 30 s.

## 7. Five hundred machines of one core

**Questions.** The main job has not run at full size with images. What do a step, a save and a loss cost there, with a spare and without, beside b15c303 on the same machines?
Do the incast, the collectives and the crash of all ranks meet their targets on 256 machines and more, and does a job of 131,072 ranks survive a lost node? Each of these is a property of the size.

**The forecast** (1fd83ebc), `forecast_probe 200 16 0` on 496 machines and one spare, is in [the table](where-the-time-goes-with-images.md). Before it, 12 steps without checkpoints took a mean of
4.2 s under b15c303, 3.5 s under the new code and 6.2 s under b15c303 again, with one checksum. The median rank computed for 1.24 to 1.26 s in all three, so the differences are the slowest machine's.

**Messages** (a4666d26), in seconds, as the range of four calls. Plain TCP ran on the same machines just before.

| | 8 ranks per machine | 128 | Plain TCP |
|---|---|---|---|
| sum of 8 B | 0.035, later 0.047 | 0.112 | 0.025 |
| incast of 64 KiB from each rank | 5.0 to 6.7 | | 1.9 to 2.0 |
| gatherv of 256 MiB | 4.0 to 4.7 | 9.2 to 12.1 | 1.9 to 2.0 |
| scatterv of 256 MiB | 2.6 to 3.7 | 8.6 to 12.5 | 1.4 to 1.9 |
| alltoall of 4 B | 0.13 to 0.72 | 6.5 to 9.0 | |
| all ranks crash, until they run again | | 10.8, and no host named | |

**130,944 ranks** started in 25 s and stepped in 0.35 s, but no run finished: [a deadlock survey exhausted the agents' memory](bug-survey-of-reordered-communicator.md).

## 8. Three groups at once: 44 and 64 machines of one core, and 36 of eight

**Questions.** Does a Fortran model with 128 ranks per host keep its files through losses, drains, a slow host and a resume, on hosts that share no file system?
Do the choice of holders and their separate cursors hide a save, on as many machines as run 4 had? How long is a move's pause now, and what do the slow-host policy's inputs look like on real hosts?

**The Fortran model** (720382df) had 4,096 ranks of 4 MB on 32 machines, 12 spares, history files on each machine's own disk, and default settings. It ended with the checksum of an undisturbed run, and all 192 files were equal.
It took 792 s instead of 291 s, for 180 steps.

| Event | Until the next step, s |
|---|---|
| the policy moved five nodes, and later four | 14 and 13 |
| a machine is destroyed while it writes a history file | 31; 140 steps were repeated, since the second image was not yet due |
| two machines are destroyed 15 s apart | 48 |
| eight agents get SIGTERM | 14; **they exited after 52 s**, of which 38 went to their checkpoint files. The machines were destroyed only afterwards |
| `libra stop`, and a resume on the remaining 33 machines | 23 to stop |

A busy loop on one machine did not slow its steps, so the slow host was not shown.

**Saves** (720382df). On 64 machines a program's own save delayed the steps by about 5.5 s, against 16 s in run 4, and was confirmed after 68 s. An attempt's first image cost about 12 s on 60 machines, half of it around the freeze.
With a spare they stepped again 18.8 s after a loss.

**Eight cores** (720382df). One executable now ran under both libraries, and its median rank computed equally fast: 0.57 to 0.59 s under MPICH, and 0.56 to 0.60 s under Libra.
Two alternations of 15 steps gave 1.45 and 1.18 s under MPICH, 1.40 and 1.60 s with `--balance-cores off`, and 1.30 and 1.47 s by default.

With 4 spares the policy moved three nodes once, which cut the step from 1.9 to 0.95 s. **That move paused the job for 27.8 s:** the host at 17% speed sent its 708 MB at 26 MB/s, while two at 62% needed 2.4 and 4.2 s.
Everything but the transfer took 0.6 s. At 7d4d8fef a drain of one host returned after 14 s with a pause of 4.1 s, and one of eight during a save after 31 s with 9.0 s.
Four more without a spare filled a survivor's disk of 8 GiB, which cost a restart.

`solver` on 16 of them took 1.5 to 2.0 times the floor that was measured after each run. With 128 ranks per machine, the incast took 2.1 times and the gatherv 1.4 times what plain TCP needs from two hosts at a time.

## 9. Thirty-six machines of eight cores

**Question.** With the shorter pause and the new policy, how does the forecast compare with its limit and with MPICH over three alternating runs each, and without spares?

`forecast_probe 300 60 0` (6b949517) on 32 machines, in this order, with one checksum. Libra had `--checkpoint-dir`, default settings and, except in the last run, 4 spares. Both ran the same machine code.
The limit is each run's own, as in run 6. The phases leave out the steps above 2.5 s, which hold the moves. Seconds:

| | MPICH | Libra | MPICH | Libra | MPICH | Libra | Libra, no spare |
|---|---|---|---|---|---|---|---|
| **Mean step**, with moves and one image | 1.126 | **0.902** | 1.061 | **1.076** | 1.193 | **0.862** | 0.894 |
| Limit | 0.539 | 0.571 | 0.554 | 0.593 | 0.536 | 0.577 | 0.601 |
| Step / limit | 2.09 | 1.58 | 1.92 | 1.81 | 2.23 | 1.49 | 1.49 |
| Computation finished on half of the machines | 0.67 | 0.59 | 0.69 | 0.61 | 0.68 | 0.59 | 0.61 |
| on 90% | 0.98 | 0.74 | 0.95 | 0.80 | 0.95 | 0.73 | 0.78 |
| on all | 1.12 | 0.88 | 1.06 | 0.98 | 1.19 | 0.84 | 0.89 |
| A host's slowest rank / its harmonic mean | 1.27 | 1.04 | 1.26 | 1.04 | 1.31 | 1.04 | 1.04 |
| Median processor time of a rank's computation | 0.522 | 0.543 | 0.552 | 0.558 | 0.529 | 0.545 | 0.567 |
| Pauses for moves | | 2.9 | | 14.5, 5.9 | | 3.6 | |
| The image, until confirmed | | 12 | | 12 | | 17 | 10 |

The exchange ended within 0.05 s on all machines, and the reduction 0.01 to 0.03 s after the last computation.

**Libra is within twice its limit in every run, and 1.19 times as fast as MPICH (1.25, 0.99 and 1.38), against a target of 1.5.**

- **Core balancing is the gain that is shown.** It takes a host's slowest rank from 1.28 to 1.04 times its mean, and the run without spares is 1.26 times as fast as MPICH's mean.
- **Moves show no gain over these runs.** The first one cut the step from 1.1 to 0.85 s, but the run without spares was as fast as the best with them, and the second run lost 20 s in pauses. One run without spares cannot separate that from the machines' drift.
- **What stands in the way.** 1.5 times MPICH is 0.75 s, and the 90% mark alone is at 0.73 to 0.80 s. Four spares can at best remove the tail behind it. These machines were more even than those of runs 6 and 8, and were not slowed by the recorded trace.
  More would need work to move between hosts in units smaller than a node.

Before these runs, threads that kept the virtual cores from halting gained nothing: 0.941 and 0.971 s against 0.948 s, alternating within one run.

## 10. Five hundred machines of one core

**Questions.** Do the changes that run 7 caused hold at full size: the first image, the save's delay, the two recoveries, the gathers, and 131,072 ranks through a lost node? Run 7 showed that none of these can be inferred from 64 machines.

**The forecast** (9ae02603) is in [the table](where-the-time-goes-with-images.md). It had four spares, which were killed before the second loss.

- The first machine was destroyed just as a move began. The ranks ran again after 21 s. The log says "the move has failed" and "restarting the job", **but does not name the lost host**; that is open.
- **The second loss ended the job,** with a resume command: "the remaining nodes lack the memory". A rank's peak size included the image that it had mapped, so 16 ranks of 105 MB seemed to need 3.4 GB.
  Run 7 had continued in the same situation. The size now leaves the image out, and `test_the_image_of_a_rank_does_not_count_towards_its_size` fails without that.

**Messages**, as in run 7. Plain TCP was faster on these machines.

| | 8 ranks per machine | 128 | Plain TCP |
|---|---|---|---|
| sum of 8 B | 0.041, later 0.031 | | 0.022 |
| incast of 64 KiB from each rank | 2.2 to 3.1, and once 7.6 | | 1.0 to 1.9 |
| gatherv of 256 MiB | 1.6 to 1.9 | 1.7 to 2.2, the first call 4.3 | 1.0 to 1.9 |
| scatterv of 256 MiB | 0.9 to 1.8 | | 0.9 to 1.4 |
| alltoall of 4 B | | 2.6 to 5.1 | |

By the medians, the incast takes 2.2 times plain TCP's 1.2 s, the gatherv 1.5 times, and 1.8 times with 128 ranks per machine. The sum takes 1.4 to 1.8 times its floor, whose best schedule was a tree of two levels.

**130,944 ranks** of `coastal_model`, with its own saves, ended with the checksum of a run on 4 ranks. A machine was destroyed after the first save; the ranks had restored it 35 s later. A step took 0.27 s, and node 0's agent had 180 MB at that save.

## 11. Forty machines of one core

**Questions.** With 4 GiB per machine, does the job continue without a spare again after the fix of run 10? Do eight drained hosts now lose their ranks within 30 s? Both depend on real memory and links, but not on the size.

`forecast_probe 300 16 0` (f3a5c5ca) on 32 machines and 8 spares; one run. The first image delayed the steps by about 14 s, 6 of them in the step with the freeze and 6 at the deadline, and was confirmed after 80 s.
In a drain of eight hosts the ranks ran again after about 21 s, with a pause of about 16 s. **The checkpoint needed the drained disks until 45 s,** when the next image was confirmed.
After a loss without a spare the ranks ran again in 17.3 s.

## 12. 270 machines of one core, and 12 of eight

**Questions.** Images, moves and the file journal have never run on 32,768 ranks. Does the Fortran model keep its checksum and files there through the target's events, and what does each cost?
And what do a save, a move and a recovery take with 128 ranks and gigabytes per node? One machine has neither the memory for the first nor separate links and disks for the second.

**The Fortran model** (9ae7140b) had 32,768 ranks of 6.5 MB on 256 machines, and 14 spares. After 200 steps its checksum and all 1,792 files equalled an undisturbed run's. It took 1,176 s instead of 442 s.

| Event | Until the next step, s |
|---|---|
| the policy moved 13 nodes before the first image, which was therefore confirmed only after 215 s | 31, with that image's freeze |
| a machine stops while it writes a history file, and is destroyed | 31; 77 steps were repeated |
| two machines are destroyed, the second during the restore | 60; 36 steps were repeated |
| eight agents get SIGTERM, and their machines are cut off after 39 s | **the drain had not ended.** The job survived the loss of all eight in 45 s, and repeated 64 steps |
| `libra stop`; a resume on the remaining 259 machines | 30 to stop, 14 to resume |

- **The drain failed because of a leak.** A host that a node had left kept its images, 1.55 GB of 4. As a spare it then refused a node, and each refusal repeated the transfers of all eight hosts, at 11 s per round.
- An attempt's first image stalled its step by 9 s, and a later one by 4.5 s. The steps during a save were not visibly slower. It was confirmed after 65 to 107 s, and after 25 s without pacing.
- One machine got 128 busy loops, which left its ranks 55% of the core. It did not move: it was a fast machine, and the job waited for others, of which 16 were named at 40 to 58%. A machine has to be slowed relative to the others, not to itself.

**128 ranks of 26 MB on each of ten machines,** with 221 MB of collective output per node and record, also ended with the checksum and the files of an undisturbed run. An image stalled a step by 2.4 s and was confirmed after 57 s.
A drain paused the job for 39.6 s, of which the transfer of 3.6 GB took 31 s; plain TCP between those two machines gave 119 MB/s, so that is the link. A loss 20 s later cost 59 s, since the drain's repair had not ended and took 36 s of them.

## 13. Thirty-six machines of eight cores, slowed by the trace

**Question.** The machines of run 9 were fairly even, and moves gained nothing there. What do Libra and MPICH take when the recorded trace slows them, and what do the spares add? It needs 288 cores on separate hosts.

`forecast_probe 148 60 0` (acf581a3), in this order, with one checksum. On every core a real-time thread took the share by which that rank of the trace had been slower than the trace's median, in periods of 8 ms, with 1.79 s per line.
The spares replayed four of the machines from the middle of the trace. The phases leave out the steps with a pause. Seconds:

| | MPICH | Libra | MPICH | Libra | MPICH | Libra | Libra, no spare |
|---|---|---|---|---|---|---|---|
| **Mean step**, with moves and one image | 1.778 | **1.582** | 1.655 | **1.248** | 1.608 | **1.402** | 1.757 |
| Without the steps that hold a pause | | 1.396 | | 1.204 | | 1.305 | |
| Limit | 0.676 | 0.711 | 0.660 | 0.712 | 0.653 | 0.718 | 0.745 |
| Step / limit | 2.63 | 2.23 | 2.51 | 1.75 | 2.46 | 1.95 | 2.36 |
| Computation finished on half of the machines | 0.83 | 0.73 | 0.81 | 0.73 | 0.80 | 0.74 | 0.76 |
| on 90% | 1.24 | 0.94 | 1.16 | 0.90 | 1.11 | 0.91 | 1.02 |
| on all | 1.77 | 1.38 | 1.65 | 1.19 | 1.60 | 1.29 | 1.74 |
| A host's slowest rank / its harmonic mean | 1.29 | 1.07 | 1.28 | 1.05 | 1.28 | 1.06 | 1.06 |
| Moves; their pauses in all | | 4; 24.7 | | 2; 6.7 | | 4; 13.8 | |

**Libra is 1.19 times as fast as MPICH (1.12, 1.33 and 1.15), against a target of 1.5, and one run of three exceeds twice its limit.**

- **Here the moves are the gain,** unlike in run 9: 1.25 times over the one run without spares. Balancing moves the 90% mark from 1.17 to 1.02 s, but the last machine is slow on all of its cores.
- **What stands in the way.** 1.5 times MPICH is 1.12 s. The pauses cost 0.04 to 0.19 s per step, and even without them the step is 1.2 to 1.4 s: the tail behind the 90% mark stays at 0.3 to 0.4 s, since the policy needs several seconds to see a slow host
  and the replay had assumed that it knows the spares' speeds. Libra's ranks also needed 4% more processor time than MPICH's, probably for the caches that an exchange of cores loses.

## 14. 487 machines of one core, and 13 of eight

**Questions.** On the final code, do the three runs of the proof end with an undisturbed run's results: 32,768 ranks through the target's events, with a drain that ends in time; Juno's size through a loss with and without a spare,
beside MPICH; and 128 large ranks per node? Run 12 found a failure that 32 machines had not shown, and the restart without a spare has never succeeded at Juno's size.

**32,768 ranks** (81f6f98f) ended with the checksum and all 2,304 files of a run without faults on 215 other machines, after 260 steps. Three losses went as in run 12. Three things failed:

| Failure | Cause |
|---|---|
| A move of 13 nodes prepared for over 220 s, with images paused and steps twice as slow | On the slowest host all 128 ranks were always runnable. Its sender got 5.5 s of processor time in 205 s, and had 1.5 GB of checkpoint files to send |
| The drain missed its 30 s again, and the job restarted without all eight hosts | The same starvation: the preparation took 21 s. 8b3c3a8 bounds both preparations |
| An image was stored for 155 s and then discarded | One host had thawed before the decision reached it. Its failure is reported only with the save's result |

256 busy loops slowed a host no more than 128 had: the kernel shares the core by session. That host was again not the one that the job waited for.

**128 ranks of 33 MB on ten machines** (81f6f98f) ended with the checksum and the 30 files of an undisturbed run, in 594 s instead of 327 s. The disks had 24 GB free, and a checkpoint took about 1.6 times the state, so 4.2 GB per node was the most for three.
The figures are in the manual. The drain sent 4.8 GB, with the history files, and then waited 9 s for the rebuild of the checkpoint files that it had left out. No image was confirmed during the two repairs of 134 and 76 s.

**Juno's size** (530c949d) is in [the table](where-the-time-goes-with-images.md). It ended with the checksum that b15c303 computed on the same machines without faults.
MPICH did not start: after two minutes our key-value server, on one core, had delivered a ninth of the addresses. So the comparison with a peer stays at 32 machines.

## 15. 272 machines of one core

**Question.** The drain of run 14 missed its notice, and its cause was fixed afterwards. Does the run of 32,768 ranks pass on the final code, with the drain in time and a slowed host that the job waits for?
The cause was the starvation of a thread among 128 ranks on the slowest of 256 machines, which the test on one machine only imitates.

**The run ended with the checksum and all 2,304 files of run 14's reference** (e6c82c7f), in 1,640 s for 260 steps; run 12's undisturbed pace would give 575 s. The figures are in the manual. Every failure that was reported had been injected.
One spare was destroyed too, since the policy had just moved the node off a planned victim. The faults were started by hand at the planned moments, and nothing else was done to the job.

- **The drain met its notice by 2 s:** 8 s until the freeze, 19 s of transfer, and 1 s for the vote. The ranks ran 26 s later, and the hosts had been stopped meanwhile. No step was repeated.
- **The slowed host was named after 58 s, but not left in 200 s.** Three busy sessions left it a quarter of its core. Four other hosts were about as slow, four spares remained, and the last pause had been 45 s, so the policy probably saw too little gain.
- **The policy's moves cost 148 s, and one of them did harm.** Its spares were the hosts that the first move had left. They measured fast enough while idle, but the step rose from 2.5 to 3.7 s, and the job's notes then named three of them.
  A later move off these brought it back to 2.3 s. A spare's speed under the load of 128 ranks is not what a kernel of 3 s measures; that is a guess from the notes, and was not measured.
- **An image failed as in run 14,** after about a minute of storing. With the move that followed, the job had no newer image than its first for ten minutes, and repeated the same 60 steps twice.
- **`libra stop` took 166 s,** 135 of them behind an image in progress, while the steps went on. A stop should abandon that image as a drain does.
- The restart after the move printed one line for each of 28 copies of moved files, which is a known issue.
