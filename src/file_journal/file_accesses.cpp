#include "file_journal/file_accesses.h"

#include "base/bytes.h"

namespace libra::file_journal {
namespace {

// An entry that is still incomplete when so many bytes follow it belongs to a killed process.
constexpr std::uint64_t kMaxIncompleteDistance = kMiB;

std::set<std::string>& select_paths(FileAccesses& accesses, AccessKind kind) {
  if (kind == AccessKind::kInput) return accesses.input_paths;
  return kind == AccessKind::kWrittenFile ? accesses.written_paths : accesses.changed_names;
}

}  // namespace

FileAccesses read_file_accesses(const NodeState& state, std::uint64_t& position, std::optional<int> local_index) {
  FileAccesses accesses;
  const std::uint64_t first_position = position;
  const std::uint64_t end = state.access_position.load();
  position = end;
  for (std::uint64_t next = std::max(first_position, end - std::min<std::uint64_t>(end, NodeState::kRingSize));
       next < end;) {
    const auto& header = *reinterpret_cast<const AccessHeader*>(state.access_ring + next % NodeState::kRingSize);
    const std::uint64_t entry_end = header.end_position.load();
    const std::size_t path_size = header.path_size;
    if (path_size >= PATH_MAX || entry_end != next + round_up(sizeof header + path_size, sizeof header)) {
      if (end - next < kMaxIncompleteDistance) position = std::min(position, next);
      next += sizeof header;
      continue;
    }
    if (!local_index || static_cast<int>(header.local_index) == *local_index)
      select_paths(accesses, header.kind).emplace(reinterpret_cast<const char*>(&header + 1), path_size);
    next = entry_end;
  }
  accesses.is_complete = state.access_position.load() - first_position <= NodeState::kRingSize;
  return accesses;
}

}  // namespace libra::file_journal
