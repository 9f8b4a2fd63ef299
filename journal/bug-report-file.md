# --report-json destroyed the job log or an earlier report

**Found by** a model tester of the launcher, at 24d291d.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `report_json_to_stdout_truncates_output` | `/dev/stdout` was opened again with `O_TRUNC` | The report goes through that stream | `test_a_report_to_stdout_follows_the_output` |
| `refused_start_overwrites_report_of_finished_job` | An attempt without ranks had a profile | It has none | `test_a_refused_start_leaves_the_report_unchanged` |

**Cost.** None.
