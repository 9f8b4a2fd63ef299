// Seeded histories of jobs with an archive. They are interrupted at a random event or disk operation, lose power and
// all of D, find the archive full, omit it, and go back to earlier checkpoints.
#include <gtest/gtest.h>

#include "simulation/framework/seeds.h"
#include "simulation/storage/disk_array.h"
#include "simulation/storage/evolving_state.h"
#include "simulation/storage/promise_checker.h"
#include "simulation/storage/simulated_attempt.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 300;
constexpr int kJobCount = 25;
constexpr int kRankCount = 4;
constexpr std::uint32_t kBlockSize = 16;
constexpr const char* kArchiveDirectory = "/shared";

class ArchiveScenario final : private ArchiveExecutor {
 public:
  ArchiveScenario(std::uint64_t seed, Coverage& coverage, bool has_unchanged_pages)
      : seed_(seed), has_unchanged_pages_(has_unchanged_pages), random_(seed), coverage_(coverage) {
    for (const char* directory : {"/local", kArchiveDirectory}) disk_.create_directory(directory);
    disk_.sync_directory("");
  }

  void run_jobs() {
    for (int index = 0; index < kJobCount && !is_lost_; ++index) {
      run_job();
      disk_.lose_power(random_);
      check_kept_checkpoints_share_no_file();
      if (steps_.empty() || draw(4) != 0) continue;
      disk_.restore_snapshot("local", std::make_shared<Inode>(Inode{.is_directory = true}));
      is_wiped_ = true;
    }
  }

 private:
  int draw(std::size_t limit) { return draw_below(random_, limit); }
  int get_node_count() const { return options_.placement.get_node_count(); }

  Bytes create_shard(std::int64_t step, int rank) const {
    return has_unchanged_pages_ ? create_evolving_shard(seed_, step, rank)
                                : encode(std::tuple(step, rank, step * rank));
  }
  // Those shards take about this many times the operations.
  int get_size_factor() const { return has_unchanged_pages_ ? 10 : 1; }

  void count_operation() {
    if (--remaining_operation_count_ == 0) throw Interruption{};
  }

  bool intercept_operation(DiskOperation operation, const std::string& path) {
    count_operation();
    const bool needs_space = operation == DiskOperation::kCreate || operation == DiskOperation::kWrite;
    if (path.starts_with(kArchiveDirectory) && path.find(kLinkPrefix) != std::string::npos)
      ++coverage_["link in the archive"];
    if (needs_space && path.starts_with(kArchiveDirectory) && --archive_capacity_ < 0)
      throw_error(ErrorClass::kNoSpace, "cannot write {}: No space left on device", path);
    return true;
  }

  // A queue of its own lets a task take any time relative to the saves.
  void run_task(const std::string& directory, ArchiveTask task, std::function<void(Outcome)> handler) override {
    attempt_->post_task(get_node_count() + draw(4), [this, directory, task, handler] {
      ArchiveStore store(disk_, directory, [] {});
      handler(capture_failure([&] { task(store); }));
    });
  }

  void select_options() {
    options_ = {"/local", steps_.empty() ? StartMode::kResumeOrStart : StartMode::kResume, random_(), 1,
                0,        Placement::create_even(kRankCount, 1 + draw(kRankCount)),        kBlockSize};
    options_.command = {"model"};
    if (has_unchanged_pages_) enable_small_pages(options_);
    if (is_refused_) {
      options_.rollback.allows_older = true;
    } else if (!is_wiped_ && has_saved_ && steps_.size() > 1 && draw(6) == 0) {
      options_.rollback.step = *std::next(steps_.rbegin());
    }
    if (is_wiped_ || options_.rollback.is_set() || draw(6) != 0) options_.archive_directory = kArchiveDirectory;
  }

  void run_job() {
    select_options();
    const bool was_sealed = std::exchange(is_sealed_, false);
    const bool is_full = draw(5) == 0;
    archive_capacity_ = is_full ? draw(30 * get_size_factor()) : std::numeric_limits<std::int64_t>::max();
    remaining_operation_count_ = draw(2) == 0 ? 1 + draw(300 * get_size_factor() * get_node_count()) : 0;
    first_step_ = end_step_;
    end_step_ += draw(has_unchanged_pages_ ? 7 : 4);
    refusal_text_.clear();
    final_outcomes_.clear();
    ended_node_count_ = 0;
    has_started_ranks_ = false;
    if (options_.rollback.step) allowed_steps_.insert(*options_.rollback.step);
    if (options_.rollback.allows_older) allowed_steps_.insert(steps_.begin(), steps_.end());
    try {
      run_attempt();
      refusal_text_.empty() ? check_job_end(is_full) : check_refusal(was_sealed);
    } catch (const Interruption&) {
      may_have_adopted_ |= !has_started_ranks_ && !options_.rollback.step && has_unconfirmed_save();
      ++coverage_[has_started_ranks_ ? "interrupted job" : "interrupted recovery"];
    }
  }

