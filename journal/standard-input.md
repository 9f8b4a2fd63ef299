# Stdin without the launcher, or on another host

## Problem
Rank 0 pulls stdin from the launcher. After the loss of the launcher's host a read waited for ever. In join mode a restarted rank 0 read the
stdin of its new host, often empty, and could compute with default parameters. Most programs never read stdin and must not be affected.

## Making it work
- Under ssh and Slurm, stdin of up to 256 KiB that is complete at the start (a file, `/dev/null`, a closed pipe) travels with the job description.
- In join mode the agents gossip the length and checksum of what rank 0 has been given, as they do the last checkpoint. A new host first reads that
  much of its own stdin, and delivers it only if it matches. Bytes that no attempt was given come from the new host.
  - A digest at join time was rejected: a pipe has no known content then.
  - Gossiping the bytes was rejected: the state is in every poll of the coordinator.

## Noticing a read of input that is unavailable
| Option | Verdict |
|---|---|
| close the pipe | an end of file is the wrong result that was to be avoided |
| write a marker byte and watch it vanish | the program can act on the byte before it is killed |
| `O_ASYNC` on the write end | whether a read of an empty pipe signals depends on the kernel version; not built |
| **`/proc/PID/syscall` of the descendants, and the descriptor's inode** | chosen; read only once the input is known to be unavailable |

Only main threads count, since a forecast must not end for a console thread that it does not need. A wait in `poll`, in another thread, or under
Yama scope 2 is therefore not noticed. A silent launcher is told from a silent terminal by a probe, and gets `--restart-timeout` to return.

## Refused connections
A relay took refusals that lasted for the failure timeout as the launcher's exit, so a rejecting firewall or a reboot of that host ended the job. It now
needs an orderly close first, as agents do. The price: a launcher that is killed during a cut leaves the job running to its end.
