#include "timeline.h"

#include <array>
#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>

namespace coastal {
namespace {

const char* get_variable_or_zero(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "0";
}

}  // namespace

Timeline::Timeline(bool is_printed) : is_printed_(is_printed) {
  MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  if (!is_printed) return;
  instance = this;
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  MPI_Errhandler_free(&handler);
  record_job_event("start");
}

Timeline::~Timeline() { MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL); }

void Timeline::start_stepping(std::int64_t step) {
  step_ = step;
  compute_start_ticks_ = std::clock();
  record_job_event("stepping");
}

// std::clock is a system call, so only a printed timeline reads it.
void Timeline::begin_communication() {
  if (is_printed_) compute_ticks_ += std::clock() - compute_start_ticks_;
  communication_start_s_ = MPI_Wtime();
}

void Timeline::end_communication() {
  communication_s_ += MPI_Wtime() - communication_start_s_;
  if (is_printed_) compute_start_ticks_ = std::clock();
}

void Timeline::record_job_event(const char* name) const {
  if (rank_ == 0 || rank_ == rank_count_ - 1) record_rank_event(name);
}

void Timeline::record_rank_event(const char* name, const char* text) const {
  if (!is_printed_) return;
  const std::chrono::duration<double> unix_time = std::chrono::system_clock::now().time_since_epoch();
  std::fprintf(stderr,
               "coastal_model: event=%s time=%.3f restart=%s node=%s rank=%d step=%" PRId64
               " communication_s=%.3f compute_s=%.3f%s%s\n",
               name, unix_time.count(), get_variable_or_zero("LIBRA_RESTART_COUNT"),
               get_variable_or_zero("LIBRA_NODE_INDEX"), rank_, step_, communication_s_,
               static_cast<double>(compute_ticks_) / CLOCKS_PER_SEC, *text != '\0' ? " text=" : "", text);
}

// The error stays fatal. MPI prescribes the signature.
// NOLINTNEXTLINE(readability-non-const-parameter)
void Timeline::handle_error(MPI_Comm* communicator, int* code, ...) {
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  MPI_Error_string(*code, text.data(), &length);
  instance->record_rank_event("error", text.data());
  MPI_Comm_set_errhandler(*communicator, MPI_ERRORS_ARE_FATAL);
  MPI_Comm_call_errhandler(*communicator, *code);
}

}  // namespace coastal
