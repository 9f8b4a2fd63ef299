# Two ordinary host setups could not start a job

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix |
|---|---|---|
| `rendezvous_name_on_loopback_prevents_join` | Only 127.0.1.1 counted as an alias of the host's name | Any loopback address does, unless the entry is numeric or a form of `localhost` |
| `ssh_alias_local_node_connects_to_login_client` | The local relay read the `SSH_CONNECTION` of the user's login | The launcher gives it its own address |

**Tests.** `tests/integration/test_address_selection.py`.

**Cost.** None.