  void run_attempt() {
    attempt_.emplace(random_);
    caches_.assign(get_node_count(), {});
    for (int index = 0; index < get_node_count(); ++index) {
      options_.node_index = index;
      attempt_->add_node(disk_, options_, caches_[index], this);
      attempt_->post_task(index, [this, index] {
        attempt_->get_node(index).start_recovery(
            {}, {std::bind_front(&ArchiveScenario::handle_recovery, this, index), [](const Outcome&) {}});
      });
    }
    while (attempt_->run_next_event()) count_operation();
  }

  void check_job_end(bool is_full) {
    check_promise(ended_node_count_ == get_node_count(), "only {} nodes have ended", ended_node_count_);
    if (options_.archive_directory.empty()) return void(++coverage_["job without the archive"]);
    check_promise(std::ssize(final_outcomes_) == get_node_count(), "{} nodes have a result", final_outcomes_.size());
    is_sealed_ = !final_outcomes_.front();
    check_promise(is_sealed_ || is_full, "the last copy failed: {}", is_sealed_ ? "" : final_outcomes_.front()->text);
    ++coverage_[is_sealed_ ? "seal" : "failed last copy"];
  }

  void check_kept_checkpoints_share_no_file() {
    const Inventory inventory = ArchiveStore(disk_, kArchiveDirectory, [] {}).scan_records();
    for (const auto& [id, series] : inventory.series) {
      const Version last_version = series.get_last_version();
      const auto previous =
          last_version != 0 ? series.find_previous_checkpoint(series.commits.at(last_version)) : std::nullopt;
      if (!previous) continue;
      std::set<std::shared_ptr<Inode>> last_inodes = list_archived_inodes(id, last_version);
      std::set<std::shared_ptr<Inode>> previous_inodes = list_archived_inodes(id, previous->version);
      last_inodes.merge(previous_inodes);
      check_promise(previous_inodes.empty(), "step {} shares a file with the next checkpoint", previous->step);
    }
  }

  std::set<std::shared_ptr<Inode>> list_archived_inodes(SeriesId series, Version version) {
    const std::string path = get_checkpoint_path(join_path(kArchiveDirectory, kArchiveName), series, version);
    std::set<std::shared_ptr<Inode>> inodes;
    for (const std::string& name : disk_.list_directory(path)) inodes.insert(disk_.get_inode(join_path(path, name)));
    return inodes;
  }

  bool has_unconfirmed_save() const { return !steps_.empty() && *allowed_steps_.rbegin() > *steps_.rbegin(); }

  void check_refusal(bool was_sealed) {
    // The adopted save has displaced the requested step, so the next resume must use it and no other.
    if (options_.rollback.step && may_have_adopted_) return record_adoption();
    check_promise(is_wiped_ && !was_sealed, "a refusal although the checkpoint exists: {}", refusal_text_);
    is_lost_ = std::exchange(is_refused_, true);
    ++coverage_["refusal"];
  }

  void record_adoption() {
    const std::string kept_steps = format_text(" {}, {}", *steps_.rbegin(), *allowed_steps_.rbegin());
    // An interrupted deletion of the displaced step may have left one of its commit records.
    const bool is_partly_deleted = refusal_text_.starts_with(
        format_text("cannot resume: the checkpoint of step {} is missing", *options_.rollback.step));
    check_promise(refusal_text_.ends_with(kept_steps) || is_partly_deleted,
                  "a refusal that does not end with the steps{}: {}", kept_steps, refusal_text_);
    check_adoption_is_recorded();
    has_saved_ = false;
    record_step(*allowed_steps_.rbegin());
  }

  // Only the decision to resume from the unconfirmed save allows the deletion, and the confirmed step must stay.
  void check_adoption_is_recorded() {
    Inventory inventory;
    for (const std::string& name : disk_.list_directory(options_.directory))
      inventory.scan_node_directory(disk_, join_path(options_.directory, name));
    const auto has_adopted = [this](const auto& entry) {
      const SeriesInventory& series = entry.second;
      const std::vector<Version> versions = series.list_valid_versions();
      return versions.size() >= 2 && series.void_range.base == versions[0] &&
             series.commits.at(versions[0]).step == *allowed_steps_.rbegin() &&
             series.commits.at(versions[1]).step == *steps_.rbegin();
    };
    check_promise(std::ranges::any_of(inventory.series, has_adopted), "a refusal without an adopted save: {}",
                  refusal_text_);
  }

  void handle_recovery(int node_index, const std::optional<Refusal>& refusal) {
    if (refusal) return void(refusal_text_ = refusal->failure.text);
    StorageNode& node = attempt_->get_node(node_index);
    if (!std::exchange(has_started_ranks_, true)) {
      if (is_wiped_) ++coverage_[is_refused_ ? "resume from an unsealed archive" : "resume from a sealed archive"];
      if (is_wiped_ && !node.get_checkpoint()->layering.bases.empty()) ++coverage_["layers from the archive"];
      if (options_.rollback.step) ++coverage_["rollback"];
      is_wiped_ = is_refused_ = has_saved_ = false;
      record_step(node.get_checkpoint() ? node.get_checkpoint()->step : 0);
    }
    if (node.get_checkpoint()) check_shards(node);
    const auto record_outcome = [this](const Outcome& failure) { final_outcomes_.push_back(failure); };
    if (!options_.archive_directory.empty())
      node.get_archive().start({[](const Failure&) {}, [] {}, record_outcome, [] {}});
    post_save(node_index, first_step_);
  }

