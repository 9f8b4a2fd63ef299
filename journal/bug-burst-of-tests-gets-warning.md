# A burst of tests got a false warning on a crowded host

Found when `test_ranks_that_compute_or_complete_operations_get_no_warning[other_loops]` failed on 3 loaded cores. It has no case.

**Cause** (from the source, not traced). With more ranks than cores, every failed test yielded. Each yield lasts a time slice of a
computing rank, so the 100,000 tests between two computations took more than the 15 s of a stall.

**Fix.** Once the agent has queried a rank, and until it starts an operation, it yields after 256 tests and tested requests.

**Test.** The one above, when it runs on fewer cores than ranks.

**Cost.** A rank that has been testing for more than a second keeps its core for 128 tests of one request instead of one.
