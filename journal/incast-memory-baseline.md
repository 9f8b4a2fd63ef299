# The incast test counted the start of ranks as unexpected messages

`test_incast_memory_is_bounded[direct-4001-1-65536-1]` once measured 17,820 KiB on an overloaded host, 14,004 of them in the agent.

Rank 0 read the agent's baseline as soon as its own `MPI_Init` had returned, while the agent was still starting the other 4,000 ranks. With 2,000 ranks, the agent's peak went from 7,072 KiB
at that point to 13,736 KiB after the first barrier, and to 13,916 KiB after the incast. Without any send it went from 7,172 to 13,536 and 14,468 KiB. The growth is thus 3.3 KiB per started rank, and not messages.

The test now reads the baseline between two barriers: after the last start, and before the first send. It takes the current resident size instead of the peak, so that a peak of the start cannot hide later growth.
The limit and the traffic are unchanged.
