# Starting agents on other hosts

## Problem
No agent may depend on an ssh session. A launcher that exits ends the job, but the loss of its host does not.

## Options
1. Keep the ssh sessions and carry the streams through them, as other launchers do. A lost inner node of the tree takes
   its subtree's output along, and the end of a session cannot tell a killed launcher from a broken connection.
2. Use ssh for the start only (chosen). A relay on each host connects back to the launcher and leaves the session. A
   refused connection means that the launcher has exited; silence means that its host is lost. The cost is two sockets
   and eight pipe ends per node in the launcher, and that hosts must be able to connect to it.

The relay streams use stop and wait over the best-effort mesh. A reliable link set needs every address in advance, and
would still need acknowledgements so that a blocked stdout throttles the ranks. One 64 KiB chunk per round trip limits a
node's output to 64 MB/s at 1 ms.

A firewall that rejects packets also produces refusals, so a refusal from another host counts only
[after an orderly close](standard-input.md#refused-connections).
Known limit: a rejecting cut around the launcher that lasts longer than that ends the job.

The fan-out is 32: 1,000 hosts take two levels, and small clusters need no ssh between compute nodes.

## srun as the launcher
1. The first task of each node executes `mpiexec` and the others exit. Ranks could restart, but all would inherit that
   task's CPU binding and cgroup, and code before `MPI_Init` would run twice.
2. Each task stays a rank and attaches to an agent that `MPI_Init` starts (chosen). Slurm kills what remains of a step
   when a node's tasks have exited, which the other nodes would report as a lost node, so a rank's exit waits for the end
   of the job. The wait is in a library destructor: an `atexit` handler would run before static destructors that call
   `MPI_Finalize`. The agent cannot learn a rank's exit status, so the error says "ended without MPI_Finalize".
