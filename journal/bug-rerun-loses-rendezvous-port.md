# An immediate rerun lost the rendezvous port

Found by a model tester at 24d291d. Case: `immediate_rerun_loses_rendezvous_port`.

The agent of a killed launcher holds the port while it ends its ranks. The rerun took it for another agent of the host and used an ephemeral port for good, so new hosts could not join.

A launcher whose agent has the port now holds a local socket under the port's name. If the port is taken and that name is free, the next launcher retries for up to 5 s.
Retrying in every case would have delayed all but one of the agents that share a host. Cost: 5 s if another program has the port.

Test: the last one in `tests/fault/test_host_limits.py`.
