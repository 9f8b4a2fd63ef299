# Jobs failed with `Address already in use` at a high rate of starts (K34)

Seen in a stress run before 24d291d. With 40 ephemeral ports in a network namespace, the 25th job of two nodes in a row failed that way.

A listener's port stays in `TIME_WAIT` after its job, and `bind` to port 0 selects no such port. If none is free, the agent now tries the ports of the ephemeral range by
number, which `SO_REUSEADDR` permits. Outgoing connections still need ports that the kernel selects, so a job of several nodes may wait for them; its connectors retry.

Test: `test_a_job_starts_although_every_ephemeral_port_is_in_time_wait`.
