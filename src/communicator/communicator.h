#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/ref.h"
#include "communicator/group.h"
#include "communicator/group_operations.h"
#include "communicator/hints.h"
#include "communicator/topology.h"
#include "p2p/envelope.h"

namespace libra {

class Engine;

// A group, or two disjoint groups, with a private matching space. The peers, which the rank arguments of
// point-to-point calls name, are the remote group of an intercommunicator and the only group of an intracommunicator.
// Collective construction is in src/construction.
class Communicator : public RefCounted {
 public:
  // `group` contains the engine's rank. A non-null `remote_group` makes an intercommunicator.
  Communicator(Engine& engine, ContextId context, Ref<const Group> group, Ref<const Group> remote_group = {});
  ~Communicator() override;

  static Ref<Communicator> create_world(Engine& engine);
  static Ref<Communicator> create_self(Engine& engine);

  Engine& get_engine() const { return engine_; }
  ContextId get_context() const { return context_; }
  ContextId get_library_context() const { return context_ + 1; }

  // A duplicate exists before its members have agreed on its context, and must not communicate until then.
  bool is_under_construction() const { return is_under_construction_; }
  void begin_construction() { is_under_construction_ = true; }
  void finish_construction(ContextId context);

  int get_rank() const { return rank_; }
  int get_size() const { return group_->get_size(); }
  const Group& get_group() const { return *group_; }

  int get_peer_count() const { return peer_group_->get_size(); }
  const Group& get_peer_group() const { return *peer_group_; }
  // `rank` is in [0, peer count).
  int get_peer_world_rank(int rank) const { return peer_group_->get_world_rank(rank); }
  // Returns kUndefined if `world_rank` is not a peer.
  int find_peer_rank(int world_rank) const { return peer_group_->find_rank(world_rank); }

  bool is_intercommunicator() const { return is_intercommunicator_; }
  // Returns an intracommunicator of all members for the library's use: a private one for an intercommunicator, and
  // this communicator otherwise. The group whose rank 0 has the lower world rank comes first.
  Communicator& get_union_communicator();

  const std::string& get_name() const { return name_; }
  void set_name(std::string name) { name_ = std::move(name); }
  const Hints& get_hints() const { return hints_; }
  void set_hints(Hints hints) { hints_ = std::move(hints); }
  // Returns null without a topology.
  const Topology* get_topology() const { return topology_.get(); }
  void set_topology(Ref<const Topology> topology) { topology_ = std::move(topology); }

  // Numbers the collective calls on this communicator from 0; the n-th call has the same number on every member.
  std::uint64_t take_collective_sequence() { return collective_count_++; }
  std::uint64_t get_collective_count() const { return collective_count_; }
  // The number of starts of each live persistent collective, by the sequence number of its initialization.
  std::map<std::uint64_t, std::uint64_t>& get_execution_counts() { return execution_counts_; }

  // State of the layers above, null until they set it. It must not hold a reference to this communicator.
  Ref<RefCounted>& get_collective_cache() { return collective_cache_; }
  // Unlike the cache, it is never shared with a duplicate.
  Ref<RefCounted>& get_collective_state() { return collective_state_; }
  Ref<RefCounted>& get_bindings_state() { return bindings_state_; }

 private:
  Engine& engine_;
  ContextId context_;
  Ref<const Group> group_;
  Ref<const Group> peer_group_;
  int rank_;
  bool is_intercommunicator_;
  bool is_under_construction_ = false;
  std::uint64_t collective_count_ = 0;
  std::map<std::uint64_t, std::uint64_t> execution_counts_;
  Ref<Communicator> union_communicator_;
  Ref<const Topology> topology_;
  std::string name_;
  Hints hints_;
  Ref<RefCounted> collective_cache_;
  Ref<RefCounted> collective_state_;
  Ref<RefCounted> bindings_state_;
};

// Returns kIdentical for one object and kCongruent for two with identical groups.
Comparison compare_communicators(const Communicator& first, const Communicator& second);

// Returns the live communicator that has `context` as its program or library context, or null.
Communicator* find_communicator(const Engine& engine, ContextId context);

// For a `context` without a live communicator: the collective calls that this rank has started on it, which is 0 before
// the construction. Returns nothing if the record of a destroyed communicator may have been overwritten.
std::optional<std::uint64_t> find_final_collective_count(const Engine& engine, ContextId context);

// Names the communicator of `context` in diagnostics, also if it has no name, was freed or does not exist here yet.
std::string describe_context(const Engine& engine, ContextId context);

}  // namespace libra
