#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
#
# Runs an MPI job to its end through lost nodes and time limits. Usage:
#   sbatch [SLURM_OPTIONS] forecast.sbatch --checkpoint-dir DIRECTORY --archive-dir DIRECTORY [OPTIONS] PROGRAM...
# Before each time limit, mpiexec archives a checkpoint and exits with status 75, and this script requeues the job.
# If the host of this script is lost, the job continues on the other nodes, which then requeue it.

stop_marker=.libra-job-$SLURM_JOB_ID-stopped
options=(--resume-or-start --requeue-on-batch-host-loss)
# An allocation that has ended otherwise may not have archived its last checkpoint. Then the newest one must do.
if ((${SLURM_RESTART_COUNT:-0} > 0)) && [ ! -e "$stop_marker" ]; then
  options+=(--allow-older-checkpoint)
fi
rm -f "$stop_marker"

should_requeue=true
mpiexec "${options[@]}" "$@" <&0 &
mpiexec_pid=$!
trap 'should_requeue=false; kill -TERM $mpiexec_pid' TERM
trap 'kill -USR1 $mpiexec_pid' USR1
# A trap ends a wait early. The last wait only fetches the exit status.
while kill -0 $mpiexec_pid 2>/dev/null; do wait $mpiexec_pid; done
wait $mpiexec_pid
status=$?

if ((status == 75)) && $should_requeue; then
  touch "$stop_marker"
  # The controller may be restarting.
  for _ in 1 2 3; do scontrol requeue "$SLURM_JOB_ID" && break; sleep 5; done
fi
exit $status
