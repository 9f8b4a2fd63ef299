#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/placement.h"
#include "storage/records.h"

namespace libra::storage {

struct KeptCheckpoint {
  Version version = 0;
  std::int64_t step = 0;
};

// Selects the checkpoint that is kept beside the last one, which has `step`, from the earlier ones, newest first. A
// program that saves one step again after each restart must not evict the step before it.
inline std::optional<KeptCheckpoint> select_previous_checkpoint(std::int64_t step,
                                                                const std::vector<KeptCheckpoint>& earlier) {
  if (earlier.empty()) return std::nullopt;
  const auto other = std::ranges::find_if(earlier, [&](const KeptCheckpoint& kept) { return kept.step != step; });
  return other == earlier.end() ? earlier.front() : *other;
}

// Whether the files of two consecutive checkpoints are larger than their shards on any node of `placement`, or their
// fragments are spread unevenly. D is sized for three states, so a save that lacks space then evicts `previous`.
bool has_excess_bytes(const CommitRecord& previous, const CommitRecord& last, const Placement& placement);

}  // namespace libra::storage
