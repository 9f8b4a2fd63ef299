# The fallback log used a file or link of another user

**Found by** a model tester of the launcher, at 24d291d.

**Cause.** It was opened by name, with no check.

**Fix.** An existing name is used only if it belongs to the user and has one link; otherwise the log goes to the next name.

**Test.** `test_the_fallback_log_skips_a_name_of_another_user`.

**Case.** `fallback_log_uses_file_of_other_user`.

**Cost.** On a file system that maps owners, a second job logs to `TMPDIR`.
