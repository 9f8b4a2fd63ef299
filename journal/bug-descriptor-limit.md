# A low descriptor limit stalled the join or failed healthy disks

Found by model testers at 24d291d. Cases: `descriptor_limit_1024_stalls_join_of_512_nodes`, `descriptor_limit_in_save_fails_healthy_node`.

Nothing compared the hard limit with the job's size, and storage took `EMFILE` for a disk error.

Sampled peaks of an agent with checkpoints were 37 descriptors for 1 rank, 277 for 41 ranks, and 149 as node 0 of 40 nodes. The launcher now refuses a hard limit below 32, plus
two per other node, up to 32 links, and three to six per rank (one less if stdout and stderr are one file), and names the required value. Survivors take only as many ranks as fit the coordinator's limit. `EMFILE` and
`ENFILE` are no disk errors. The estimate is a lower bound: direct links and many-to-many traffic need more.

The first version charged two pipes also for merged output, and refused 384 ranks at a limit of 1,024, which had run (`descriptor_check_refuses_jobs_that_ran`, found by a model tester).

The links that be04450 and 5efab56 open at the start were not charged, so `descriptor_limit_in_save_fails_healthy_node` failed again. Node 0's sampled peak had grown by 4 sockets
with 3 nodes, and by 10 with 12 and with 40. The check now charges two per other node, up to 10.

At that minimum, saves still lacked up to 6 descriptors on 3 nodes (`accepted_descriptor_limit_fails_saves`, from a model tester), and the peak on 12 nodes was 13 above it. A job with checkpoints is now charged 16 more.

Tests: the first six in `tests/fault/test_host_limits.py`.

**Open.** A model tester reached that bound (`descriptor_budget_omits_data_links_to_all_nodes`): with broadcasts from every root, node 0 of 100 needs 333 descriptors, and the job fails at an accepted limit, then 270 and now 280.
The start cannot know the program's traffic, and charging a link per node would refuse jobs that run. Needing fewer means one membership connection per pair instead of two, or closing idle links; neither was tried.
Expected to fail: `test_an_accepted_descriptor_limit_suffices_for_links_to_all_nodes`.
