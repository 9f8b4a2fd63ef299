#include "simulation/storage/scenario.h"

#include "simulation/storage/disk_array.h"
#include "simulation/storage/evolving_state.h"
#include "simulation/storage/promise_checker.h"
#include "simulation/storage/simulated_attempt.h"
#include "storage/redundancy_state.h"

namespace libra::storage {
namespace {

constexpr std::uint32_t kBlockSize = 32;
constexpr std::size_t kWindowBlockCount = 2;
// About the number of events and disk operations of one node in one save.
constexpr int kOperationsPerSave = 80;

// Whole blocks, then a partial one; the size and the bytes differ between steps and ranks. Some shards are empty.
Bytes create_changing_shard(std::int64_t step, int rank) {
  if ((step + rank) % 11 == 0) return {};
  Bytes shard = encode(std::pair(step, rank));
  shard.resize(shard.size() + 20 * ((step + rank) % 7), static_cast<std::byte>(step * 31 + rank));
  return shard;
}

class Scenario {
 public:
  Scenario(const ScenarioOptions& options, Coverage& coverage)
      : seed_(options.seed),
        has_unchanged_pages_(options.has_unchanged_pages),
        may_skip_holders_(options.may_skip_holders),
        has_lanes_(options.has_lanes),
        random_(options.seed),
        coverage_(coverage),
        disks_(random_, coverage, draw(3) == 0, options.bug) {
    redundancy_ = draw(4) == 0 ? draw(5) : RedundancyLayout::kDefaultLossCount;
    const int node_count = options.node_count > 0 ? options.node_count : 1 + draw(draw(8) == 0 ? 20 : 4);
    start_job(StartMode::kFresh,
              Placement::create_even((node_count + draw(node_count + 2)) * get_rank_factor(), node_count));
  }

  // The last attempt is not interrupted, so every history ends with a recovery that must finish.
  void run_attempts(int attempt_count) {
    for (int index = 1; index < attempt_count && !is_refused_; ++index) {
      run_attempt(1 + draw(get_node_count() * kOperationsPerSave * get_rank_factor() * (has_unchanged_pages_ ? 15 : 1) *
                           (draw(2) == 0 ? 2 : 5)));
      inject_faults();
      if (checker_.has_checkpoint() && draw(3) == 0) start_next_job();
    }
    if (!is_refused_) run_attempt(0);
  }

 private:
  int get_rank_factor() const { return has_lanes_ ? 3 : 1; }
  int get_saves_per_attempt() const { return has_unchanged_pages_ ? 12 : 4; }
  Bytes create_shard(std::int64_t step, int rank) const {
    return has_unchanged_pages_ ? create_evolving_shard(seed_, step, rank) : create_changing_shard(step, rank);
  }

  int draw(std::size_t limit) { return draw_below(random_, limit); }
  int get_node_count() const { return options_.placement.get_node_count(); }

  void start_job(StartMode mode, const Placement& placement) {
    options_ = {"", mode, random_(), 0, 0, placement, kBlockSize, kWindowBlockCount * kBlockSize, redundancy_};
    if (has_unchanged_pages_) enable_small_pages(options_);
    if (may_skip_holders_) options_.max_unpaced_size = 0;
    if (has_lanes_) options_.min_lane_size = 2 * kBlockSize;
    tolerated_loss_count_ = std::min(tolerated_loss_count_, options_.get_layout().get_loss_count());
    caches_.assign(get_node_count(), {});
  }

  // Without a shared disk, fewer nodes would mean the loss of several disks.
  void start_next_job() {
    if (draw(8) == 0) redundancy_ = draw(4);
    if (draw(8) == 0 && damaged_nodes_.empty()) {
      ++coverage_["discard"];
      checker_.record_discard();
      return start_job(StartMode::kDiscard, options_.placement);
    }
    const int rank_count = options_.placement.get_rank_count();
    const int min_node_count = disks_.is_shared() ? 1 : get_node_count();
    const int node_count = draw(3) == 0 ? min_node_count + draw(rank_count - min_node_count + 1) : get_node_count();
    ++coverage_[node_count == get_node_count() ? "resume" : "resume on another node count"];
    start_job(StartMode::kResume, Placement::create_even(rank_count, node_count));
  }

