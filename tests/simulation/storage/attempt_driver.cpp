#include "simulation/storage/attempt_driver.h"

namespace libra::storage {

AttemptDriver::AttemptDriver(Random& random, Disk& disk, NodeOptions options, std::int64_t first_step, int save_count)
    : disk_(disk),
      options_(std::move(options)),
      first_step_(first_step),
      end_step_(first_step + save_count),
      caches_(get_node_count()),
      attempt_(random) {
  const auto handle_repair = [this](const Outcome& failure) {
    has_repaired_ = true;
    merge(failure_, failure);
  };
  for (int index = 0; index < get_node_count(); ++index) {
    options_.node_index = index;
    attempt_.add_node(disk_, options_, caches_[index], this);
    attempt_.post_task(index, [this, index, handle_repair] {
      attempt_.get_node(index).start_recovery(
          {}, {std::bind_front(&AttemptDriver::handle_recovery, this, index), handle_repair});
    });
  }
}

void AttemptDriver::run_all_events() {
  while (run_next_event()) continue;
}

void AttemptDriver::run_task(const std::string& directory, ArchiveTask task, std::function<void(Outcome)> handler) {
  attempt_.post_task(get_node_count(), [this, directory, task, handler] {
    ArchiveStore store(disk_, directory, [] {});
    handler(capture_failure([&] { task(store); }));
  });
}

void AttemptDriver::handle_recovery(int node_index, const std::optional<Refusal>& refusal) {
  if (refusal) return merge(failure_, refusal->failure);
  StorageNode& node = attempt_.get_node(node_index);
  if (node.get_checkpoint()) resumed_step_ = node.get_checkpoint()->step;
  const auto record_failure = [this](const Outcome& failure) { merge(failure_, failure); };
  if (!options_.archive_directory.empty()) node.get_archive().start({record_failure, [] {}, record_failure, [] {}});
  post_save(node_index, first_step_);
}

void AttemptDriver::post_save(int node_index, std::int64_t step) {
  attempt_.post_task(node_index, [this, node_index, step] {
    if (step == end_step_) return end_node();
    std::vector<RankShard> shards;
    const Placement& placement = options_.placement;
    for (int rank = placement.get_first_rank(node_index); rank < placement.get_first_rank(node_index + 1); ++rank) {
      const Bytes shard = create_shard_(step, rank);
      shards.push_back({{.step_ranks = {{step, rank}}}, create_memory_reader("state", shard), shard.size()});
    }
    attempt_.get_node(node_index).start_save(shards, [this, node_index, step](const SaveVerdict& verdict) {
      merge(failure_, verdict.failure);
      if (!verdict.failure) confirmed_step_ = std::max(confirmed_step_, step);
      post_save(node_index, step + 1);
    });
  });
}

void AttemptDriver::end_node() {
  if (++ended_node_count_ < get_node_count() || options_.archive_directory.empty()) return;
  for (int index = 0; index < get_node_count(); ++index)
    attempt_.post_task(index, [this, index] { attempt_.get_node(index).get_archive().finish(); });
}

}  // namespace libra::storage
