# The shutdown of two spares interrupted a job of one node

Found by a model tester, as a regression. Case: `shutdown_of_two_spares_interrupts_one_node_job`.

Any two witnesses made a termination signal one for the whole job, and a single node has its spares as witnesses. All spares now count as one, so the node must report too.

Test: `test_sigterm_on_two_spares_does_not_interrupt_a_job_of_one_node`. No cost.
