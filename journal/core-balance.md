# Balancing the cores of a host

**Problem.** On real eight-core virtual machines the slowest rank of a host takes 1.19 times the harmonic mean of its ranks, and up to 1.6 times on a bad host.
Which rank it is changes with every step, so only something faster than a step helps.

## Pull or rotation

`forecast_probe 20 60 0` on 16 real machines of 8 cores, two or three passes. The machines drifted by more than the variants differ, so the measure is a host's slowest rank over its
harmonic mean, averaged over hosts and steps. The emulation has 4 cores, one of which a real-time process takes for 1 ms of every 2; its limit is 0.69 s.

| `--balance-cores` | Real: slowest over mean | Real: mean step, s | Emulated step, s |
|---|---|---|---|
| `off` | 1.174, 1.216, 1.178 | 1.04, 0.89, 1.03 | 0.97 |
| `pull` | 1.162, 1.162 | 0.96, 1.02 | 0.93 |
| `rotate:50` | 1.065, 1.062 | 0.78, 0.80 | |
| `rotate` (20 ms) | 1.046, 1.050, 1.063 | 0.91, 0.93, 0.93 | 0.75 |
| `rotate:10` | 1.027, 1.055 | 0.80, 0.98 | |
| `both` | 1.049, 1.048 | 0.96, 0.78 | 0.74 |
| `auto` | 1.085, 1.088, 1.042 | 1.21, 0.97, 1.01 | 0.76 |

The mean steps follow the slowest host, whose harmonic mean was 0.69 to 1.08 s, and say little about the variants. `auto` spends the first 3 of its 20 steps measuring.

I expected pull to come close, since it moves a rank only once. But it acts only when the first rank has finished, so it can recover half of the delay at best, and with differences
of 20% the core of an early rank is hardly faster for the rest. Adding it to rotation changes nothing. **Rotation is the default**; the others stay behind the switch.

## How two ranks change places

An earlier experiment, which called `sched_setaffinity` for one rank after the other, lost 10% on a throttled machine. That call waits until the rank's virtual core runs, and meanwhile one core has two ranks and another none.
It also leaves the rank running with a mask of one core, which its new threads and children would inherit.

So the agent has one thread per core. Two of them meet, each having preempted its core's rank, and one moves both ranks, which are not running. If the second core does not arrive within 150 µs, nothing happens.
On even cores that costs 0.3% with a working set in the first-level cache (0.603 s against 0.601).
Linux 6.6 to 6.11 rarely lets a waking thread preempt, so there I expect most meetings to time out; that was not tried.

A swap also exchanges the ranks' home cores, takes a lock per rank against `HomeCore`, and excludes a freeze, so no image holds a narrowed mask.

## Measuring the gain

The time of a step varies by 18% by itself, as much as the gain, so comparing step times would need dozens of steps without swaps. The mean computing time of the ranks over the time in which any computes
does not depend on the host's speed, and one window of 2 s decides. Step times only veto, after three trials.

- The first version missed most phase boundaries, because a rank that had waited starts no operation when it continues. Its windows lasted 20 s, and `auto` took 0.90 s in the emulation.
- With trials at intervals that only grew, swaps went on for 97% of a run whose cores had become even. A trial that wins is now repeated at once.

Short steps get no swap and one sample every 97 ms. The small halo on 4 cores: 7.2, 7.2, 6.3, 7.4 µs with `off` and 6.8, 6.7, 6.8, 6.8 with `auto`.

**The step.** On 32 real machines, two alternations of 15 steps gave 1.39 and 1.60 s with `off`, and 1.29 and 1.45 s with `auto`. `benchmarks/slow_hosts/measure_overhead.sh` ran 12 pairs of 8 s with 8 ranks
on an otherwise idle virtual machine, whose cores were not even either. Mean step in ms:

| Workload | `off` | `auto` | Worst pair |
|---|---|---|---|
| first-level cache | 2,027 | 1,889 | +7% |
| second-level cache, 768 KiB | 1,939 | 1,697 | -2% |
| memory | 1,196 | 1,117 | +12% |
| half of the ranks have twice the work | 1,704 | 1,558 | -1% |
| steps of 3 ms | 3.41 | 3.38 | +3% |

**A narrowed mask can still be inherited.** I had assumed that nothing preempts the meeting threads. On four loaded cores under `rotate:2`, about 1% of new threads and children got a mask of one core.
`MaskRepair` now notes each move that took over 30 µs, and at the next check widens the threads and children that are new and have exactly that core. Before, 23 of 23 such threads were still bound after 1.8 s, and now 0 of 15.

**Not covered.** Models with a message every millisecond, such as NEMO: each exchange waits for the slowest core, and no rotation is faster than that.

## Does it cost 2% where cores are even?

On 32 ranks 65 pairs had standard errors of 6 to 16%, because the hypervisor withheld time from some runs. Three concurrent jobs of 8 ranks on 8 cores each lost none, and gave 299 pairs with loops of 0.1 s.
`docs/performance.md` has the intervals: their upper ends are below 2%, except +2.7% for Juno's halo, whose estimate is +0.2%. `forecast_probe 10 40 0` gained 4.6%, so these cores were not quite even.
All jobs had one node, where no hosts are compared. Beside a small halo the agent takes 1.4 ms per second instead of 1.1 (32 ranks), and two agents 3.7 instead of 2.8 (4 ranks).
