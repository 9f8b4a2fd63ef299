// The time that a rank spends communicating and computing, and the events that --timeline prints on stderr.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <ctime>

namespace coastal {

// A process has one at a time. Create it before any communicator, so that those inherit its error handler.
class Timeline {
 public:
  explicit Timeline(bool is_printed);
  Timeline(const Timeline&) = delete;
  Timeline& operator=(const Timeline&) = delete;
  ~Timeline();

  // Restarts the counters.
  void start_stepping(std::int64_t step);
  void set_step(std::int64_t step) { step_ = step; }

  void begin_communication();
  void end_communication();
  double get_communication_s() const { return communication_s_; }

  // Only the first and the last rank print it, so that the loss of one host's output loses no event.
  void record_job_event(const char* name) const;
  void record_rank_event(const char* name, const char* text = "") const;

 private:
  static void handle_error(MPI_Comm* communicator, int* code, ...);

  static inline const Timeline* instance = nullptr;
  const bool is_printed_;
  int rank_ = 0;
  int rank_count_ = 0;
  std::int64_t step_ = 0;
  double communication_s_ = 0;
  double communication_start_s_ = 0;
  std::clock_t compute_ticks_ = 0;  // processor time outside communication
  std::clock_t compute_start_ticks_ = 0;
};

}  // namespace coastal
