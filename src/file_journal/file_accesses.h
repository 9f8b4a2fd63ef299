// The files that the processes of a node's ranks have used. Both the ranks and their agent can read the list.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "file_journal/node_state.h"

namespace libra::file_journal {

// The paths are absolute, include those of --rollback-exclude, and may no longer exist.
struct FileAccesses {
  std::set<std::string> input_paths;
  std::set<std::string> written_paths;  // a file is listed again in each interval in which it is written
  std::set<std::string> changed_names;
  // False if the node has listed more than NodeState::kRingSize bytes, about 200,000 paths, since `position`.
  bool is_complete = true;
};

// Returns the accesses from `position` on, which starts at 0, and advances it. Without `local_index` they are those of
// all ranks.
FileAccesses read_file_accesses(const NodeState& state, std::uint64_t& position, std::optional<int> local_index);

}  // namespace libra::file_journal
