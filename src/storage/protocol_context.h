#pragma once

#include "storage/archive_store.h"
#include "storage/layer_writer.h"
#include "storage/retention.h"
#include "storage/shard_fetcher.h"
#include "storage/tree_reducer.h"

namespace libra::storage {

// The parts of a node that the recovery, repair and save protocols share.
struct ProtocolContext {
  ProtocolContext(Environment node_environment, AgentCache& cache)
      : environment(std::move(node_environment)),
        store(environment, cache),
        reducer(environment),
        main_lane(environment, store),
        lanes(environment, store, main_lane),
        selector(environment, lanes),
        layers(environment, store, lanes, selector),
        server(environment),
        fetcher(environment, server, writer) {}
  ProtocolContext(const ProtocolContext&) = delete;
  ProtocolContext& operator=(const ProtocolContext&) = delete;

  template <typename Operation>
  Outcome run_locally(const Operation& operation) const {
    return environment.run_locally(operation);
  }

  // The failure of an archive is never one of this node's disk.
  void run_archive_task(const std::string& directory, ArchiveTask task, std::function<void(Outcome)> handler) const {
    environment.archive_executor->run_task(
        directory, std::move(task),
        [node_number = environment.options.get_node_number(), handler = std::move(handler)](Outcome failure) {
          handler(add_prefix(std::move(failure), format_text("node {}", node_number)));
        });
  }

  Environment environment;
  NodeStore store;
  TreeReducer reducer;
  TransferLane main_lane;
  BatchWriter& writer = main_lane.writer;
  FragmentSender& sender = main_lane.sender;
  LaneGroup lanes;
  HolderSelector selector;
  LayerWriter layers;
  FileServer server;
  ShardFetcher fetcher;
  std::optional<CommitRecord> checkpoint;  // the latest one that is confirmed or resumed from
  bool is_checkpoint_incomplete = false;   // after a move, the nodes cannot decode it
  int tolerated_loss_count = 0;            // the number of disks that it can lose now
  std::string recorded_archive_directory;  // the --archive-dir of node 0, which writes and removes seals
  std::optional<KeptCheckpoint> previous_checkpoint;
  std::set<Version> evictable_versions;  // see RecoveryPlan
  bool has_misplaced_files = false;      // whether `checkpoint` may have files outside their assigned directories
};

}  // namespace libra::storage
