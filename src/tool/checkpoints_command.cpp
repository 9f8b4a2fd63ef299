#include "tool/checkpoints_command.h"

#include "base/rank_list.h"
#include "tool/checkpoint_directory.h"

namespace libra {
namespace {

class CheckpointLister {
 public:
  CheckpointLister(const std::string& directory, std::ostream& output) : directory_(directory), output_(output) {}

  // Returns the number of series that have a checkpoint.
  int list_all_series() {
    for (const auto& [id, series] : directory_.get_series()) list_series(id, series);
    if (directory_.get_series().size() > 1)
      report_problem("conflicting job ids: --resume needs the checkpoints of one job");
    return static_cast<int>(directory_.get_series().size());
  }

  bool has_problem() const { return has_problem_; }

 private:
  void list_series(storage::SeriesId id, const storage::SeriesInventory& series) {
    output_ << storage::format_series_name(id);
    if (directory_.is_archive())
      output_ << (series.is_sealed() ? ": sealed archive" : ": unsealed archive, a later checkpoint may exist");
    output_ << '\n';
    if (series.conflict) report_problem(series.conflict->text);
    if (const std::optional<std::string> damage = series.find_lost_commit()) {
      report_problem("the last checkpoint has no intact commit record: " + *damage);
    }
    for (const auto& [generation, text] : series.damaged_attempts) report_problem("  " + text);
    const std::vector<storage::Version> versions = series.list_valid_versions();
    for (const storage::Version version : versions) {
      const bool is_complete = list_checkpoint(series.commits.at(version));
      has_problem_ |= !is_complete && version == versions.front();
    }
    for (const auto& [version, text] : series.damaged_commits) {
      if (versions.empty() || version > versions.front() || series.commits.contains(version) || series.is_void(version))
        continue;
      for (const std::string& damage : directory_.verify_checkpoint({id, version}).damage_texts)
        report_problem(format_text("  {}: {}", storage::format_checkpoint_name(version), damage));
    }
    list_other_continuations(series);
    for (const storage::Version version : series.list_retained_versions()) {
      if (!series.commits.contains(version)) continue;
      const storage::CommitRecord& commit = series.commits.at(version);
      output_ << format_text("  {}: {}, given up; --resume-from {} returns to it until the next save\n",
                             storage::format_checkpoint_name(version), commit.describe(), commit.step);
    }
  }

  // The confirmed checkpoints that a job without their disks has voided, and that no rollback has given up.
  void list_other_continuations(const storage::SeriesInventory& series) {
    for (const auto& [version, commit] : series.commits) {
      const bool is_voided = series.confirmed_versions.contains(version) && series.void_range.contains(version) &&
                             !series.rollbacks.contains(version);
      if (!is_voided && !series.has_continued_after_rollback(commit)) continue;
      output_ << format_text("  {}: {}, of another continuation; a resume from these disks does not use it\n",
                             storage::format_checkpoint_name(version), commit.describe());
      has_problem_ |= version > series.get_last_version();
    }
  }

  // Returns false if the checkpoint is kept and a rank's shard cannot be read.
  bool list_checkpoint(const storage::CommitRecord& commit) {
    const VerifiedCheckpoint checkpoint = directory_.verify_checkpoint(commit);
    if (directory_.is_superseded(commit)) {
      output_ << format_text("  {}: {}, replaced by a later save during this listing\n",
                             storage::format_checkpoint_name(commit.version), commit.describe());
      return true;
    }
    std::map<int, std::vector<int>> ranks_by_loss_count;
    std::uint64_t byte_count = 0;
    for (int rank = 0; rank < commit.get_rank_count(); ++rank) {
      ranks_by_loss_count[checkpoint.count_tolerated_disk_losses(commit, rank)].push_back(rank);
      byte_count += commit.shards[rank].byte_count;
    }
    const auto& [shard_loss_count, ranks] = *ranks_by_loss_count.begin();
    const int loss_count = std::min(shard_loss_count, std::max(checkpoint.commit_record_count - 1, 0));
    output_ << format_text("  {}: {}, {} ranks, {} bytes: {}\n", storage::format_checkpoint_name(commit.version),
                           commit.describe(), commit.get_rank_count(), byte_count,
                           loss_count < 0            ? "incomplete, missing " + format_rank_list(ranks)
                           : directory_.is_archive() ? "complete"
                                                     : "complete, " + storage::describe_redundancy(loss_count));
    for (const std::string& text : checkpoint.damage_texts) report_problem("    " + text);
    return loss_count >= 0;
  }

  void report_problem(const std::string& text) {
    output_ << text << '\n';
    has_problem_ = true;
  }

  CheckpointDirectory directory_;
  std::ostream& output_;
  bool has_problem_ = false;
};

}  // namespace

int run_checkpoints_command(const std::string& directory, std::ostream& output) {
  CheckpointLister lister(directory, output);
  if (lister.list_all_series() == 0) output << "no checkpoint in " << directory << '\n';
  return lister.has_problem() ? 1 : 0;
}

}  // namespace libra
