# Membership and failure detection

**Problem.** Name the right nodes within 15 s for every kind of cut, never report a fault of 8 s, restart without a master,
and idle at well under 1% of a core, on up to 1,000 nodes.

## Who decides

| Option | Cost at 1,000 nodes | Result |
|---|---|---|
| flood every suspicion, and let each agent judge | up to 5,000 suspicions in a half partition, 12,000 messages each | rejected on paper: with 12 neighbors a side can be disconnected in the overlay |
| each observer probes all agents | 500,000 connections in a half partition | rejected on paper |
| a temporary coordinator polls all agents | 2,000 messages per 0.5 s, only while a link is suspected or an attempt ends | built |

The same role collects results and proposes the restart, so there is one election instead of three. Takeover delays have an
exponentially growing density, so few of 500 simultaneous observers start before the first poll suppresses the rest. Polling
starts after 5 s of silence, so the evidence is complete when the 10 s have passed.

At first any agent that had no poll for about 2 s took over. That passed every simulation, which has no CPU cost, but collapsed
on real processes: with 512 virtual nodes on 2 cores the first coordinator's handshakes took longer than that, many agents polled
all others, and after 45 s the overload ended in a false verdict. Now only an agent that hears none of its lower overlay neighbors
takes over, and each side of a partition has one. The same job then succeeds in 10 s. On one core it still ends in a false
verdict: at 0.18% each, 512 idle agents alone nearly saturate the core.

A node that has just resumed answers polls while its neighbors still report it silent, which looks like cut links. A link
verdict therefore needs four ticks in a row, and takes 12 s instead of 10.

## Consensus

Single-decree Paxos per epoch. The value is a delta, since a whole roster to each of 1,000 voters would be 60 MB from one node.
Three rules go beyond a plain majority:

- Half is a quorum if a member outside it has provably exited. Otherwise a job of two nodes could never replace a host whose
  disk is empty. A tie-break by lowest index was the alternative, but it makes node 0 special.
- A new process continues the vote on its disk only once its predecessor has provably exited. On a shared file system both
  could otherwise vote as the same member.
- Spares alone cannot restart an attempt. With two nodes and three spares, the spares are a majority while both nodes run on.

A disk that was rolled back within one epoch cannot be told from a current one.

## Crashed agents

A refused connection is no proof of an exit, since an 8 s cut by a rejecting firewall must not be reported. The first version
trusted it only on the same host, so a crashed agent elsewhere cost the full 10 s. A live agent always resets a connection that
it gives up, and a dying process closes it in order. An orderly close followed by a refusal is now a proof: 0.04 s.

## The end of a job

The first version passed the outcome on for at most 2 s. An 8 s cut in the last millisecond of a job would then have left one
side without it. An exiting agent now waits up to the failure timeout for a silent neighbor; without faults the exit still takes
one round trip.

The coordinator writes the text that every launcher prints, and at first described the cause as its own ranks saw it. After a cut of node 0 had healed, the
majority's hosts printed `cut off from the majority` in 8 of 12 runs. The text now always has the majority's wording. Keeping the suffix while the coordinator
has no quorum would not do: its outcome can cross a one-way cut.

## Measurements

Real processes, 8 nodes and a spare in network namespaces on one loaded machine, default timeouts, three runs each:

| Fault on node 0 | Last survivor's error | All ranks restored |
|---|---|---|
| agent killed | 0.03 to 0.05 s | 0.06 to 0.12 s |
| paused | 10.2 to 10.6 s | 10.3 to 10.7 s |
| cut off | 10.2 to 10.8 s | 10.2 to 10.9 s |
| one-way cut to node 1 | 12.1 to 12.4 s | 12.1 to 12.5 s |

An idle agent uses 0.15% of a core with 8 virtual nodes and 0.18% with 256 (medians; the maximum is 0.38%).

## Simulation

Seeds 1 to 100,000 pass in each of the three seeded tests, with 1 to 24 nodes: short faults, a failed minority, and arbitrary
faults aimed at vote writes. Fixed scenarios cover 1,000 nodes. The seeded defects (any set as a quorum, ignoring an accepted
plan, a verdict at half the timeout) are caught within the quick set.

- Seed 216 showed that an invariant was stated wrongly. A delayed view can start one node's ranks for an attempt that has
  already been replaced. No protocol can exclude that, and epochs fence those ranks. The invariant is now that two attempts
  never both have all their nodes running.
- Wrong guess: I expected that removing the discount of an agent's own pauses would give false reports. It gave none in 4,000
  seeds, since a coordinator polls for 2 s before any verdict and heartbeats return within that time. The discount stays for the
  join and restart timeouts and for a coordinator that is suspended during its term.

The three seeded tests passed seeds 1 to 100,000 again at `3bef018`, after the changes that the real machines prompted.

Seeds 200,001 to 206,000 passed at `3c9001d`, after the changes of `scale.md`.

## A host that returns with an empty disk

The audit on real machines cut the power of two consecutive nodes and emptied one disk. The empty host rejoined first, the planner took its slot for its shards, gave the
other index to a spare, and storage refused the attempt 2.6 s before the intact host returned. No data was lost, but the job needed a manual resume. A host now counts as a holder of
its shards only if it presents its vote record of the current epoch. The simulation passes 100,000 seeds with that. A wrong guess in that direction only waits until `--restart-timeout`.
A host with that record and damaged shards still ends the job in this double fault, since only storage reads shards.
