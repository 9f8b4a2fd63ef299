// Checkpoints through Libra's extensions. Without mpix.h, or with -DCOASTAL_WITHOUT_MPIX, they are compiled out.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <optional>
#include <string>

#include "timeline.h"

#if __has_include(<mpix.h>) && !defined(COASTAL_WITHOUT_MPIX)
#define COASTAL_HAS_MPIX 1
#else
#define COASTAL_HAS_MPIX 0
#endif

namespace coastal {

// A save proceeds while the model computes, and is reported on stderr once it is confirmed.
class Checkpoints {
 public:
  explicit Checkpoints(const Timeline& timeline) : timeline_(timeline) {}

  void register_region(const std::string& name, void* buffer, std::size_t byte_count);

  // Fills the regions from the last confirmed checkpoint and returns its step, or nothing on a fresh start.
  std::optional<std::int64_t> restore_regions();

  // Waits for the previous save, then copies the regions. No message may be in flight.
  void start_save(std::int64_t step);
  void poll_save();
  void wait_for_save();

 private:
  void report_confirmation() const;

  const Timeline& timeline_;
  MPI_Request request_ = MPI_REQUEST_NULL;
  std::int64_t saved_step_ = 0;
};

}  // namespace coastal
