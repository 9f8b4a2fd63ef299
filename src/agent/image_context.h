#pragma once

#include "agent/checkpoint_service.h"
#include "agent/host_routers.h"
#include "agent/rank_processes.h"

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
