#pragma once

#include <cstdint>
#include <optional>

#include "base/placement.h"

namespace libra {

// What every agent, spares included, knows about the job's last checkpoint.
struct CheckpointSummary {
  // Higher for each later checkpoint of a job, across attempts too. Zero means none.
  std::uint64_t version = 0;
  std::int64_t step = 0;
  std::uint64_t median_shard_size = 0;   // 0 if this job has another rank count
  std::optional<Placement> image_nodes;  // of an image: its logical nodes, which no placement may split

  std::string describe() const { return format_text("{} {}", image_nodes ? "image" : "step", step); }
  // Of an attempt that continues from it, if the job has `host_count` hosts for ranks.
  int get_max_host_count(int host_count) const {
    return image_nodes ? std::min(host_count, image_nodes->get_node_count()) : host_count;
  }
  bool operator==(const CheckpointSummary& other) const = default;
  LIBRA_FIELDS(version, step, median_shard_size, image_nodes)
};

}  // namespace libra
