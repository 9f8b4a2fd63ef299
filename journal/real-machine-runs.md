# Runs on real machines after b15c303

Each run answers a question that one machine cannot. The machines are virtual, share no file system, and run their network on their own cores.

## 1. Sixteen machines of eight cores

**Questions.** Does an image restore on another machine, with its host-local files, with a spare and without? Why does a round of small messages take over 20 ms
over direct links? The second needs eight cores and enough nodes for a tree of two levels.
