# A pause in a pipeline was never reported, and a crash under a wrapper late

Found by model testers at 24d291d. Cases: `pipeline_wrapper_paused_rank_never_reported`, `crash_under_lingering_wrapper_reported_late`.

Outside `MPI_Init` and `MPI_Finalize`, a wrapper counted as stopped only if all of its children were, and `tee` merely sleeps. Now one stopped process
suffices if all others wait for children or sleep in a pipeline with it (`/proc/PID/fd`). The first version let any others sleep, and so failed a rank that
slept, or computed in a second thread, beside a stopped helper (`stopped_helper_fails_sleeping_rank`, found by a model tester). The reverse, a stopped program beside
a sleeping background helper, is in [its own entry](bug-stopped-program-beside-helpers.md).

A wrapper whose program had ended got the whole failure timeout to exit with that program's status, and for ever with a timeout of 0. It now gets 1 s.

Tests: the pipeline, the stopped helper and the lingering wrapper in `tests/fault/test_rank_supervision.py`.
