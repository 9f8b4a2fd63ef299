#pragma once

#include "agent/checkpoints/checkpoint_service.h"
#include "agent/ranks/rank_processes.h"
#include "agent/routing/host_routers.h"

namespace libra {

// The parts of an attempt that images are taken from and restored into.
struct ImageContext {
  EventLoop& loop;
  const JobDescription& job;
  const Roster& roster;
  HostSegments& segments;
  HostRouters& routers;
  RankProcesses& processes;
  CheckpointService& storage;
  std::function<std::vector<storage::PathUses>()> read_path_uses;  // see PathUseReader
};

// The time after which a copy of process images counts as stuck.
inline Duration compute_image_copy_timeout(std::uint64_t byte_count) {
  constexpr std::uint64_t kMinBytesPerSecond = 4 * kMiB;
  return std::chrono::seconds(60 + byte_count / kMinBytesPerSecond);
}

}  // namespace libra
