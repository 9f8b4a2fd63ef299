# Killed tasks lost the abort code and the last copy under srun

Found by independent model testers of launchers and storage. Cases: `abort_code_lost_under_pmi_launchers`, `abort_under_srun_leaves_archive_unsealed`.

After an abort the agent killed the other ranks. The foreign launcher reported that signal instead of the code, and Slurm ended an agent with its node's last task,
before the last copy. The agent now stops those ranks. Once the outcome is printed, the helper sends them the job's status and continues them, and their heartbeat
threads exit with it. A rank that does not is killed after 2 s.

Tests: the last two of `tests/fault/test_slurm_events.py`. Cost: the stopped ranks keep their memory during the copy, and run for a moment before they exit.
