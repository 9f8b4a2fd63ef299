#pragma once

#include "storage/shard_sender.h"
#include "storage/tree_reducer.h"

namespace libra::storage {

// The parts of a node that the recovery and save protocols share.
struct ProtocolContext {
  ProtocolContext(Environment node_environment, JobMemory& memory)
      : environment(std::move(node_environment)),
        store(environment, memory),
        reducer(environment),
        writer(store),
        sender(environment, writer) {}
  ProtocolContext(const ProtocolContext&) = delete;
  ProtocolContext& operator=(const ProtocolContext&) = delete;

  // Runs `operation` and returns its failure, with the name of this node.
  template <typename Operation>
  Outcome run_locally(const Operation& operation) const {
    return name_node(capture_failure(operation), environment.options.node_index);
  }

  Environment environment;
  NodeStore store;
  TreeReducer reducer;
  ShardWriter writer;
  ShardSender sender;
  std::optional<CommitRecord> checkpoint;  // the latest one that is confirmed or resumed from
};

}  // namespace libra::storage
