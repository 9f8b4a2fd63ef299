#include "checkpoints.h"

#include <cinttypes>

#include "log.h"

#if COASTAL_HAS_MPIX
#include <mpix.h>
#endif

namespace coastal {

void Checkpoints::register_region([[maybe_unused]] const std::string& name, [[maybe_unused]] void* buffer,
                                  [[maybe_unused]] std::size_t byte_count) {
#if COASTAL_HAS_MPIX
  MPIX_Checkpoint_register(name.c_str(), buffer, static_cast<MPI_Count>(byte_count));
#endif
}

std::optional<std::int64_t> Checkpoints::restore_regions() {
  int is_found = 0;
#if COASTAL_HAS_MPIX
  MPIX_Checkpoint_restore(&saved_step_, &is_found);
#endif
  if (is_found == 0) return std::nullopt;
  COASTAL_LOG("restored the checkpoint of step %" PRId64, saved_step_);
  return saved_step_;
}

void Checkpoints::start_save(std::int64_t step) {
  wait_for_save();
  saved_step_ = step;
  timeline_.record_job_event("save");
#if COASTAL_HAS_MPIX
  MPIX_Checkpoint_isave(step, &request_);
#endif
}

void Checkpoints::poll_save() {
  if (request_ == MPI_REQUEST_NULL) return;
  int is_complete = 0;
  MPI_Test(&request_, &is_complete, MPI_STATUS_IGNORE);
  if (is_complete != 0) report_confirmation();
}

void Checkpoints::wait_for_save() {
  if (request_ == MPI_REQUEST_NULL) return;
  MPI_Wait(&request_, MPI_STATUS_IGNORE);
  report_confirmation();
}

void Checkpoints::report_confirmation() const {
  timeline_.record_job_event("confirmed");
  COASTAL_LOG("confirmed the checkpoint of step %" PRId64, saved_step_);
}

}  // namespace coastal
