# A frozen rank was not reported without the cgroup file system (K29)

Known from the documents. Outside `MPI_Init` and `MPI_Finalize`, only the cgroup's files showed that a rank was frozen.

The agent now also reads `/proc/PID/wchan`, which showed `do_freezer_trap` for every process frozen in v2, and `__refrigerator` for a running one frozen in v1. A process that
was asleep keeps its wait channel in v1, and its state `D` is also that of slow I/O, so that case remains open (`tests/known_issues/test_failures.py`).

Test: `test_a_rank_that_is_frozen_in_cgroup_v2_is_named_without_the_cgroup_files`.
