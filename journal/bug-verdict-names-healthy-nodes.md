# A verdict named healthy nodes while links healed, or beside a paused spare

Found by the audit and by a model's review on a later version, whose fix this is.

- A host that had been cut off for just over the timeout was the coordinator of its own side. Its first answer made a majority in which only that host observed two healthy nodes, and it named them.
  A verdict now waits while a neighbor of a lost member is on the coordinator's side but has not answered: up to 1.3 times the timeout, and up to twice after a late first answer.
- A neighbor's silences omit its own pauses, so a spare that had been paused vouched for a lost node, and the verdict named cut links. It now vouches only if it does not suspect that node.
- A cut link used up the first loss of both ends, which does not count against `--max-restarts`. The two are now counted separately.

Tests: `diagnosis_test.cpp` in the membership simulation.
