#include "agent/images/image_output.h"

#include "file_journal/file_accesses.h"
#include "file_journal/path_filter.h"

namespace libra {
namespace {

// The ranks of a move stay frozen, so a file that is too large for a copy is its own snapshot.
storage::OutputSection carry_files_in_place(storage::OutputRecord record) {
  std::map<std::string, std::string> snapshot_paths;
  for (auto& [path, file] : record.host_files) {
    if (!std::exchange(file.is_carried, true)) snapshot_paths[path] = path;
  }
  return storage::OutputSection(std::move(record), std::move(snapshot_paths));
}

}  // namespace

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

void ImageOutput::start_tracking(const OutputRecovery& recovery, int first_rank, int end_rank) {
  const std::lock_guard lock(mutex_);
  has_snapshot_directory_ = !recovery.get_carry_policy().snapshot_directory.empty();
  for (int rank = first_rank; rank < end_rank; ++rank)
    trackers_.try_emplace(rank, recovery.get_carry_policy(), recovery.get_history(rank));
}

// The uses come first, so that an error loses none.
void ImageOutput::capture_output(const std::vector<storage::PathUses>& uses, CapturePurpose purpose,
                                 std::uint64_t memory_budget) {
  const std::lock_guard lock(mutex_);
  outputs_.clear();
  for (auto& [rank, tracker] : trackers_) tracker.add_uses(uses.at(rank - trackers_.begin()->first));
  const bool may_use_snapshots = purpose == CapturePurpose::kCheckpoint && has_snapshot_directory_;
  for (auto& [rank, tracker] : trackers_) {
    storage::OutputSection section =
        may_use_snapshots
            ? tracker.create_section({}, storage::SnapshotMode::kFrozenRanks,
                                     std::clamp<std::uint64_t>(memory_budget, kMiB, storage::kMaxCopiedByteCount))
            : tracker.create_section({}, storage::SnapshotMode::kNone,
                                     purpose == CapturePurpose::kStay ? 0 : storage::kMaxCopiedByteCount);
    if (purpose == CapturePurpose::kMove) section = carry_files_in_place(section.get_record());
    memory_budget -= std::min(memory_budget, section.get_copied_byte_count());
    CapturedOutput& output = outputs_[rank];
    output = {tracker.start_sync(), Bytes(section.get_copied_byte_count()),
              purpose == CapturePurpose::kCheckpoint ? tracker.take_warning(section.get_record()) : "",
              section.list_snapshots(0)};
    section.copy_bytes(output.section);
  }
}

CapturedOutput ImageOutput::take_output(int rank) {
  const std::lock_guard lock(mutex_);
  return std::exchange(outputs_[rank], {});
}

void ImageOutput::handle_confirmation() {
  const std::lock_guard lock(mutex_);
  for (auto& [rank, tracker] : trackers_) tracker.handle_confirmation();
}

}  // namespace libra
