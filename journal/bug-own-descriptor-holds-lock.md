# An agent in a new container took itself for the holder of a lock

Found by a model tester of the storage fixes. **Case:** `restarted_container_takes_itself_for_lock_holder`. Resumes failed at random with `another job is running there`.

**Cause.** The new agent had the dead holder's PID and opened the lock file under its descriptor number, so `/proc/PID/fd/N` was that file.

**Fix.** That descriptor does not count if the PID is one of the agent's threads, which `/proc` resolves too. It costs nothing.

**Test.** `tests/unit/storage/directory_lock_test.cpp`.
