# The launcher killed processes that were not part of the job

**Found by** a model tester of the launcher, at 24d291d.

**Symptom.** `mpiexec ... > >(gzip >out.gz)` left an empty file with status 0. The end of a job killed a shared ssh master.

**Cause.** The launcher killed all of its children and adopted orphans. Children survive `exec`, and ssh's master is an orphan.

**Fix.** It records the process groups of the children that it starts with, and spares them. It is a subreaper only if it has local agents; a relay cleans up after its own.

**Tests.** `test_the_reader_of_a_process_substitution_gets_all_output`, `test_a_background_process_of_the_login_neither_delays_the_start_nor_is_killed`.

**Cases.** `process_substitution_reader_killed_loses_output`, `job_end_kills_shared_ssh_master`.

**Cost.** The relay of the launcher's own host exits shortly after the launcher, as remote ones do.
