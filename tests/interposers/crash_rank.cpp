// PMPI wrappers that kill one rank in the first attempt of a job.
//
// CRASH="RANK POINT STEP" selects the point: `step` is inside the step's halo exchange, once earlier saves are
// confirmed; `before_save` and `after_save` surround the start of the step's save.
#include <mpi.h>
#include <mpix.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <string>

namespace {

MPI_Request* save_request = nullptr;

bool is_selected(const std::string& point, std::int64_t step) {
  int rank = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* setting = std::getenv("CRASH");
  const char* restart_count = std::getenv("LIBRA_RESTART_COUNT");
  return setting != nullptr && restart_count != nullptr && restart_count == std::string("0") &&
         setting == std::to_string(rank) + " " + point + " " + std::to_string(step);
}

}  // namespace

int MPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) {
  static std::int64_t step = 0;
  if (is_selected("step", ++step)) {
    if (save_request != nullptr) PMPI_Wait(save_request, MPI_STATUS_IGNORE);
    std::raise(SIGKILL);
  }
  return PMPI_Waitall(count, requests, statuses);
}

int MPIX_Checkpoint_isave(std::int64_t step, MPI_Request* request) {
  if (is_selected("before_save", step)) std::raise(SIGKILL);
  const int result = PMPIX_Checkpoint_isave(step, request);
  if (is_selected("after_save", step)) std::raise(SIGKILL);
  save_request = request;
  return result;
}
