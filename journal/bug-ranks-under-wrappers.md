# A pause in a pipeline was never reported, and a crash under a wrapper late

Found by model testers at 24d291d. Cases: `pipeline_wrapper_paused_rank_never_reported`, `crash_under_lingering_wrapper_reported_late`.

Outside `MPI_Init` and `MPI_Finalize`, a wrapper counted as stopped only if all of its children were, and `tee` merely sleeps. Now one stopped process
suffices while no other runs. The cost: a rank that keeps a child stopped for the whole timeout in those phases, while all of its other processes sleep, counts as paused.

A wrapper whose program had ended got the whole failure timeout to exit with that program's status, and for ever with a timeout of 0. It now gets 1 s.

Tests: the pipeline and the lingering wrapper in `tests/fault/test_rank_supervision.py`.
