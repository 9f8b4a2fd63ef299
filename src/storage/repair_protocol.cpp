#include "storage/repair_protocol.h"

#include "storage/composite_file.h"
#include "storage/redundancy_state.h"

namespace libra::storage {

void merge(RepairReport& report, RepairReport other) {
  merge(report.failure, std::move(other.failure));
  for (auto& [layer, sets] : other.fragment_sets) report.fragment_sets[layer].merge(sets);
}

void RepairProtocol::start(const std::set<int>& unprotected_nodes, OutcomeHandler handler) {
  handler_ = std::move(handler);
  record_ = *context_.checkpoint;
  record_.revision = context_.store.get_attempt().generation;
  record_.remove_fragment_sets(
      [&](int first_rank) { return unprotected_nodes.contains(options_.placement.get_node_index(first_rank)); });
  if (!unprotected_nodes.contains(options_.node_index)) return encode_layers({}, {});
  std::uint64_t byte_count = 0;
  for (const FileId& shard : record_.list_shard_files(options_.get_first_rank(), options_.get_end_rank()))
    byte_count += record_.get_digest(shard).byte_count;
  context_.selector.select_lanes(byte_count, [this](int lane_count) {
    lane_count_ = lane_count;
    encode_layers(record_.list_layers(options_.get_first_rank(), options_.get_end_rank()), {});
  });
}

void RepairProtocol::encode_layers(std::set<int> layers, RepairReport report) {
  if (layers.empty() || report.failure) {
    return context_.reducer.start_round(std::move(report),
                                        [this](RepairReport result) { commit_fragments(std::move(result)); });
  }
  const int layer = layers.extract(layers.begin()).value();
  ShardBatch batch{.version = record_.version, .block_size = record_.block_size, .layer = layer};
  std::vector<std::uint64_t> sizes;
  for (int rank = options_.get_first_rank(); rank < options_.get_end_rank(); ++rank) {
    const FileId shard{.rank = rank, .layer = layer};
    const bool has_file = layer == kTopLayer || record_.layering.bases.at(layer).files.contains(rank);
    sizes.push_back(has_file ? record_.get_digest(shard).byte_count : 0);
    batch.shards.emplace_back([this, shard, has_file, path = context_.store.get_version_path(record_.version)] {
      if (!has_file) return BlockReader(create_memory_part({}).file, 0, record_.block_size);
      return open_stored_file(context_.environment.disk, path, record_, shard);
    });
  }
  context_.lanes.start_batch(std::move(batch), sizes, lane_count_,
                             [this, layer, layers, report](BatchReport files) mutable {
                               merge(report, {std::move(files.failure), {{layer, std::move(files.fragment_sets)}}});
                               encode_layers(std::move(layers), std::move(report));
                             });
}

void RepairProtocol::commit_fragments(RepairReport report) {
  if (report.failure) {
    context_.store.remove_checkpoint_files(record_.version, [this](const std::string& name) {
      const auto fragment = parse_fragment_name(name);
      return fragment && fragment->second == record_.revision;
    });
    return handler_(report.failure);
  }
  for (auto& [layer, sets] : report.fragment_sets) record_.get_fragment_sets(layer).merge(sets);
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