  // More directories than the checkpoint tolerates are damaged only rarely, and one that has every confirmed commit
  // record always stays intact.
  void inject_faults() {
    disks_.lose_power(50 * draw(3));
    for (AgentCache& cache : caches_) {
      if (draw(3) == 0) cache = {};
    }
    while (prepared_node_count_ >= 2 && draw(2) == 0) damage_directory();
  }

  void damage_directory() {
    const bool is_new_node = std::ssize(damaged_nodes_) < tolerated_loss_count_ || draw(8) == 0;
    if (!is_new_node && damaged_nodes_.empty()) return;
    const int node_index = is_new_node ? draw(prepared_node_count_) : *damaged_nodes_.begin();
    if (!damaged_nodes_.contains(node_index) && std::ssize(damaged_nodes_) + 1 == prepared_node_count_) return;
    damaged_nodes_.insert(node_index);
    disks_.damage_directory(node_index);
  }

  // An `operation_limit` of zero means none.
  void run_attempt(std::int64_t operation_limit) {
    start_attempt();
    disks_.set_operation_limit(operation_limit);
    try {
      while (attempt_->run_next_event()) {
        disks_.count_operation();
        if (draw(20) == 0) disks_.take_snapshot(draw(get_node_count()));
      }
      check_promise(finished_node_count_ == get_node_count(), "only {} nodes have finished", finished_node_count_);
      check_bounds();
    } catch (const Interruption&) {
      ++coverage_[has_started_ranks_ ? "interrupted save" : "interrupted recovery"];
    }
    disks_.clear_error();
    first_step_ += get_saves_per_attempt();
  }

  void start_attempt() {
    attempt_.emplace(random_);
    if (has_lanes_) attempt_->set_min_thread_count(3);
    checker_.record_new_attempt();
    ++options_.epoch;
    finished_node_count_ = 0;
    has_started_ranks_ = false;
    invalid_step_ = first_step_ + draw(4 * get_saves_per_attempt());
    for (int index = 0; index < get_node_count(); ++index) {
      options_.node_index = index;
      attempt_->add_node(disks_.get_disk(index), options_, caches_[index]);
      attempt_->post_task(index, [this, index] {
        attempt_->get_node(index).start_recovery({}, {std::bind_front(&Scenario::handle_recovery, this, index),
                                                      std::bind_front(&Scenario::handle_repair, this, index)});
      });
    }
  }

  void handle_recovery(int node_index, const std::optional<Refusal>& refusal) {
    if (refusal) return handle_refusal(*refusal);
    const std::optional<CommitRecord>& checkpoint = attempt_->get_node(node_index).get_checkpoint();
    checker_.record_checkpoint(checkpoint ? checkpoint->step : 0);
    if (checkpoint) check_shards(node_index);
    check_decision_is_recorded(node_index);
    if (!std::exchange(has_started_ranks_, true)) handle_first_recovery(attempt_->get_node(node_index));
    post_save(node_index, first_step_);
  }

  // The record voids the saves that the ranks do not resume from, so it is on the disk before they start.
  void check_decision_is_recorded(int node_index) {
    const NodeStore& store = attempt_->get_node(node_index).get_store();
    const AttemptRecord& attempt = store.get_attempt();
    AttemptRecord record;
    capture_failure([&] {
      record = read_attempt_record(disks_.get_disk(node_index), store.get_attempt_path(), attempt.series,
                                   attempt.generation);
    });
    check_promise(record.void_range.horizon == compose_version(attempt.generation, 0),
                  "node {} has not recorded its decision", node_index);
  }

