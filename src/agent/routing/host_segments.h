#pragma once

#include <memory>
#include <mutex>
#include <shared_mutex>

#include "transport/node_segment.h"

namespace libra {

// The segments of the logical nodes that one agent runs, whose ranks are consecutive. There is one, unless an image
// checkpoint has more nodes than the attempt has hosts. A local index counts the ranks of all of them.
class HostSegments {
 public:
  // Creates one empty segment for all ranks of this agent.
  explicit HostSegments(const NodeConfiguration& configuration);

  // Replaces it before any rank has started. `nodes` have the same ranks, in order.
  void replace_nodes(std::vector<NodeSegment> nodes);
  const std::vector<NodeSegment>& get_nodes() const { return nodes_; }
  const NodeSegment& get_segment(int local_index) const;

  // Its placement and its node index are those of the agents.
  const NodeConfiguration& get_configuration() const { return configuration_; }
  int get_first_rank() const { return nodes_.front().get_first_rank(); }
  int get_local_rank_count() const { return configuration_.placement.get_local_rank_count(configuration_.node_index); }
  int get_local_index(int rank) const { return rank - get_first_rank(); }

  // While an image is taken or restored, the ranks neither run nor answer.
  bool are_ranks_frozen() const { return are_ranks_frozen_; }
  void set_ranks_frozen(bool are_frozen) {
    const std::lock_guard lock(*freeze_mutex_);
    are_ranks_frozen_ = are_frozen;
  }
  // For other threads. The lock delays a freeze, and is empty if one has begun.
  std::shared_lock<std::shared_mutex> try_prevent_freeze() const {
    std::shared_lock lock(*freeze_mutex_, std::try_to_lock);
    if (lock && are_ranks_frozen_) lock.unlock();
    return lock;
  }

  // As in NodeSegment.
  RankStatus& get_rank_status(int local_index) const;
  void notify_rank(int local_index) const;
  void publish_failure(const Error& error, const std::vector<int>& failed_ranks) const;
  bool has_failure() const { return nodes_.front().has_failure(); }
  void record_deadlock(int local_index, const std::string& text) const;
  void raise_error(int local_index) const;

 private:
  int get_endpoint(int local_index) const;

  NodeConfiguration configuration_;
  std::vector<NodeSegment> nodes_;
  std::unique_ptr<std::shared_mutex> freeze_mutex_ = std::make_unique<std::shared_mutex>();
  bool are_ranks_frozen_ = false;
};

}  // namespace libra
