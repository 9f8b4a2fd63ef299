# Erasure coding, repairs and restarts without a layout in membership

**Problem.** Node I + 1 held the only other copy of a node's shards. Two neighbours, which share a chassis, lost the forecast; one TCP stream set the time to confirm;
and the rule was written in both storage and membership, where it was wrong for empty disks, repairs in progress and spares.

## The code

A node keeps its shards whole and cuts them into k + m fragments for other nodes of its group (8 + 1 from ten nodes). Its own copy counts, so one parity fragment
survives two lost disks.

| Question | Options | Choice |
|---|---|---|
| What is cut? | each shard; all shards of a node as one stream | One stream. Per shard, a node of 128 ranks would sync 1,152 fragment files per save instead of 9. A shard is still rebuilt alone, from the stripes that cover its range |
| Compressed blocks differ in length | pad k blocks to the longest; split each block into k pieces; cut the byte stream | Cut the stream. Padding loses the gain where land and sea alternate, and split blocks are messages of 32 KiB. Only the last stripe is padded, so a fragment is verified like a shard |
| Who drives a rebuild? | the holders push; the new node pulls | Pull. The reader's window bounds its memory whatever the number of sources, and whole copies (format version 1, another node count) use the same requests |
| ISA-L | Debian has only the shared library | It is copied into `lib/libra-private`. The MPI library does not link it |

These were decided on paper; only the chosen ones were built.

## Repair

| Option | Why not |
|---|---|
| Recompute each lost fragment | Compression depends on the link's speed, so the owner cannot reproduce its stream. A holder would have to read k fragments per lost one: 8 times the state into the new node |
| Save the state again as a new version | Simple, but it needs hard links or a second copy of the shards, and it touches the void ranges and the kept checkpoints |
| New fragments and a new revision of the same commit record (chosen) | Only the nodes that lack a fragment encode, and the same path converts version 1 and follows a change of the node count or of `--checkpoint-redundancy` |

Ranks start before the repair if the checkpoint would survive one more loss. A save that arrives meanwhile waits for it, and so does the normal end of a job.

## Membership does not know the layout

The recommended design has the restart planner ask the layout whether a set of losses is recoverable. It would also have to know which disks are empty, old or damaged and how far a
repair had come, and each fault of the audit was a wrong guess about one of those. So the planner guesses nothing: it starts an attempt, and storage, which reads the files,
refuses with the nodes that lack some. That refusal is a failure which does not count as a retry. The planner then gives those indices back to former hosts as they return, and
remembers how many files each agent had, so it never swaps for fewer and always ends. A wrong try costs one verification, about a second.

The last confirmed checkpoint is now part of the gossiped stop state and of the roster. Before, a notice told the spares, but a rejoined host was preferred to a spare, so
no node of the next attempt knew it, and two empty hosts started from step 0.

## Without a spare

| Option | Result |
|---|---|
| A second agent on a surviving host | Votes and layouts would have to tell hosts from nodes, and that host runs twice its ranks |
| An even placement on one node fewer | Almost every shard moves |
| Grow the blocks of the nearest nodes (chosen) | A node is always a host. One lost node costs its two neighbours half as many ranks again, and only its shards move |

Internally the node indices close up. Directories and messages keep the first attempt's numbers, since otherwise every later node would copy its shards to another directory.

## Failing disks

A shared file system that stalls looks like a few failed disks, because the other nodes wait in a reduction with no disk operation open. So a stalled node asks a sample
of eight others to sync a small file, on their storage threads. Errors need no probe: each round's result lists the nodes that had one.

One `fsync` of a large shard on a slow disk could exceed the timeout without any fault, so a writer now waits for the bytes that are 128 MiB behind it.

## Tuning a save

`forecast_probe STEPS 60 INTERVAL` on 10 real eight-core machines, 105 MB per rank, steps of about 1 s. Seconds from the save until the step that sees it confirmed, so
half a step too long on average. Plain TCP moved the same 840 MB to nine peers in 3.0 to 4.0 s on the idle machines. The state compresses to 0.81.

