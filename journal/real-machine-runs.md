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
