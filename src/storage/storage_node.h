#pragma once

#include "storage/recovery_protocol.h"
#include "storage/save_protocol.h"

namespace libra::storage {

// The storage protocols of one node for one attempt. Destroying it abandons them at any point.
class StorageNode {
 public:
  StorageNode(Environment environment, JobMemory& memory)
      : context_(std::move(environment), memory), recovery_(context_), save_(context_) {}

  void start_recovery(Outcome local_failure, RecoveryProtocol::OutcomeHandler handler) {
    recovery_.start(std::move(local_failure), std::move(handler));
  }
  void start_save(std::vector<RankShard> shards, SaveProtocol::VerdictHandler handler) {
    save_.start(std::move(shards), std::move(handler));
  }
  // Throws Error for a malformed message.
  void handle_peer_message(int source, ByteView message);

  const NodeOptions& get_options() const { return context_.environment.options; }
  const std::optional<CommitRecord>& get_checkpoint() const { return context_.checkpoint; }
  NodeStore& get_store() { return context_.store; }

 private:
  ProtocolContext context_;
  RecoveryProtocol recovery_;
  SaveProtocol save_;
};

}  // namespace libra::storage
