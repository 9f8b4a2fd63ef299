#include "process/slurm_query.h"

#include <sstream>

#include "process/command_output.h"
#include "process/environment.h"

namespace libra {

std::string query_slurm_job(const std::string& field) {
  const std::string job_id = find_variable("SLURM_JOB_ID").value_or("");
  std::istringstream lines(
      read_command_output({"squeue", "--noheader", "--format=%A " + field, "--jobs=" + job_id}).value_or(""));
  // The id of one task of a job array selects all tasks.
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(job_id + ' ')) return line.substr(job_id.size() + 1);
  }
  return "";
}

}  // namespace libra
