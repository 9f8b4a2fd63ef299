// Ranks that another launcher starts. Under one that speaks PMI-1, such as `srun --mpi=pmi2`, each rank runs mpiexec
// as a helper, and the helpers of each node start an agent. Under any other, MPI_Init fails.
#pragma once

#include <map>
#include <string>
#include <variant>

namespace libra {

// The helper's command line is "mpiexec --attach-task DESCRIPTOR RECORDER_PID RECORDER_PIPE", with zeros if the rank
// has started no signal recorder (see process/signal_recorder.h). Over that ControlSocket the rank receives five
// kAttachment messages: its variables, the segment, the doorbell, its control socket, and the state of the file journal
// or else empty variables. An error text can replace each. One at the end of the job keeps the rank from exiting with
// status 0. A rank that is still running then gets the exit status with which it must end. A rank that calls exit with
// a nonzero status sends that status.
inline constexpr const char* kAttachTaskOption = "--attach-task";
inline constexpr const char* kRecordSignalsOption = "--record-signals";
using TaskVariables = std::map<std::string, int>;
using TaskSetup = std::variant<TaskVariables, std::string, int>;

// Returns whether this process belongs to the first task of its node under Slurm or MPICH's mpiexec.
bool needs_signal_recorder();

// Sets the environment variables that an agent would have set, if a foreign launcher started this process as one of
// several ranks, or with LIBRA_OPTIONS. Throws Error if that launcher is not supported.
void attach_to_foreign_launcher();

// Removes what identifies this process as a launcher's task, so that a job that it starts or submits is recognized.
void remove_launcher_variables();

// A foreign launcher kills the agent once the ranks of its node have exited, so each rank waits here for the end of the
// job. Does nothing under mpiexec.
void wait_for_foreign_job_end();

// For a rank whose agent has ended the attempt. Exits with the job's status, or else kills the process. Returns only if
// the rank is in wait_for_foreign_job_end().
void end_abandoned_rank();

}  // namespace libra
