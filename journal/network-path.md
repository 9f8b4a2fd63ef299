# The step across machines

`halo_step` on 64 one-core real machines with 8 ranks each, beside `node_floor`. Their speed drifts by 20% within minutes, so only
large differences mean anything. Mean ms per step.

**The mapping.** Juno's faces first took 119 ms. The program sets `reorder` without stating its extents, and with equal faces the
best tile is 2x2x2, which sends the 512 KiB vertical faces off the node: 5 MB instead of 1.6 MB. A dimension that the default order
keeps inside a node now stays there: 56 ms.

**Each change, two runs:**

| Variant | Small faces | Juno's faces |
|---|---|---|
| all changes | 13.8, 12.3 | 45.7, 49.5 |
| without batching of the node's writes | 14.3, 17.9 | 44.8, 45.9 |
| without the countdown of messages | 12.9, 14.3 | 44.1, 47.2 |
| two exchanges of radix 8 instead of a tree stage and one exchange | 14.9, 13.4 | 52.1, 53.7 |
| without `process_vm_readv` | | 43.9, 49.6 |
| that, and CUBIC instead of BBR | 18.1, 12.8 | 48.5, 50.9 |
| floor | 8.1, 9.2 | 29.9, 39.3 |

Batching up to 4 MB instead of 256 KiB was slower for Juno's faces (64 against 61), since the network then starts late.

**Before and after, alternately, three runs:**

| Faces | `0bd5efb` | With these changes | Floor | Ratio to the floor |
|---|---|---|---|---|
| small | 15.3, 15.4, 15.4 | 13.8, 13.4, 13.5 | 9.4, 9.2, 9.4 | 1.44 |
| Juno | 49.2, 56.1, 54.1 | 57.7, 49.0, 54.0 | 36.2, 37.1, 36.6 | 1.48 |

So small faces gained 12%, and Juno's nothing measurable.

**Where the rest goes.** The core is idle half of the time, but a node's own work is in series with the network. Per step with small
faces the ranks take 0.8 ms and the data thread 0.6 ms, against 0.17 ms for the floor's one process. With Juno's faces the ranks take
5 to 7 ms, of which about a third is the program writing and checking its faces and a third the vertical faces, which the floor does
not move; the data thread takes 2.2 ms against 1.2. The slowest of 64 machines sets the step.

**Not yet tried:** reductions run by the agents, one system call that wakes all ranks, writing from the mailbox without a copy, and
per-rank sockets.
