// The memory that the members of an allocated window on one node share: a ControlBlock for each, and the data. It is a
// range of the node's memory file, whose pages the last member to leave frees.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "communicator/communicator.h"
#include "transport/mailbox.h"
#include "transport/shared_ranges.h"
#include "window/member_locks.h"

namespace libra::window {

struct alignas(kSharingDistance) ControlBlock {
  EpochLock epoch_lock;
  std::atomic<int> local_waiter_count;  // of epoch_lock
  std::atomic<bool> has_remote_waiters;
  // The member writes these three before the construction ends.
  std::int64_t data_offset;
  std::int64_t size;
  std::int64_t displacement_unit;
  alignas(kSharingDistance) UpdateLock update_lock;
};

class NodeMemory {
 public:
  // Collective over the members of `communicator` on this node. This rank adds `data_size` bytes, directly after those
  // of the previous member. An error of the allocation is left in `error`, on at least one member.
  // Cost: one pass up and down a binomial tree.
  NodeMemory(Communicator& communicator, std::size_t data_size, std::optional<Error>& error);
  NodeMemory(const NodeMemory&) = delete;
  ~NodeMemory();

  // The ranks in the communicator, ascending. A member's index is its position here.
  const std::vector<int>& get_ranks() const { return ranks_; }
  int get_own_index() const { return own_index_; }

  // The remaining methods require that there was no error.
  ControlBlock& get_control_block(int index) const { return reinterpret_cast<ControlBlock*>(address_)[index]; }
  // The number of the member's threads that wait for any EpochLock of this window.
  std::atomic<int>& get_lock_wait_count(int index) const {
    return reinterpret_cast<std::atomic<int>*>(address_ + ranks_.size() * sizeof(ControlBlock))[index];
  }
  // Page-aligned.
  std::byte* get_data() const { return address_ + get_header_size(); }
  std::size_t get_own_data_offset() const { return own_data_offset_; }

 private:
  std::size_t get_header_size() const;
  std::atomic<int>& get_departure_count() const { return get_lock_wait_count(static_cast<int>(ranks_.size())); }
  void map_memory(int descriptor, std::size_t file_offset);

  std::vector<int> ranks_;
  int own_index_ = 0;
  std::size_t own_data_offset_ = 0;
  std::size_t byte_count_ = 0;
  std::byte* address_ = nullptr;
};

}  // namespace libra::window
