#include "agent/moves/move_storage_state.h"

#include "storage/program_file_store.h"

namespace libra {

// The records come first, so that an interrupted copy looks like a disk that has lost files.
MoveStorageState describe_move_storage(int node_number, const JournalPosition& position,
                                       const CheckpointSummary& checkpoint,
                                       const std::optional<RedundancyStatus>& redundancy) {
  using storage::join_path;
  const storage::Version version = checkpoint.version;
  MoveStorageState state{position.generation,
                         storage::get_generation(version),
                         {},
                         checkpoint.image_nodes.has_value(),
                         redundancy.value_or(RedundancyStatus())};
  const std::string node_path = storage::format_node_name(node_number);
  const std::string series_path = join_path(node_path, storage::format_series_name(position.series));
  state.attempt_path = join_path(series_path, storage::format_attempt_name(position.generation));
  state.program_files_path = storage::get_program_files_path(node_path, position.series);
  if (version == 0) return state;
  const std::string checkpoint_path = storage::get_checkpoint_path(node_path, position.series, version);
  state.checkpoint_paths = {join_path(state.attempt_path, storage::kAttemptFileName),
                            join_path(checkpoint_path, storage::kCommitFileName), checkpoint_path,
                            state.program_files_path};
  return state;
}

}  // namespace libra
