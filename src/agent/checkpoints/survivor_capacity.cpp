#include "agent/checkpoints/survivor_capacity.h"

#include <algorithm>
#include <filesystem>

#include "agent/resources/memory_headroom.h"
#include "agent/resources/rank_size_meter.h"

namespace libra {
namespace {

// A survivor may hold three checkpoints of two nodes, each with up to twice its size in fragments.
constexpr std::uint64_t kFreeBytesPerShardByte = 3 * 2 * 3;

// A quota or a single full server of a shared file system does not show in its free space.
bool shares_directory(storage::Disk& disk, const storage::NodeOptions& options, const storage::AttemptRecord& attempt,
                      int node_number) {
  const std::string path =
      format_text("{}/{}/{}/{}", options.directory, storage::format_node_name(node_number),
                  storage::format_series_name(attempt.series), storage::format_attempt_name(attempt.generation));
  return !disk.list_directory(path).empty();
}

}  // namespace

bool SurvivorCapacity::is_sufficient() const {
  return min_free_byte_count > kFreeBytesPerShardByte * max_shard_byte_count &&
         max_available_memory >= max_resident_byte_count;
}

void merge(SurvivorCapacity& capacity, SurvivorCapacity other) {
  capacity = {std::min(capacity.min_free_byte_count, other.min_free_byte_count),
              std::max(capacity.max_shard_byte_count, other.max_shard_byte_count),
              std::max(capacity.max_resident_byte_count, other.max_resident_byte_count),
              std::max(capacity.max_available_memory, other.max_available_memory)};
}

SurvivorCapacity measure_survivor_capacity(storage::Disk& disk, const storage::NodeOptions& options,
                                           const storage::AttemptRecord& attempt, const storage::Failure& failure,
                                           std::uint64_t shard_byte_count) {
  RankSizeMeter meter;
  meter.measure_running_processes();
  SurvivorCapacity capacity{
      .max_shard_byte_count = shard_byte_count,
      .max_resident_byte_count = meter.get_peak_size() * options.placement.get_local_rank_count(options.node_index)};
  if (failure.disk_errors.contains(options.get_node_number())) return capacity;
  capacity.min_free_byte_count = 0;
  storage::capture_failure([&] {
    const auto is_shared = [&](const auto& entry) { return shares_directory(disk, options, attempt, entry.first); };
    if (std::ranges::any_of(failure.disk_errors, is_shared)) return;
    std::error_code error;
    const std::uint64_t free_byte_count = std::filesystem::space(options.get_node_directory(), error).available;
    if (!error) capacity.min_free_byte_count = free_byte_count;
  });
  capacity.max_available_memory = measure_available_memory();
  return capacity;
}

}  // namespace libra
