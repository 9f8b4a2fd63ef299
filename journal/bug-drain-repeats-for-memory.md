# A drain was repeated until its notice had passed

**Symptom.** On 256 machines with 4 GiB and 128 ranks of 6.5 MB each, a drain of eight hosts did not finish in 39 s. Each old host made four passes of 11 s, and the job printed nothing.
An earlier move had ended with "it has 992 MiB of available memory, and the ranks need 1035 MiB".

| Cause | Fix | Test |
|---|---|---|
| A host that a node had left kept 129 image files of 1.55 GB, since storage holds its last attempt until the next one | The agent closes them when it is no node any more. A move that may still be reversed has descriptors of its own | `test_a_node_leaves_its_slow_host`, `test_ranks_move_first_...` |
| The new host checked its memory in every pass. After the first, it had allocated the image files and a `MemoryReserve`, beside a spare's own reserve, and counted all three as used. So it refused only in the pause, after the longest pass | Reserves count as available, and the image files take at most half of what the ranks leave. A host that passes the first check then passes the later ones, unless something else takes its memory | `test_memory_that_a_spare_has_reserved_counts_as_available` |
| A refusal by one new host was silent if another spare was left | Node 0 prints it. Other objections are the event `move_objection` | the same |

The second cause was found by reading, from the figures of the message: 4 GiB less three times the state is about what it reported.

**Not changed.** One refusal still repeats the transfers of all hosts of the move. It now comes at the first message of a transfer, before any bytes.
