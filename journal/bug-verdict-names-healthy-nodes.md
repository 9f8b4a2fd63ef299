# A verdict named healthy nodes while links healed, or beside a paused spare

Found by the audit and by a model's review on a later version, whose fix this is.

- A host that had been cut off for just over the timeout was the coordinator of its own side. Its first answer made a majority in which only that host observed two healthy nodes, and it named them.
  A verdict now waits while a neighbor of a lost member is on the coordinator's side but has not answered: up to 1.3 times the timeout, and up to twice after a late first answer.
- A neighbor's silences omit its own pauses, so a spare that had been paused vouched for a lost node, and the verdict named cut links. It now vouches only if it does not suspect that node.
- A cut link used up the first loss of both ends, which does not count against `--max-restarts`. The two are now counted separately.

Tests: `diagnosis_test.cpp` in the membership simulation.

The second change also settles two cases of model testers at 24d291d, `short_pause_during_node_loss_names_healthy_ranks` and `pause_during_link_cut_names_healthy_coordinator`;
their tests are the first two in `failure_handling_test.cpp`. The suspicion about successive cuts of 7.5 s is left as it is: the link between those two nodes is silent for 15 s, which is a cut link.