  void record_step(std::int64_t step) {
    check_promise(allowed_steps_.contains(step), "a job uses step {}, but step {} was confirmed", step,
                  steps_.empty() ? 0 : *steps_.rbegin());
    allowed_steps_ = {step};
    may_have_adopted_ = false;
    steps_.erase(steps_.upper_bound(step), steps_.end());
    if (step != 0) steps_.insert(step);
  }

  void check_shards(StorageNode& node) {
    const CommitRecord& checkpoint = *node.get_checkpoint();
    for (int rank = node.get_options().get_first_rank(); rank < node.get_options().get_end_rank(); ++rank) {
      const std::string path = node.get_store().get_shard_path(checkpoint.version, rank);
      check_promise(read_shard(disk_, path) == create_shard(checkpoint.step, rank), "{} has wrong bytes", path);
    }
  }

  void post_save(int node_index, std::int64_t step) {
    attempt_->post_task(node_index, [this, node_index, step] {
      if (step == end_step_) return end_node();
      allowed_steps_.insert(step);
      std::vector<RankShard> shards;
      for (int rank = 0; rank < kRankCount; ++rank) {
        if (options_.placement.get_node_index(rank) != node_index) continue;
        const Bytes shard = create_shard(step, rank);
        shards.push_back({{.step_ranks = {{step, rank}}}, create_memory_reader("state", shard), shard.size()});
      }
      attempt_->get_node(node_index).start_save(shards, [this, node_index, step](const SaveVerdict& verdict) {
        check_promise(!verdict.failure, "the save of step {} failed", step);
        if (!steps_.contains(step)) record_step(step);
        has_saved_ = true;
        post_save(node_index, step + 1);
      });
    });
  }

  void end_node() {
    if (++ended_node_count_ < get_node_count() || options_.archive_directory.empty()) return;
    for (int index = 0; index < get_node_count(); ++index) {
      attempt_->post_task(index, [this, index] { attempt_->get_node(index).get_archive().finish(); });
      attempt_->post_task(index, [this, index] { attempt_->get_node(index).get_archive().report_liveness(); });
    }
  }

  std::uint64_t seed_;
  bool has_unchanged_pages_;
  Random random_;
  Coverage& coverage_;
  std::int64_t remaining_operation_count_ = 0;                                // until the interruption; zero means none
  std::int64_t archive_capacity_ = std::numeric_limits<std::int64_t>::max();  // in operations
  SimulatedDisk disk_{std::bind_front(&ArchiveScenario::intercept_operation, this)};

  std::set<std::int64_t> steps_;             // those that were confirmed or resumed from, and not given up
  std::set<std::int64_t> allowed_steps_{0};  // for the next resume; 0 is no checkpoint
  bool has_saved_ = false;                   // since the last recovery, so the step before is kept
  bool may_have_adopted_ = false;            // an interrupted recovery may have selected an unconfirmed, complete save
  bool is_wiped_ = false;
  bool is_sealed_ = false;
  bool is_refused_ = false;
  bool is_lost_ = false;  // even --allow-older-checkpoint was refused

  NodeOptions options_;
  std::vector<AgentCache> caches_;
  std::optional<SimulatedAttempt> attempt_;
  std::int64_t first_step_ = 1;
  std::int64_t end_step_ = 1;
  std::string refusal_text_;
  std::vector<Outcome> final_outcomes_;
  int ended_node_count_ = 0;
  bool has_started_ranks_ = false;
};

TEST(ArchiveSimulation, NeverTakesAStaleArchiveForTheLastCheckpoint) {
  Coverage coverage;
  simulation::run_seeds(kDefaultSeedCount,
                        [&](std::uint64_t seed) { ArchiveScenario(seed, coverage, false).run_jobs(); });
  if (simulation::read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) < kDefaultSeedCount) return;
  for (const char* event :
       {"interrupted job", "interrupted recovery", "job without the archive", "seal", "failed last copy", "refusal",
        "resume from an unsealed archive", "resume from a sealed archive", "rollback"}) {
    EXPECT_GT(coverage[event], 0) << event;
  }
}

TEST(ArchiveSimulation, RestoresCheckpointsThatShareFiles) {
  constexpr std::uint64_t kSeedCount = simulation::kIsSanitized ? 25 : 40;
  Coverage coverage;
  simulation::run_seeds(kSeedCount, [&](std::uint64_t seed) { ArchiveScenario(seed, coverage, true).run_jobs(); });
  if (simulation::read_setting("LIBRA_SIMULATION_SEED_COUNT", kSeedCount) < kSeedCount) return;
  for (const char* event :
       {"interrupted job", "failed last copy", "rollback", "link in the archive", "layers from the archive"})
    EXPECT_GT(coverage[event], 0) << event;
}

}  // namespace
}  // namespace libra::storage