  // Ranks start only if the checkpoint survives one more loss.
  void handle_first_recovery(const StorageNode& node) {
    ++coverage_[damaged_nodes_.empty() ? "recovery" : "recovery with repair"];
    if (node.is_repairing()) ++coverage_["repair behind the ranks"];
    if (damaged_nodes_.size() > 1 && node.get_checkpoint()) ++coverage_["recovery from several lost disks"];
    if (node.get_checkpoint() && !node.get_checkpoint()->layering.bases.empty())
      ++coverage_[damaged_nodes_.empty() ? "recovery of layers" : "recovery of layers with repair"];
    if (node.get_checkpoint() && node.get_checkpoint()->has_skipped_holders())
      ++coverage_[format_text("recovery with skipped holders and {} lost disks", damaged_nodes_.size())];
    if (node.get_checkpoint() && std::ssize(node.get_checkpoint()->fragment_sets) > get_node_count() && has_lanes_)
      ++coverage_[format_text("recovery of lanes with {} lost disks", damaged_nodes_.size())];
    damaged_nodes_.clear();
    prepared_node_count_ = get_node_count();
    const int loss_count = options_.get_layout().get_loss_count();
    tolerated_loss_count_ = node.get_checkpoint() ? node.get_tolerated_loss_count() : loss_count;
    check_promise(tolerated_loss_count_ >= (node.is_repairing() ? 1 : loss_count),
                  "ranks start with redundancy {} of {}", tolerated_loss_count_, loss_count);
  }

  void handle_repair(int node_index, const Outcome& failure) {
    check_promise(!failure || disks_.has_reported_error(), "a repair failed: {}", failure ? failure->text : "");
    if (node_index == 0) ++coverage_[failure ? "failed repair" : "repair"];
    if (!failure && has_started_ranks_) tolerated_loss_count_ = options_.get_layout().get_loss_count();
  }

  void handle_refusal(const Refusal& refusal) {
    const std::string& text = refusal.failure.text;
    check_promise(std::ssize(damaged_nodes_) > tolerated_loss_count_ && refusal.incomplete_nodes &&
                      text.find("is missing rank") != std::string::npos,
                  "a refusal with {} damaged disks of {} tolerated: {}", damaged_nodes_.size(), tolerated_loss_count_,
                  text);
    if (!std::exchange(is_refused_, true)) ++coverage_["refusal"];
    ++finished_node_count_;
  }

  void post_save(int node_index, std::int64_t step) {
    attempt_->post_task(node_index, [this, node_index, step] {
      if (step == first_step_ + get_saves_per_attempt()) return void(++finished_node_count_);
      if (++submission_counts_[step] == get_node_count()) handle_last_submission(step);
      attempt_->get_node(node_index)
          .start_save(create_rank_shards(node_index, step), [this, node_index, step](const SaveVerdict& verdict) {
            handle_verdict(node_index, step, verdict);
          });
    });
  }

  void handle_last_submission(std::int64_t step) {
    if (step != invalid_step_) checker_.record_submission(step);
    if (!disks_.has_reported_error() && draw(8) == 0)
      disks_.schedule_error(draw(get_node_count()), draw(40), draw(2) == 0);
  }

  std::vector<RankShard> create_rank_shards(int node_index, std::int64_t step) const {
    std::vector<RankShard> shards;
    const Placement& placement = options_.placement;
    for (int rank = placement.get_first_rank(node_index); rank < placement.get_first_rank(node_index + 1); ++rank) {
      const Bytes shard = create_shard(step, rank);
      const SaveVote vote{.step_ranks = {{step, rank}}, .message_balance = step == invalid_step_ && rank == 0 ? 1 : 0};
      shards.push_back({vote, create_memory_reader("state", shard), shard.size()});
    }
    return shards;
  }

  void handle_verdict(int node_index, std::int64_t step, const SaveVerdict& verdict) {
    if (node_index == 0) ++coverage_[verdict.failure ? "failed save" : "confirmed save"];
    if (verdict.failure) {
      check_promise(step == invalid_step_ || disks_.has_reported_error(), "a save failed: {}", verdict.failure->text);
      checker_.record_failed_save(step);
    } else {
      checker_.record_checkpoint(step);
      check_shards(node_index);
      tolerated_loss_count_ = options_.get_layout().get_loss_count();
      if (has_unchanged_pages_) inspect_layers(node_index, step);
    }
    post_save(node_index, step + 1);
  }

