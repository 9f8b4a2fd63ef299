// Merges one value per node and gives every node the result, over a tree of fixed radix that is rooted at node 0.
//
// Invariant: no node gets the result of a round before every node has contributed to it, so each round is also a
// barrier. All nodes run the same sequence of rounds, one at a time.
// Cost per round: at most kRadix + 1 values sent and received per node, and 2 log(nodes) / log(kRadix) hops.
#pragma once

#include <map>

#include "storage/peer_messages.h"

namespace libra::storage {

class TreeReducer {
 public:
  static constexpr int kRadix = 8;

  explicit TreeReducer(const Environment& environment, Channel channel = Channel::kCheckpoint);

  // `Value` has an overload of merge(Value&, Value). `handler` runs from a task or a message, never from this call.
  template <typename Value, typename Handler>
  void start_round(Value value, Handler handler) {
    merge_values_ = [value = std::move(value)](const std::vector<Bytes>& child_values) mutable {
      for (const Bytes& child_value : child_values) merge(value, decode<Value>(child_value));
      return encode(value);
    };
    result_handler_ = [handler = std::move(handler)](ByteView result) { handler(decode<Value>(result)); };
    post_forwarding();
  }

  void handle_part(int source, const ReductionPart& part, ByteView payload);
  // The parent and the children.
  std::vector<int> list_neighbors() const;

 private:
  void post_forwarding();
  void forward_if_complete();
  void finish_round(const Bytes& result);
  void send_value(int destination, ByteView value) const;

  const Environment& environment_;
  Channel channel_;
  int parent_;
  std::vector<int> children_;
  std::uint64_t round_ = 0;
  std::map<int, Bytes> partial_values_;  // by source
  std::vector<Bytes> child_values_;
  std::function<Bytes(const std::vector<Bytes>&)> merge_values_;  // empty once this node has contributed
  std::function<void(ByteView)> result_handler_;
};

}  // namespace libra::storage
