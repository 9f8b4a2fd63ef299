#include "storage/repair_protocol.h"

#include "storage/redundancy_state.h"

namespace libra::storage {

void RepairProtocol::start(const std::set<int>& unprotected_nodes, OutcomeHandler handler) {
  handler_ = std::move(handler);
  record_ = *context_.checkpoint;
  record_.revision = context_.store.get_attempt().generation;
  const Placement& placement = options_.placement;
  std::erase_if(record_.fragment_sets,
                [&](const auto& entry) { return unprotected_nodes.contains(placement.get_node_index(entry.first)); });
  ShardBatch batch{record_.version, record_.block_size};
  for (int rank = placement.get_first_rank(options_.node_index);
       unprotected_nodes.contains(options_.node_index) && rank < placement.get_first_rank(options_.node_index + 1);
       ++rank) {
    batch.shards.emplace_back([this, rank] {
      return open_stored_file(context_.environment.disk, context_.store.get_version_path(record_.version), record_,
                              {rank});
    });
  }
  context_.sender.start_batch(std::move(batch), [this](BatchReport report) {
    report.digests.clear();
    context_.reducer.start_round(std::move(report),
                                 [this](BatchReport result) { commit_fragments(std::move(result)); });
  });
}

void RepairProtocol::commit_fragments(BatchReport report) {
  if (report.failure) {
    context_.store.remove_checkpoint_files(record_.version, [this](const std::string& name) {
      const auto fragment = parse_fragment_name(name);
      return fragment && fragment->second == record_.revision;
    });
    return handler_(report.failure);
  }
  record_.fragment_sets.merge(report.fragment_sets);
  context_.reducer.start_round(context_.run_locally([this] { context_.store.write_commit_record(record_); }),
                               [this](const Outcome& failure) { failure ? handler_(failure) : confirm_revision(); });
}

void RepairProtocol::confirm_revision() {
  context_.checkpoint = record_;
  context_.tolerated_loss_count = options_.get_layout().get_loss_count();
  context_.store.remove_checkpoint_files(record_.version, [this](const std::string& name) {
    if (const std::optional<FileId> file = record_.find_file(name))
      return find_assigned_node(record_, options_, *file) != options_.node_index;
    // An agent that was replaced while it was paused must not delete the fragments of its successor.
    const auto fragment = parse_fragment_name(name);
    return fragment && fragment->second < record_.revision;
  });
  handler_(std::nullopt);
}

}  // namespace libra::storage
