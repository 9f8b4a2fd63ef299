# The recorded path of an archive refused or hung a resume

A model tester suspected both from reading; the tests reproduce them.

| Trigger | Cause | Fix |
|---|---|---|
| An old disk names an archive that was unsealed and then deleted: refused | Records of all generations counted | Only an archive that was recorded since the last decision must exist; the others are unsealed if they do |
| Hosts name the archive by different paths: the resume hangs | Each node planned its rounds with its own path, and recorded that path | All nodes plan with node 0's path, and record it |

**Tests.** `test_an_old_disk_that_names_a_deleted_archive_does_not_refuse_a_resume` and `test_hosts_may_name_the_archive_by_different_paths` in `tests/fault/test_storage_history.py`.

**Cost.** One path in the survey.
