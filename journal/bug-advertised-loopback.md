# Node 0 advertised a loopback address

Found by an independent model tester of launchers. Cases: `slurm_qualified_hostname_advertises_loopback`, and the form under MPICH's `mpiexec` of `ssh_alias_local_node_connects_to_login_client`.

A loopback `SLURM_LAUNCH_NODE_IPADDR` was kept whenever the host's name differed from its Slurm name, which was taken for a cluster on one machine. Now `sinfo` gives the nodes'
addresses: one address means one machine, and otherwise the route to another node decides. Under a PMI launcher, a loopback client in `SSH_CONNECTION`, as after a login
through a tunnel, is ignored.

Tests: the last one of `tests/integration/test_address_selection.py`, and `AgentEndpoint.ALoginThroughATunnelDoesNotAdvertiseLoopback`. Cost: one `sinfo` on the batch host.
