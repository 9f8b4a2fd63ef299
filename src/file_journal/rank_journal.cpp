#include "file_journal/rank_journal.h"

#include "file_journal/path_filter.h"
#include "file_journal/preload_interface.h"

namespace libra::file_journal {

bool is_journal_active() { return &libra_file_journal_1 != nullptr && libra_file_journal_1.state != nullptr; }

void declare_checkpoint_calls() {
  if (is_journal_active()) libra_file_journal_1.declare_checkpoints();
}

void pass_checkpoint_boundary() {
  if (is_journal_active()) libra_file_journal_1.pass_boundary();
}

void handle_thaw() {
  if (is_journal_active()) libra_file_journal_1.handle_thaw();
}

FileAccesses read_rank_accesses(std::uint64_t& position) {
  if (!is_journal_active()) return {};
  return read_file_accesses(*libra_file_journal_1.state, position, libra_file_journal_1.local_index);
}

bool is_excluded_from_rollback(const std::string& path) {
  if (!is_journal_active()) return false;
  const NodeState& state = *libra_file_journal_1.state;
  return is_internal_path(state, path.c_str()) || matches_any_pattern(path.c_str(), state.exclusions);
}

}  // namespace libra::file_journal