| Version | Until confirmed |
|---|---|
| f333647 | 15.1 |
| fragments, written past the page cache | 10.1, 9.7; 9.5, 9.4, 10.0 |
| and the own shards past the page cache | 5.8, 5.9 |
| no file is written at all | 4.9, 5.2 |
| no file, always compressed, window of 8 MiB | 4.5, 4.5 |
| the same, but the fragments are written | 4.6, 4.6 |
| own shards cached only while that is cheap (kept), window of 1 MiB per holder | 5.7, 6.4, 5.4 |
| the same, 2 MiB (kept) | 5.7, 6.4, 4.8 |
| 4 MiB | 6.2, 5.5, 5.5 |
| 8 MiB | 5.6, 6.5, 5.3 |

- In the second row 57% of the agent's samples cleared new pages for the page cache, 5.5% compressed, and 1% computed parity. These machines return free memory to their host.
  Their disks write 1.8 GB/s with `O_DIRECT`.
- Never caching would have been simpler, but a restart after a crash then reads everything from disk, also on hosts where pages are cheap and disks slow. A save now caches its
  shards until they go in at under 500 MB/s.
- Wrong guess: I expected the window to matter, since the slowest of nine holders paces every stripe. It does not, so the smaller memory wins.
- A separate thread for the own shards was not built. It could gain the 0.8 s between the third and fourth rows at most.

A lost machine on the same cluster, one run: 16.2 s from the cut until stepping. The verdict took 10.2 s, the verification about 1.5 s, and the 0.84 GB came from eight nodes in 1.7 s.
The ranks then waited for the old node's lease, which ends after 15 s.

## On 32 machines

The same probe, alternately with f333647 (under `--network agent` on eight cores). The eight-core runs are of ffb8b8d, the one-core runs of 5f73b90.

| Measurement, seconds | Erasure code | f333647 |
|---|---|---|
| 8 cores, until confirmed | 6.0, 6.0; 6.2, 6.0; 5.9, 6.3 | 21.2, 21.3; 21.6, 19.4; 17.1, 30.0 |
| 8 cores, delay of the steps | 0.9, 0.9; 1.1, 1.0; 1.3, 1.3 | 1.9, 2.0; 2.0, 1.7; 1.6, 1.1 |
| 8 cores, one machine cut off | 16.6, 16.6 | 27.8, 25.3, 22.7 |
| 8 cores, nodes 10-12; 29-31; 0-2 cut off | 17.0; 16.5; 16.5 | |
| 1 core, until confirmed | 24.8, 28.6, 29.7 | 50.5, 52.3, 64.4 |
| 1 core, delay of the steps | 15.9, 17.9, 17.6 | 22.5, 24.5, 30.7 |
| 1 core, one machine; three machines | 36.4; 33.6 | 29.6 |
| 1 core, rank crash, from the start of the command that kills it | 6.4, 4.7 | 5.7 |

Plain TCP to nine peers took 6.4, 5.2 and 4.3 s on eight cores and 13.4, 11.7 and 13.0 s on one (the slowest machine of each run).

A third eight-core run with one cut machine has no figure: its first attempt never left the start. ffb8b8d lies between bbee5dc and ef5a24e, where one attempt in about fifteen
hung in `MPI_Init`; I took no backtrace. I repeated it on a second cluster with ef2217d and destroyed the machine with its disk: 16.2 s, and the fault-free checksum.
There the median rank computed for 0.630 s per step through the fault, 0.637 s without it, and 0.638 s under `--network agent`. Saves took 6.3 to 8.1 s on that cluster, where f333647 did not run.

**One core is worse after a loss.** The replacement took 7 s longer than with whole copies, and is over the 30 s that those met. The likely cause, not profiled, is that the nine owners
whose fragments were lost encode and send their state again on the core that their ranks need to start. Delaying the repair would only move that time into the first steps. What would
help is less work: sending only the lost fragment, which needs a reproducible stream (a record of which blocks were compressed), would cut the repair's traffic to a ninth. It was not built.

The job, storage and membership simulations passed seeds 1 to 100,000 each at e0f47ed.
