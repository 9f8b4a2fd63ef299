# Moving nodes while the job runs

## Problem

A slow or departing host cost a restart: the steps since the last checkpoint, and 15 s of lease if it was silent. The replays say that the pause decides
what a move gains. Eight ranks of 105 MB take about 6 s over one machine's network, and a confirmed checkpoint of the whole job 12 to 40 s.

## Design

A move is a new attempt whose ranks come from memory instead of the checkpoint.

1. Node 0 probes the standbys, and membership chooses the hosts. It refuses unless the hosts that have just answered are a quorum.
2. While the ranks run, each old host sends its new one its files of the last checkpoint, and the pages that seem stable.
3. All nodes freeze and copy themselves, sync their output, and vote. The old hosts vote once the new ones hold the rest.
4. Node 0 reports the move as the attempt's cause. Every node kills its frozen ranks, and its result says that it holds the images of this move.
5. The usual round of Paxos chooses the plan. Storage recovers without reading its files, nothing is rolled back, and round 0 of the freeze releases the restored ranks.

| Concern | Answer |
|---|---|
| Fencing (P8) | A new copy runs only in the next epoch, whose plan needs every node's result. No lease has to expire. An objection before step 4 thaws the old copy, and then no such plan can exist |
| A failure before step 4 | A failure cause, as ever. A node that sees it first thaws its ranks, so its result lacks the move, and the plan is an ordinary restart |
| A new host that is gone at step 5, or whose restorer refuses | The move carries its own reversal, which is one more plan. Every host keeps its images until the release |
| Links | As in any image, a reset. The new epoch has new channels, so no address changes within one |
| Votes | A drained host is no member of the new view. As a spare that then vanishes, it would raise the quorum for good |
| Redundancy | The checkpoint files travel first, so the new host is as good as the old one's disk. Rebuilding them afterwards fails if more hosts leave than the code tolerates |
| File journal | The ranks continue in a new generation. The next commit record names all of the old one as an ancestor, or a rollback would undo the steps before the move |
| Host-local files | The output sections travel as in an image. Their undo records stay behind, so the new host lists what it wrote, and renames that at a rollback to an earlier checkpoint |
| stdout, stdin | Incomplete lines are held from the freeze on, and continue in the new process. Stdin continues at the image's position |
| `MPIX_Checkpoint_*` | A counter in the segment postpones the move while a call or a save is open. The staging file is left out of the image |

## Options

| Option | Result |
|---|---|
| A planned restart from a fresh checkpoint | Not built. Its pause is a whole save, it cannot take a program that saves by itself, and it still loses the checkpoint if many hosts leave |
| A change of address within the epoch | Not built. Storage, leases, the overlay, the deadlock tree and the votes all count the attempt's hosts, and each would need a second way to change |
| A new epoch in which the other nodes keep their processes | Not built yet. Their copy overlaps the transfer and their restore overlaps the new host's, so it would not shorten the pause. It would spare their memory and their process ids |
| A new epoch in which every node restores from memory (chosen) | No code for the attempt's start, the restore or the fallback is new |

## Wrong guesses

- Pages were first compared by their offset in the image. In the test none matched: one early page that becomes nonzero shifts all later ones. They are now found by checksum, and the
  receiver verifies each run with a second checksum.
- Sending every page ahead doubles the traffic of a model that updates its whole state in each step. Two copies, a second apart, now show which pages are worth it.
- The simulation found that a move admitted the hosts which the previous move had drained: they had asked to join before they exited. With two of them as spares, a reversal lacked its quorum (seed 123).
  The history now lists drained agents, and a move admits no requester that it does not need.
- That exclusion then lost the only copy of a one-node job's checkpoint when the new host's disk failed (seed 169). A drained host now stays until ranks run again, and is recalled if files are missing.
- A drained host asked node 0 for the result of its move, and waited 120 s when node 0 was lost just then. Other nodes now pass the request on.
- The balancing service asked for the process of a rank that had been killed before it was first observed, which ended the agent.

## Measurements

Two nodes of eight ranks and their spares in network namespaces, each limited to 150 MB/s, all on four cores of a machine with a load average of 200. There was no checkpoint to copy.

| Program | Sent ahead | Sent in the pause | Its time on the wire | Pause, two moves |
|---|---|---|---|---|
| `forecast_probe`, which changes all of its 105 MB per rank in each step | 5 MB | 861 MB | 5.7 s | 7.06, 7.08 s |
| `unported_model large`, with 42 MB per rank that hardly change | 341 MB | 33 MB | 0.2 s | 1.03, 1.12 s |

The probe's checksum equals an undisturbed run's. While test suites shared those four cores, its pauses were 15 and 19 s. Separate machines have not been measured.

Of 3,000 seeds of each simulated test, one failed: both drained hosts of three had chosen the plan, and the third was cut off before it learned that (seed 2174). A drained host now
answers a poll with that view. Repeating the real tests found a restorer whose exit ended the ranks before the attempt was stopped, so that the node's result lacked the move.

## Next

`move-pause.md` has the later work on this list. The simulation still runs membership and storage, but not `MoveRounds` and `MoveLeader`, which need an event loop. Real processes test those.
