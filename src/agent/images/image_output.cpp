#include "agent/images/image_output.h"

#include "file_journal/file_accesses.h"
#include "file_journal/path_filter.h"

namespace libra {

std::vector<storage::PathUses> PathUseReader::read_uses(const file_journal::NodeState* state, int first_rank,
                                                        int local_rank_count) {
  std::vector<storage::PathUses> all_uses(local_rank_count);
  positions_.resize(local_rank_count);
  for (int local_index = 0; state != nullptr && local_index < local_rank_count; ++local_index) {
    const auto journal_index = static_cast<int>((first_rank + local_index) % file_journal::NodeState::kMaxRankCount);
    file_journal::FileAccesses accesses = read_file_accesses(*state, positions_[local_index], journal_index);
    accesses.written_paths.merge(accesses.changed_names);
    storage::PathUses& uses = all_uses[local_index];
    uses = {std::move(accesses.input_paths), std::move(accesses.written_paths)};
    uses.is_complete = accesses.is_complete;
    uses.apply_exclusions([state](const std::string& path) {
      return is_internal_path(*state, path.c_str()) ||
             file_journal::matches_any_pattern(path.c_str(), state->exclusions);
    });
  }
  return all_uses;
}

// The uses come first, so that an error loses none.
void ImageOutput::capture_output(int first_rank, const std::vector<storage::PathUses>& uses) {
  for (int rank = first_rank; rank < first_rank + std::ssize(uses); ++rank) {
    if (!trackers_.contains(rank))
      trackers_.try_emplace(rank, recovery_.get_carry_policy(), recovery_.get_history(rank));
    trackers_.at(rank).add_uses(uses[rank - first_rank]);
  }
  for (auto& [rank, tracker] : trackers_) {
    const storage::OutputSection section = tracker.create_section();
    CapturedOutput& output = outputs_[rank];
    output = {tracker.start_sync(), Bytes(section.get_byte_count()), tracker.take_warning(section.get_record())};
    section.copy_bytes(output.section);
  }
}

void ImageOutput::handle_confirmation() {
  for (auto& [rank, tracker] : trackers_) tracker.handle_confirmation();
}

}  // namespace libra
