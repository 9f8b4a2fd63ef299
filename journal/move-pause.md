# The pause of a move, and drains with a notice

## Problem

On machines with eight cores a move paused the job for 7 to 13 s, and a drain of eight hosts took all of its 30 s. `--report` counted only the time between two attempts, 3.6 s of 38.
It now times the pause from the freeze, by phase, and a new host backdates its clock to the old one's freeze, so that the policy gets the true pause from any node 0.

## Limit

Eight ranks of 105 MB are 861 MB. At the 500 MB/s that 15 connections bring into one such machine, that is 1.72 s, or 1.43 s compressed.

## Changes

`forecast_probe` on two nodes of eight ranks, on four cores of a machine with a load of up to 430, over a loopback interface limited to 500 MB/s. Seconds per move, as means of one run with two moves.
Loopback has no limit per connection, so this understates what the connections gain.

| Build | Copy and transfer | Decision, storage | Restore, release | Pause |
|---|---|---|---|---|
| before | 1.85 | 0.22 | 0.42 | 2.48 |
| 16 connections on all cores, compression, memory allocated ahead | 1.57 | 0.26 | 0.52 | 2.35 |
| the hosts that stay keep their processes | 1.51 | 0.19 | 0.21 | 1.91 |

Two later single moves took 2.10 and 2.24 s. On real machines:

| Machines | Build | Result |
|---|---|---|
| 496 of one core, off a host at 3 to 15% | second row | copy 4.9, transfer 14.6, decision 2.3, storage 0.7, restore 3.3 s |
| 32 and 4 spares of eight cores, three hosts at once | third row | a node that stays freezes in 0.005 s, and all after the transfer takes 0.36 s. The transfers took 2.4 and 4.2 s from hosts at 62%, and 27.2 s from one at 17% |

**The goal of 3 s was reached by one transfer of those three, and not by the move.** The lanes use 0.54 s of processor time per GB, socket writes included, so eight cores at 17% could send 2.5 GB/s, and that host sent 26 MB/s.
The cause is outside the agent, presumably the thread of the hypervisor that runs the network. Whether fewer connections would help such a host is not measured. The event `transfer_cost` has the time of each transfer.

- **Memory.** The first write to a page of those machines costs 4 s per GB, which one receiving thread paid in the pause. The preparation now writes zeros to the files and holds a `MemoryReserve`. Not measured by itself.
- **Compression** is that of the saves, and leaves 83% of the probe.
- **A delta against a copy sent ahead** was computed on the probe's arithmetic, and not built. XOR with suppressed zero bytes leaves 72, 76 and 78% after one, two and three steps, and a difference with the spatial predictor 69%, against 81%
  without any. That is 0.2 s, for a slow host that sends everything twice.
- **Pipelining** the copy (0.06 s) or the restore (0.2 s) with the transfer was not built. A restorer needs the next attempt's segment and lease.

## Keeping processes

| Option | Verdict |
|---|---|
| Keep each logical node that stays | Needs a selective kill at a reversal, and new local indices. Not built |
| Keep the ranks of a host if it has the same ones afterwards (chosen) | A host holds all or none. Only the hosts that take a node without spares are restored needlessly |

A held process stands for an image, so membership did not change. It answers `kHold` without an inspection, runs again only at the release of restored ranks, and kills its tree if its socket closes first.
The data thread ends inside its pause: had it read on, it would have acknowledged packets that the moved node's image still holds. The journal's shared state is cleared in place, which is why a child process still postpones a move.

## Sending ahead

Wrong guess: that one second between two copies shows which pages change. A slow host needs several seconds for a step, so all pages looked stable, and real hosts sent 700 MB ahead for up to 20 s, and then again.
The agent now keeps the checksums of about 256 pages of its running ranks from 10 to 20 s ago. If over 70% have changed, nothing is hashed or sent ahead. Otherwise the second copy waits until the sample has changed about as much since the first.

## Drains

On one-core machines with 640 MB per node, eight hosts left 52 s after SIGTERM: 38 s for a repair, the checkpoint files and the useless pages, and 14 s of pause. Now a drain waits for neither an image nor a repair, and gives up the files if they
would take over 13 s. This was not measured again on real machines.

Before that last change, on 27 machines of eight cores and 9 spares whose network then carried 130 MB/s into a machine:

| Drain | Returned after | Pause |
|---|---|---|
| one host | 14.2 s | 4.1 s |
| eight hosts, during a save | 31.0 s | 9.0 s |
| four hosts, without spares | 64 s | A survivor's disk of 8 GiB filled up, and the job restarted. A move checks no disk space; that is open |

Giving up the files of more hosts than the code tolerates leaves an image that the nodes cannot decode. Refusing that attempt would lose the ranks too, so it continues, takes an image at once, and keeps the drained hosts until then, as long as they live.
Always moving the ranks first would put every drain through that state, so it is only the fallback.

Without spares, three of eight hosts with 210 MB each paused the job for 12.1 s: 1.1 s of transfer, 2.3 s to redistribute the shards, and 6.3 s of repair, which delays the start when no redundancy is left. The ranks could run during that repair, but the drain
would then return later. Not changed.

## Faults

The simulation accepted a failed job whose files were only on the new host of a failed move. Without that exemption, and with the resume command of every failed job, 4 of 10,000 seeds failed.

- Twice the only node was lost after its files had been copied, and membership did not know that the spare had them. The destinations of a move now spread with the stop state.
- Twice the move's only node died within milliseconds of the vote. That is the loss of all nodes, which the model now names. Both resume.

Of the next 10,000 one failed (`interrupted-moves.md` has the fix): with `--checkpoint-redundancy 0`, a node's host lost its disk while the former host with the only other copy was paused for 23 s, and the job ended with a resume command instead of waiting.

On real processes, `test_move_phase_faults.py` kills or cuts off node 0, the old host, the new host and a bystander, or kills a held rank, in each of seven phases.
