# Another spelling of --archive-dir refused every resume

**Found by** a model tester of the archive fixes. It was a regression of those fixes, in no release.

**Symptom.** After a job had sealed `A`, a resume with `A/` or a link to it got `another job has resumed from it`, and so did every later one.

**Cause.** The job removed the seal once per spelling, and took its own first record for another job's.

**Fix.** The named archive is unsealed first, and an archive that already has the job's attempt is skipped. Comparing normalized paths would miss links and bind mounts.

**Test.** `test_a_resume_may_spell_the_archive_differently`. **Case.** `other_spelling_of_archive_refuses_resume` (new). **Cost.** None.

The same tester's `root_directory_refused_in_user_namespace` stays: there root cannot be told from another user, and accepting it would undo the owner check. The manual names the remedy.
