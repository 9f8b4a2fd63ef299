#pragma once

#include <cstdint>
#include <optional>

#include "base/codec.h"

namespace libra {

// What every agent, spares included, knows about the job's last checkpoint.
struct CheckpointSummary {
  // Higher for each later checkpoint of a job, across attempts too. Zero means none.
  std::uint64_t version = 0;
  std::int64_t step = 0;
  std::uint64_t median_shard_size = 0;  // 0 if this job has another rank count
  bool has_fixed_placement = false;     // it can be restored only on the nodes and ranks per node that saved it

  std::string describe() const { return format_text("{} {}", has_fixed_placement ? "image" : "step", step); }
  bool operator==(const CheckpointSummary& other) const = default;
  LIBRA_FIELDS(version, step, median_shard_size, has_fixed_placement)
};

}  // namespace libra