  // A save must not take over files that are damaged while the job runs.
  void inspect_layers(int node_index, std::int64_t step) {
    StorageNode& node = attempt_->get_node(node_index);
    const CommitRecord& checkpoint = *node.get_checkpoint();
    for (const FileId& shard : checkpoint.list_shard_files()) {
      std::vector<FileId> files = checkpoint.list_fragments(shard.rank, shard.layer);
      files.push_back(shard);
      for (const FileId& file : files) {
        if (find_assigned_node(checkpoint, options_, file) == node_index) check_stored_file(node, file);
      }
    }
    if (node_index == 0) ++coverage_[format_text("save with {} base layers", checkpoint.layering.bases.size())];
    if (submission_counts_[step + 1] > 0 || !damaged_nodes_.empty() || tolerated_loss_count_ == 0 || draw(20) != 0)
      return;
    ++coverage_["disk corrupted between saves"];
    damaged_nodes_.insert(node_index);
    disks_.get_disk(node_index).corrupt_files(format_node_name(node_index), random_);
  }

  void check_stored_file(StorageNode& node, const FileId& file) {
    const CommitRecord& checkpoint = *node.get_checkpoint();
    const Outcome damage = capture_failure([&] {
      BlockReader reader = open_stored_file(disks_.get_disk(node.get_options().node_index),
                                            node.get_store().get_version_path(checkpoint.version), checkpoint, file);
      while (!reader.is_at_end()) reader.read_block();
    });
    check_promise(!damage, "a confirmed save lacks a file: {}", damage ? damage->text : "");
  }

  // The node must hold the exact bytes of its own ranks.
  void check_shards(int node_index) {
    StorageNode& node = attempt_->get_node(node_index);
    const CommitRecord& checkpoint = *node.get_checkpoint();
    const Placement& placement = options_.placement;
    for (int rank = placement.get_first_rank(node_index); rank < placement.get_first_rank(node_index + 1); ++rank) {
      const std::string path = node.get_store().get_shard_path(checkpoint.version, rank);
      const Bytes shard = read_shard(disks_.get_disk(node_index), path);
      check_promise(shard == create_shard(checkpoint.step, rank), "{} has wrong bytes", path);
      BlockReader reader(create_memory_reader(path, shard), checkpoint.shards[rank], kBlockSize);
      while (!reader.is_at_end()) reader.read_block();
    }
  }

  // A node sends to its parent, its children, its holders and the nodes whose holder it is. Moving shards to other
  // nodes adds links.
  void check_bounds() const {
    const std::size_t byte_count = attempt_->get_max_unwritten_byte_count();
    check_promise(byte_count <= (kWindowBlockCount + 3) * kBlockSize, "a holder has {} bytes in flight", byte_count);
    const std::size_t peer_count = attempt_->get_max_peer_count();
    const std::size_t holder_count = RedundancyLayout::kMaxDataCount + redundancy_ - 1;
    check_promise(options_.mode != StartMode::kFresh || peer_count <= TreeReducer::kRadix + 1 + 2 * holder_count,
                  "a node sends to {} peers", peer_count);
  }

  std::uint64_t seed_;
  bool has_unchanged_pages_;
  bool may_skip_holders_;
  bool has_lanes_;
  Random random_;
  Coverage& coverage_;
  DiskArray disks_;
  PromiseChecker checker_;
  NodeOptions options_;
  std::vector<AgentCache> caches_;
  int prepared_node_count_ = 0;   // in the last attempt that finished its recovery
  std::set<int> damaged_nodes_;   // since that recovery
  int tolerated_loss_count_ = 0;  // of such nodes
  int redundancy_ = 0;
  bool is_refused_ = false;

  std::optional<SimulatedAttempt> attempt_;
  std::int64_t first_step_ = 1;
  std::int64_t invalid_step_ = 0;
  std::map<std::int64_t, int> submission_counts_;  // by step
  int finished_node_count_ = 0;
  bool has_started_ranks_ = false;
};

}  // namespace

void run_scenario(const ScenarioOptions& options, Coverage& coverage) {
  Scenario(options, coverage).run_attempts(options.attempt_count);
}

}  // namespace libra::storage
