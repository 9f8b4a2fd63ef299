# Hosts that rebooted one after another waited for a job that was gone

Found by a model tester. Case: `rolling_reboot_within_lease_ends_job`. A regression of the wait for a rebooted host's lease.

**Symptom.** Three hosts with `--resume-or-start` rebooted 4 s apart, waited for `--join-timeout` and exited with 1.

**Cause.** The new process of slot 0 had heard the old job, and never created one after that.

**Fix.** It does so if its options resume, every slot has applied as a new process, and the old job has been silent for 2.5 failure
timeouts. Spares are required too, since the old job could be running on them alone.

**Tests.** `RollingReboot.*` in the membership simulation.

**Cost.** Such a job continues 25 s after its last agent died.

**Open.** A later model tester found two forms that remain, and that 24d291d passed (`rolling_reboot_with_dead_spare_ends_job`): a spare is dead, or 2.5 failure timeouts exceed `--join-timeout`. No data is lost, and
running the commands again resumes. The lease wait stays, since two live attempts are worse. Not attempted yet: skip absent spares that are too few for a quorum, and extend the join timeout by the wait.
Expected to fail: `test_a_rolling_reboot_needs_no_dead_spare`.
