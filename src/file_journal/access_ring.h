// The entries of NodeState::access_ring. This code allocates no memory.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/bytes.h"
#include "file_journal/node_state.h"

namespace libra::file_journal {

constexpr std::size_t compute_entry_size(std::size_t path_size) {
  return round_up(sizeof(AccessHeader) + path_size, sizeof(AccessHeader));
}

// `path` is shorter than PATH_MAX.
inline void append_access(NodeState& state, AccessKind kind, std::uint32_t local_index, std::string_view path) {
  const std::size_t size = compute_entry_size(path.size());
  const std::uint64_t position = state.access_position.fetch_add(size);
  auto& header = *reinterpret_cast<AccessHeader*>(state.access_ring + position % NodeState::kRingSize);
  header.path_size = path.size();
  header.kind = kind;
  header.local_index = local_index;
  std::memcpy(reinterpret_cast<char*>(&header + 1), path.data(), path.size());
  header.end_position = position + size;
}

// Calls `visit` with the header and the path of each complete entry from `position` on. Returns the position for the
// next call, which repeats the entries from the first incomplete one.
template <typename Visit>
std::uint64_t visit_accesses(const NodeState& state, std::uint64_t position, const Visit& visit) {
  // An entry that is still incomplete when so many bytes follow it belongs to a killed process.
  constexpr std::uint64_t kMaxIncompleteDistance = kMiB;
  const std::uint64_t end = state.access_position.load();
  std::uint64_t next_position = end;
  position = std::max(position, state.first_access_position);
  for (position = std::max(position, end - std::min<std::uint64_t>(end, NodeState::kRingSize)); position < end;) {
    const auto& header = *reinterpret_cast<const AccessHeader*>(state.access_ring + position % NodeState::kRingSize);
    const std::uint64_t entry_end = header.end_position.load();
    const std::size_t path_size = header.path_size;
    if (path_size < PATH_MAX && entry_end == position + compute_entry_size(path_size)) {
      visit(header, std::string_view(reinterpret_cast<const char*>(&header + 1), path_size));
      position = entry_end;
    } else {
      if (end - position < kMaxIncompleteDistance) next_position = std::min(next_position, position);
      position += sizeof header;
    }
  }
  return next_position;
}

}  // namespace libra::file_journal
