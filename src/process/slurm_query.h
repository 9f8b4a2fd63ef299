#pragma once

#include <string>

namespace libra {

// Returns one field of squeue's format, such as "%N", for the job of SLURM_JOB_ID. It is empty if there is no answer.
std::string query_slurm_job(const std::string& field);

}  // namespace libra
