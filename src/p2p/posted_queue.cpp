#include "p2p/posted_queue.h"

namespace libra {

PostedQueue::~PostedQueue() {
  while (first_listed_ != nullptr) remove(*first_listed_);
  for (std::uint32_t index = 0; index < entries_.get_end_index(); ++index) {
    if (const PostedReceive* receive = entries_[index].receive) receive->remove_reference();
  }
}

void PostedQueue::index_listed_before(const PostedReceive* end) {
  while (first_listed_ != end) {
    PostedReceive& receive = *first_listed_;
    unlist(receive);
    receive.entry_index_ = entries_.allocate();
    entries_[receive.entry_index_] = {receive.key_, ++posting_count_, {}, &receive};
    indices_[receive.key_.get_wildcard_class()].append(receive.entry_index_);
    ++indexed_count_;
  }
}

PostedReceive* PostedQueue::find_indexed(MatchKey key) const {
  const Entry* oldest = nullptr;
  for (int wildcard_class = 0; wildcard_class < kWildcardClassCount; ++wildcard_class) {
    if (indices_[wildcard_class].is_empty()) continue;
    const std::uint32_t head = indices_[wildcard_class].find_head(key.apply_wildcards(wildcard_class));
    if (head == kNoEntry) continue;
    if (oldest == nullptr || entries_[head].posting_number < oldest->posting_number) oldest = &entries_[head];
  }
  return oldest != nullptr ? oldest->receive : nullptr;
}

void PostedQueue::remove_indexed(const PostedReceive& receive) {
  indices_[receive.key_.get_wildcard_class()].remove(receive.entry_index_);
  entries_.free(receive.entry_index_);
  --indexed_count_;
}

}  // namespace libra
