# A wrapper's child ran on while its paused node was replaced

A known limit of 24d291d (K11), which a model showed on real processes. With the agent and the rank paused, a wrapper's background process wrote its output after the next attempt had started.

**Cause.** Only the agent and the rank stopped the processes that have not loaded the library.

**Fix.** The agent shares the expiry time with its parent, `mpiexec` or the relay, which stops the agent's descendants then (`LeaseWatchdog`). The agent continues them at a renewal.

**Test.** `test_a_child_process_on_a_replaced_node_is_fenced` fails without the fix. A model tester found that a first version of it waited for the stop before it released the child, so that a late stop
would pass. It releases the child as soon as the next attempt runs.

**Cost.** One shared page and two timer events per second for each agent of a job that can restart.

**No fix is possible** for an arbitrary process that is resumed while the rank, the agent and the parent stay paused. `SIGCONT` discards pending stop signals, a timer is not inherited by `fork`, and a
static program loads nothing of Libra. What holds against `SIGCONT` is `SIGKILL`, which would end a job that is suspended as a whole, and a frozen cgroup or a tracer, for which a job need have no
permission. Expected to fail: `test_a_child_process_that_is_resumed_first_is_fenced`.
