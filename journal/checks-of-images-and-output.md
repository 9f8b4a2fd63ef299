# Checks after images, the file journal and the new flow control

All ran on fbb1a4c, on one 32-core machine.

| Check | Result |
|---|---|
| The 125 new fault tests, five copies at once, load average about 100 | 20 of 20 runs passed |
| The 258 regression cases, default settings | 245 pass, 5 fail as at b15c303, 6 need programs that were not installed, and 2 depend on changed behaviour (below) |
| The cases of lost output and of sick hosts | 5 of 5 and 9 of 9 |
| `make audit`, beside the above, **stopped after about 7 minutes** | 39 jobs passed, 3 failed (below), and the others did not finish |

**Changed behaviour.** `restart_under_suspension_runs_ranks` keeps its trace in a file that the rollback removes, and passes with `LIBRA_ROLLBACK_EXCLUDE`.
`known_k16_snapshot_rollback_lets_both_sides_continue` expects the wait of 120 s for a rerun (`restart-on-survivors.md`).

**The audit's failures.** Its logs show no wrong result. The audit is unchanged, so these remain.

- Seed 12, `lose_both_disks`: the scenario chooses its two hosts and then crashes a rank. That was the host's second failure, so its node moved to a spare, and the power loss hit only one node.
  The job rightly continued from the last confirmed step, 1120, and the scenario waited for a refusal. Scenarios must choose hosts after `start_next_attempt`.
- Seeds 21 and 22, `lose_*_hosts_in_takeover`: a second host failed between a rank's error and its call of `MPIX_Get_failed_ranks`. The list rightly gained those ranks, and the checker requires it to equal the text.
  Whether b15c303 shows the same under this load was not tested.

**After the repair of the audit,** which also compares output files now, 81 of 85 jobs passed on the code of f3c85a4. The four others were errors of the audit: three of a new scenario, and
a planned restart that the checker did not know. The corrected scenario passed 8 of 8 jobs. With incremental saves, 15 of 15 jobs passed before the run was stopped. No run has included moves.

## The halo against b15c303

Alternating runs on an otherwise idle 32-core EPYC virtual machine; mean us per step, as the range of three runs.

| Ranks, faces | b15c303 | fbb1a4c |
|---|---|---|
| 8, small | 5.7 to 6.2 | 4.5 to 5.6 |
| 8, Juno's | 152 to 261 | 161 to 375 |
| 8, strided | 300 to 407 | 246 to 350 |
| 32, small | 11.2 to 12.0 | 11.6 to 17.7 |
| 32, Juno's | 928 to 1,329 | 921 to 1,442 |
| 32, strided | 806 to 1,457 | 963 to 1,246 |
| 16 on 4 virtual nodes, small | 84 to 89 | 84 to 93 |

Eight more pairs of the small halo on 32 ranks gave medians of 12.05 and 12.1. The worst was 15.8 before and 27.5 now, in the run in which the hypervisor withheld the most processor time.
The untested suspect is `Backoff::detect_contention`, which may take stolen time for a busy process and then sleeps for 200 ms instead of yielding.

**No new table of where the time goes.** No cluster was used, and nothing here changes the step of the forecast. The next table needs a full-size run with images.

## At 2c36096

| Check | Result |
|---|---|
| The 258 regression cases | 248 pass, 5 fail as at b15c303, 3 need a build of f333647, and the same 2 depend on changed behaviour |
| The cases of lost output, sick hosts and launching | 17 of 17 |
| The tests of moves, slow hosts, image memory and the rollback under other launchers, beside other load | 22 of 22 runs, ten of them on slightly earlier commits |
