#include "storage/tree_reducer.h"

#include <algorithm>

namespace libra::storage {
namespace {

constexpr std::size_t kMaxValueSize = 4 * kMaxRecordSize;

}  // namespace

TreeReducer::TreeReducer(const Environment& environment, Channel channel)
    : environment_(environment),
      channel_(channel),
      parent_((environment.options.node_index + kRadix - 1) / kRadix - 1) {
  const int first_child = environment.options.node_index * kRadix + 1;
  const int end_child = std::min(first_child + kRadix, environment.options.placement.get_node_count());
  for (int child = first_child; child < end_child; ++child) children_.push_back(child);
}

// A child contributes to a round only after this node has sent it the previous result, so its round is the current one.
void TreeReducer::handle_part(int source, const ReductionPart& part, ByteView payload) {
  Bytes& partial_value = partial_values_[source];
  if (part.round != round_ || partial_value.size() > kMaxValueSize) {
    throw_error(ErrorClass::kInternal, "node {} sent {} bytes for storage round {} during round {}", source,
                partial_value.size() + payload.size(), part.round, round_);
  }
  codec::write_bytes(partial_value, payload);
  if (!part.is_last) return;
  Bytes value = std::exchange(partial_value, {});
  if (source == parent_) return finish_round(value);
  child_values_.push_back(std::move(value));
  forward_if_complete();
}

std::vector<int> TreeReducer::list_neighbors() const {
  std::vector<int> neighbors = children_;
  if (parent_ >= 0) neighbors.push_back(parent_);
  return neighbors;
}

void TreeReducer::post_forwarding() {
  const auto task = [this] { forward_if_complete(); };
  channel_ == Channel::kArchive ? environment_.scheduler.post_archive_task(task)
                                : environment_.scheduler.post_task(task);
}

void TreeReducer::forward_if_complete() {
  if (!merge_values_ || child_values_.size() < children_.size()) return;
  const Bytes value = std::exchange(merge_values_, nullptr)(std::exchange(child_values_, {}));
  if (parent_ < 0) return finish_round(value);
  send_value(parent_, value);
}

void TreeReducer::finish_round(const Bytes& result) {
  for (const int child : children_) send_value(child, result);
  ++round_;
  std::exchange(result_handler_, nullptr)(result);
}

void TreeReducer::send_value(int destination, ByteView value) const {
  do {
    const ByteView payload = codec::read_bytes(value, std::min<std::size_t>(value.size(), kMaxBlockSize));
    send_to_peer(environment_.network, destination, ReductionPart{round_, value.empty(), channel_}, payload);
  } while (!value.empty());
}

}  // namespace libra::storage
