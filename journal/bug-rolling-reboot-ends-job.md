# Hosts that rebooted one after another waited for a job that was gone

Found by a model tester. Case: `rolling_reboot_within_lease_ends_job`. A regression of the wait for a rebooted host's lease.

**Symptom.** Three hosts with `--resume-or-start` rebooted 4 s apart, waited for `--join-timeout` and exited with 1.

**Cause.** The new process of slot 0 had heard the old job, and never created one after that.

**Fix.** It does so if its options resume, every slot has applied as a new process, and the old job has been silent for 2.5 failure
timeouts. Spares are required too, since the old job could be running on them alone.

**Tests.** `RollingReboot.*` in the membership simulation.

**Cost.** Such a job continues 25 s after its last agent died.

## A dead spare, or a long failure timeout

A later model tester found two more forms, which 24d291d passed (`rolling_reboot_with_dead_spare_ends_job`): a spare is dead, or 2.5 failure timeouts exceed `--join-timeout`.

**Fix.** Counting the absent spares against the configured slots would be wrong, since restarts can shrink a job to one spare. A vote record now has its epoch's member count. Spares may be
absent if a majority of the newest epoch presents its records, and the absent ones are less than half of that epoch and of each accepted plan. While slot 0 waits for the leases, its
replies suspend the join timeouts.

**Tests.** `HostsStartANewJobWithoutADeadSpare` and `TheJoinTimeoutDoesNotInterruptTheWaitForTheLeases` fail without the fix. `HostsStartNoJobBesideASpareThatHasTakenOverAllRanks` guards the other side.

**Cost.** With a dead spare the job continues after half of `--join-timeout`, as any resume does.
