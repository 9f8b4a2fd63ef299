// The process's connection to the NodeState of its agent.
#pragma once

#include <string_view>

#include "file_journal/preload_interface.h"

namespace libra::file_journal {

// Maps the state that kStateVariable names, and returns whether there is one.
bool attach_to_node();

inline NodeState& get_node_state() { return *libra_file_journal_1.state; }
inline RankState& get_rank_state() { return get_node_state().ranks[libra_file_journal_1.local_index]; }
inline Interval get_current_interval() { return get_node_state().get_interval(libra_file_journal_1.local_index); }

// Generations start at 1, so the key is never below 2^32.
inline std::uint64_t get_interval_key(Interval interval) {
  return std::uint64_t{interval.generation} << 32 | interval.boundary;
}

// Whether changes to the canonical `path` are undone.
bool is_journaled_path(const char* path);
// Adds an entry for read_file_accesses.
void list_access(AccessKind kind, std::string_view path);

}  // namespace libra::file_journal
