#include "file_journal/file_accesses.h"

#include "file_journal/access_ring.h"

namespace libra::file_journal {
namespace {

std::set<std::string>& select_paths(FileAccesses& accesses, AccessKind kind) {
  if (kind == AccessKind::kInput) return accesses.input_paths;
  return kind == AccessKind::kWrittenFile ? accesses.written_paths : accesses.changed_names;
}

}  // namespace

FileAccesses read_file_accesses(const NodeState& state, std::uint64_t& position, std::optional<int> local_index) {
  FileAccesses accesses;
  const std::uint64_t first_position = std::max(position, state.first_access_position);
  position = visit_accesses(state, position, [&](const AccessHeader& header, std::string_view path) {
    if (!local_index || static_cast<int>(header.local_index) == *local_index)
      select_paths(accesses, header.kind).emplace(path);
  });
  accesses.is_complete = state.access_position.load() - first_position <= NodeState::kRingSize;
  return accesses;
}

}  // namespace libra::file_journal
