#include "tool/checkpoints_command.h"

#include <algorithm>

#include "base/rank_list.h"
#include "storage/block_reader.h"
#include "storage/copy_map.h"
#include "storage/inventory.h"
#include "storage/posix_disk.h"

namespace libra {
namespace {

using storage::join_path;

bool is_name_below_node(const std::string& name) {
  return storage::parse_series_name(name) || storage::parse_checkpoint_name(name) || storage::parse_shard_name(name);
}

class CheckpointVerifier {
 public:
  CheckpointVerifier(const std::string& directory, std::ostream& output) : output_(output) {
    for (const std::string& name : disk_.list_directory(directory)) {
      if (storage::parse_node_name(name)) node_directories_.push_back(join_path(directory, name));
    }
    if (node_directories_.empty() && std::ranges::any_of(disk_.list_directory(directory), is_name_below_node)) {
      throw_error(ErrorClass::kArgument,
                  "D={} is inside a checkpoint directory; pass the job's --checkpoint-dir, which holds node-I",
                  directory);
    }
  }

  // Returns the number of series that have a checkpoint.
  int verify_all_series() {
    storage::Inventory inventory;
    for (const std::string& directory : node_directories_) inventory.scan_node_directory(disk_, directory);
    for (const storage::SeriesId id : inventory.list_discarded_series()) inventory.series.erase(id);
    std::erase_if(inventory.series, [](const auto& entry) { return !entry.second.has_checkpoint(); });
    for (const auto& [id, series] : inventory.series) verify_series(id, series);
    if (inventory.series.size() > 1) report_problem("conflicting job ids: --resume needs the checkpoints of one job");
    return static_cast<int>(inventory.series.size());
  }

  bool has_problem() const { return has_problem_; }

 private:
  void verify_series(storage::SeriesId id, const storage::SeriesInventory& series) {
    output_ << storage::format_series_name(id) << '\n';
    if (series.conflict) report_problem(series.conflict->text);
    if (const std::optional<std::string> damage = series.find_lost_commit()) {
      report_problem("the last checkpoint has no intact commit record: " + *damage);
    }
    const std::vector<storage::Version> versions = series.list_valid_versions();
    for (const storage::Version version : versions) {
      const bool is_complete = verify_checkpoint(series.commits.at(version));
      has_problem_ |= !is_complete && version == versions.front();
    }
  }

  // Returns whether every rank has an intact copy.
  bool verify_checkpoint(const storage::CommitRecord& commit) {
    std::vector<int> copy_counts(commit.shards.size());
    std::vector<std::string> damage_texts;
    for (const std::string& directory : node_directories_) verify_copies(directory, commit, copy_counts, damage_texts);
    std::uint64_t byte_count = 0;
    for (const storage::ShardDigest& shard : commit.shards) byte_count += shard.byte_count;
    output_ << format_text("  {}: step {}, {} ranks, {} bytes: {}\n", storage::format_checkpoint_name(commit.version),
                           commit.step, commit.get_rank_count(), byte_count, describe_copies(copy_counts));
    for (const std::string& text : damage_texts) report_problem("    " + text);
    return std::count(copy_counts.begin(), copy_counts.end(), 0) == 0;
  }

  void verify_copies(const std::string& directory, const storage::CommitRecord& commit, std::vector<int>& copy_counts,
                     std::vector<std::string>& damage_texts) {
    const std::string path = storage::get_checkpoint_path(directory, commit.series, commit.version);
    const auto verify_file = [&](const auto& read_file) {
      if (const storage::Outcome damage = storage::capture_failure(read_file)) damage_texts.push_back(damage->text);
    };
    if (std::ranges::count(disk_.list_directory(path), storage::kCommitFileName) > 0) {
      verify_file([&] { storage::read_commit_record(disk_, path, commit.series, commit.version); });
    }
    for (const int rank : storage::list_stored_ranks(disk_, path, commit.get_rank_count())) {
      verify_file([&] {
        storage::BlockReader reader(disk_.open_file(join_path(path, storage::format_shard_name(rank))),
                                    commit.shards[rank], commit.block_size);
        while (!reader.is_at_end()) reader.read_block();
        ++copy_counts[rank];
      });
    }
  }

  static std::string describe_copies(const std::vector<int>& copy_counts) {
    std::map<int, std::vector<int>> ranks_by_count;
    for (std::size_t rank = 0; rank < copy_counts.size(); ++rank)
      ranks_by_count[copy_counts[rank]].push_back(static_cast<int>(rank));
    const auto& [min_count, ranks] = *ranks_by_count.begin();
    if (min_count == 0) return "incomplete, missing " + format_rank_list(ranks);
    if (min_count == 1) return "complete, one copy of " + format_rank_list(ranks);
    return "complete, two copies of every rank";
  }

  void report_problem(const std::string& text) {
    output_ << text << '\n';
    has_problem_ = true;
  }

  storage::PosixDisk disk_;
  std::ostream& output_;
  std::vector<std::string> node_directories_;
  bool has_problem_ = false;
};

}  // namespace

int run_checkpoints_command(const std::string& directory, std::ostream& output) {
  CheckpointVerifier verifier(directory, output);
  if (verifier.verify_all_series() == 0) output << "no checkpoint in " << directory << '\n';
  return verifier.has_problem() ? 1 : 0;
}

}  // namespace libra
