// Ranks that another launcher starts. Under one that speaks PMI-1, such as `srun --mpi=pmi2`, each rank runs mpiexec
// as a helper, and the helpers of each node start an agent. Under any other, MPI_Init fails.
#pragma once

#include <map>
#include <string>
#include <variant>

namespace libra {

// The helper's command line is "mpiexec --attach-task DESCRIPTOR". Over that ControlSocket the rank receives four
// kAttachment messages: its variables, the segment, the doorbell and its control socket. An error text can replace
// each. One at the end of the job keeps the rank from exiting with status 0.
inline constexpr const char* kAttachTaskOption = "--attach-task";
using TaskVariables = std::map<std::string, int>;
using TaskSetup = std::variant<TaskVariables, std::string>;

// Sets the environment variables that an agent would have set, if a foreign launcher started this process as one of
// several ranks, or with LIBRA_OPTIONS. Throws Error if that launcher is not supported.
void attach_to_foreign_launcher();

// Removes what identifies this process as a launcher's task, so that a job that it starts or submits is recognized.
void remove_launcher_variables();

// A foreign launcher kills the agent once the ranks of its node have exited, so each rank waits here for the end of the
// job. Does nothing under mpiexec.
void wait_for_foreign_job_end();
bool is_waiting_for_foreign_job_end();

}  // namespace libra
