// The shared memory through which an agent controls the journal in all processes of its ranks, for one attempt.
// It starts as zeros. This header depends on no library, because the preloaded library uses it.
#pragma once

#include <linux/limits.h>

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "file_journal/interval.h"

namespace libra::file_journal {

// "DESCRIPTOR:LOCAL_INDEX". Every descendant of a rank inherits the variable and the descriptor.
inline constexpr const char* kStateVariable = "LIBRA_JOURNAL";
inline constexpr const char* kStateFileName = "libra-journal";

enum class AccessKind : std::uint16_t {
  kInput,        // a regular file was opened for reading only, before the rank's first boundary
  kWrittenFile,  // a regular file was created, written or truncated, or has got this name
  kChangedName,  // any other name was created or removed
};

// In the ring it is followed by the path, and padded to a multiple of its own size.
struct AccessHeader {
  std::atomic<std::uint64_t> end_position;  // stored last
  std::uint16_t path_size;
  AccessKind kind;
  std::uint32_t local_index;
};

struct RankState {
  std::atomic<std::uint32_t> boundary;  // the last one that the rank has passed
  std::atomic<std::uint32_t> input_count;
};

struct NodeState {
  static constexpr std::uint64_t kMagic = 0x315453'4a41'52424c;
  static constexpr std::size_t kMaxRankCount = 16384;
  static constexpr std::uint32_t kMaxInputCount = 256;  // per rank
  static constexpr std::size_t kRingSize = 16 << 20;

  std::uint64_t magic;
  std::uint64_t series;
  std::uint32_t generation;
  std::uint32_t node_index;
  // Every rank of the job has passed this boundary.
  std::atomic<std::uint32_t> common_boundary;
  // Whether the job takes images or makes checkpoint calls, so that its start counts as a checkpoint.
  std::atomic<bool> has_checkpoints;
  std::atomic<bool> has_checkpoint_calls;
  // All paths are canonical.
  char working_directory[PATH_MAX];
  char checkpoint_directory[PATH_MAX];
  char exclusions[8 * PATH_MAX];  // see path_filter.h
  RankState ranks[kMaxRankCount];
  // It exceeds the positions of earlier attempts, which a process that has moved still holds.
  std::uint64_t first_access_position;
  // That plus the bytes that have been reserved in the ring. An entry that starts in the ring continues beyond its end.
  std::atomic<std::uint64_t> access_position;
  alignas(sizeof(AccessHeader)) std::byte access_ring[kRingSize + sizeof(AccessHeader) + PATH_MAX];

  Interval get_interval(int local_index) const { return {generation, ranks[local_index].boundary.load()}; }
};

}  // namespace libra::file_journal
