# `libra checkpoints` reported and extracted wrongly

**Found.** By model testers, at 24d291d. `--step 0010` gave step 8, a listed given-up step was not extracted, lost or damaged
commit records went unreported, and a running job looked damaged.

**Cause.** CLI11 reads a leading zero as octal. The other paths looked only at valid versions and at shards, and took a deleted
file for a damaged one.

**Fix.** `--step` uses the parser of `--resume-from` and searches the retained versions. The redundancy is limited by the intact
commit records, and a damaged one of a kept checkpoint is named. A vanished file is no damage, and a checkpoint that a later save
has replaced is listed as such. An archive that is passed as `--checkpoint-dir` is refused, where it used to start from step 0.

The case of the running job still failed in 1 of 6 runs. A node that was about to write its commit record had none at the read, and
had one at the listing that was to tell a deleted file from a damaged one. A listed file is now read once more.

**Open.** `--extract` on a running job failed with `No such file` in 11 of 384 runs. Opening all files first would take a descriptor per rank. Expected to fail: `test_an_extraction_survives_later_saves`.

**Tests.** `tests/integration/test_checkpoint_listing.py`.

**Cases.** `extract_step_with_leading_zero_is_octal`, `extract_rejects_listed_given_up_checkpoint`,
`listing_counts_redundancy_without_commit_records`, `listing_of_running_job_reports_false_damage`,
`listing_ignores_damaged_commit_of_previous_checkpoint`.

**Cost.** One more scan of the records per listed checkpoint.
