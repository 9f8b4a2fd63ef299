# The incast test counted the start of ranks as unexpected messages

`test_incast_memory_is_bounded[direct-4001-1-65536-1]` once measured 17,820 KiB on an overloaded host, 14,004 of them in the agent.

Rank 0 read the agent's baseline as soon as its own `MPI_Init` had returned, while the agent was still starting the other 4,000 ranks. With 2,000 ranks, the agent's peak went from 7,072 KiB
at that point to 13,736 KiB after the first barrier, and to 13,916 KiB after the incast. Without any send it went from 7,172 to 13,536 and 14,468 KiB. The growth is thus 3.3 KiB per started rank, and not messages.

The test now reads the baseline between two barriers: after the last start, and before the first send. It takes the current resident size instead of the peak, so that a peak of the start cannot hide later growth.
The limit and the traffic are unchanged.

## Check

A model that did not write the change checked it against the promise of 16 MiB of unexpected messages per receiver, agent included. **The test is as strict for that promise.**

- No message can be in the new baseline: a sender leaves the second barrier only after rank 0 has read the baseline and entered it.
- The final figure is still the peak, and the resident size is at most the peak, so the difference covers all growth after the baseline. The limit, the traffic and the rank's own baseline are the same.
- The agent's figure loses only its growth up to the end of the first barrier, when the program has sent nothing. At 4c0c8a6, in one run per case and network, that was 44 to 68 KiB with 64 ranks,
  about 250 KiB with 512 ranks on 16 nodes, and 2,352 and 2,552 KiB with 1,001 ranks on one node. The peak equalled the resident size at the baseline in all ten runs.
- The test still sees messages in the agent: 1,756 and 2,324 KiB for 64 ranks on 8 nodes with 2,000 messages each.

The old test also bounded a part of the agent's memory per started rank, by accident and depending on timing. The new one does not. The check did not run the cases with 4,001 ranks.
