#include "agent/output/journal_position.h"

namespace libra {
namespace {

// An archive that fails or lags further behind must not make the journal fill the disk.
constexpr std::size_t kMaxRetainedCheckpointCount = 8;

file_journal::Interval get_boundary(storage::Version version) {
  return {storage::get_generation(version), storage::get_save_number(version)};
}

}  // namespace

JournalPosition JournalPositionTracker::compute_position() {
  const storage::AttemptRecord& attempt = node_.get_store().get_attempt();
  JournalPosition position{attempt.series, attempt.generation, {}, {}, node_.get_save_number()};
  if (const std::optional<storage::CommitRecord>& checkpoint = node_.get_checkpoint()) {
    std::map<std::uint32_t, std::uint32_t>& boundaries = position.history.last_boundaries;
    for (const auto& [version, job_id] : checkpoint->ancestors)
      boundaries[storage::get_generation(version)] = storage::get_save_number(version);
    boundaries[storage::get_generation(checkpoint->version)] = storage::get_save_number(checkpoint->version);
    position.history.is_complete = checkpoint->has_all_ancestors();
    const std::set<storage::Version>& retained_versions = attempt.rollbacks.retained_versions;
    position.has_later_checkpoint = retained_versions.upper_bound(checkpoint->version) != retained_versions.end();
    position.oldest_boundary = get_boundary(select_oldest_version());
  }
  return position;
}

storage::Version JournalPositionTracker::select_oldest_version() {
  const storage::Version version = node_.get_checkpoint()->version;
  const storage::Version local_version = node_.get_previous_version().value_or(version);
  if (node_.get_options().archive_directory.empty() || !node_.get_previous_version()) return local_version;
  if (recent_versions_.empty() || recent_versions_.back() != version) recent_versions_.push_back(version);
  if (recent_versions_.size() > kMaxRetainedCheckpointCount) recent_versions_.pop_front();
  if (const storage::Version archived = node_.get_archive().get_archived_version(); archived != archived_.second)
    archived_ = {archived_.second, archived};
  const storage::Version limit = recent_versions_.size() < kMaxRetainedCheckpointCount ? 0 : recent_versions_.front();
  return std::min(local_version, std::max(archived_.first, limit));
}

}  // namespace libra
