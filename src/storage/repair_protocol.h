// Restores the redundancy of the checkpoint that an attempt resumes from, in two rounds. Every node has its own shards.
//
//   1. Encode: each node that lacks a fragment on one of its holders sends new fragments of each layer to all of them.
//   2. Commit: each node replaces the commit record by a revision that names the new fragments.
//
// Invariants: new fragments have names of their own, a revision exists only once all its files are durable, and files
// are deleted only when every node has the revision. So the checkpoint never has less redundancy than before.
// Cost: that of a save, for the nodes that encode.
#pragma once

#include "storage/protocol_context.h"

namespace libra::storage {

// The value of round 1.
struct RepairReport {
  Outcome failure;
  std::map<int, FragmentSets> fragment_sets;  // by layer

  LIBRA_FIELDS(failure, fragment_sets)
};

void merge(RepairReport& report, RepairReport other);

class RepairProtocol {
 public:
  // Gets the same outcome on every node.
  using OutcomeHandler = std::function<void(const Outcome&)>;

  explicit RepairProtocol(ProtocolContext& context) : context_(context), options_(context.environment.options) {}

  void start(const std::set<int>& unprotected_nodes, OutcomeHandler handler);

 private:
  // Sends the fragments of `layers`, and adds them to `report`.
  void encode_layers(std::set<int> layers, RepairReport report);
  void commit_fragments(RepairReport report);
  void confirm_revision();

  ProtocolContext& context_;
  const NodeOptions& options_;
  CommitRecord record_;
  int lane_count_ = 1;
  OutcomeHandler handler_;
};

}  // namespace libra::storage
