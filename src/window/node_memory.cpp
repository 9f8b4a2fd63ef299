#include "window/node_memory.h"

#include <sys/sysinfo.h>

#include <algorithm>
#include <bit>

#include "base/capture_error.h"
#include "construction/agreement.h"
#include "p2p/engine.h"
#include "transport/agent_connection.h"

namespace libra::window {
namespace {

constexpr int kTreeTag = kStreamTag + 1;
constexpr std::size_t kNoRange = 0;
// Keeps the sum over a node's members within 64 bits.
constexpr std::size_t kMaxCountedSize = std::size_t{1} << 48;

struct Allocation {
  std::size_t file_offset;
  std::size_t data_size;    // of all members
  std::size_t data_offset;  // of the receiver's subtree
};

std::vector<int> list_node_ranks(const Communicator& communicator, const NodeSegment& segment) {
  std::vector<int> ranks;
  for (int index = 0; index < segment.get_local_rank_count(); ++index) {
    const int rank = communicator.find_peer_rank(segment.get_first_rank() + index);
    if (rank != kUndefined) ranks.push_back(rank);
  }
  std::ranges::sort(ranks);
  return ranks;
}

template <typename Value>
void transfer_value(Communicator& communicator, int rank, Value& value, bool is_send) {
  Engine& engine = communicator.get_engine();
  const Envelope envelope{communicator.get_library_context(), communicator.get_peer_world_rank(rank), kTreeTag};
  const TypedBuffer buffer = wrap_elements(&value, 1);
  finish_request(engine, is_send ? *engine.start_send(buffer, envelope, SendMode::kLibrary)
                                 : *engine.start_receive(buffer, envelope));
}

// The kernel refuses an anonymous mapping of that size, but does not account for a memory file.
void check_host_memory(std::size_t byte_count) {
  struct sysinfo info {};
  if (::sysinfo(&info) != 0) return;
  const std::size_t limit = (info.totalram + info.totalswap) * info.mem_unit;
  if (byte_count <= limit) return;
  throw_error(ErrorClass::kNoMemory, "the window needs {} bytes on one node, whose host has {} bytes of memory",
              byte_count, limit);
}

}  // namespace

// The subtree of a member is a range of indices that starts with its own.
NodeMemory::NodeMemory(Communicator& communicator, std::size_t data_size, std::optional<Error>& error) {
  const NodeSegment& segment = communicator.get_engine().get_agent_connection().get_segment();
  ranks_ = list_node_ranks(communicator, segment);
  own_index_ = static_cast<int>(std::ranges::lower_bound(ranks_, communicator.get_rank()) - ranks_.begin());
  std::vector<std::pair<int, std::size_t>> child_offsets;
  std::size_t subtree_size = std::min(data_size, kMaxCountedSize);
  for (int distance = 1; (own_index_ & distance) == 0 && own_index_ + distance < std::ssize(ranks_); distance *= 2) {
    child_offsets.emplace_back(ranks_[own_index_ + distance], subtree_size);
    std::size_t child_size = 0;
    transfer_value(communicator, child_offsets.back().first, child_size, /*is_send=*/false);
    subtree_size += child_size;
  }
  Allocation allocation{kNoRange, subtree_size, 0};
  if (own_index_ > 0) {
    const int parent_rank = ranks_[own_index_ & (own_index_ - 1)];
    transfer_value(communicator, parent_rank, subtree_size, /*is_send=*/true);
    transfer_value(communicator, parent_rank, allocation, /*is_send=*/false);
  }
  own_data_offset_ = allocation.data_offset;
  byte_count_ = get_header_size() + round_up(allocation.data_size, get_page_size());
  if (ranks_.size() == 1) {
    error = capture_error([&] { map_memory(-1, 0); });
    return;
  }
  if (own_index_ == 0) {
    error = capture_error([&] {
      check_host_memory(byte_count_);
      allocation.file_offset = reserve_shared_range(segment, byte_count_);
    });
  }
  for (const auto& [child_rank, offset] : child_offsets) {
    allocation.data_offset = own_data_offset_ + offset;
    transfer_value(communicator, child_rank, allocation, /*is_send=*/true);
  }
  if (allocation.file_offset == kNoRange) {
    if (!error) error.emplace(ErrorClass::kNoMemory, "the first rank of the node could not allocate the window");
    return;
  }
  error = capture_error([&] { map_memory(segment.get_memory_descriptor(), allocation.file_offset); });
}

NodeMemory::~NodeMemory() {
  if (address_ == nullptr) return;
  if (ranks_.size() > 1 && ++get_departure_count() == std::ssize(ranks_)) ::madvise(address_, byte_count_, MADV_REMOVE);
  ::munmap(address_, byte_count_);
}

std::size_t NodeMemory::get_header_size() const {
  return round_up(ranks_.size() * (sizeof(ControlBlock) + sizeof(int)) + sizeof(int), get_page_size());
}

// The only member on a node takes private memory, and passes no descriptor.
void NodeMemory::map_memory(int descriptor, std::size_t file_offset) {
  void* const address =
      ::mmap(nullptr, byte_count_, PROT_READ | PROT_WRITE, descriptor >= 0 ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS,
             descriptor, static_cast<off_t>(file_offset));
  if (address == MAP_FAILED) throw_error(ErrorClass::kNoMemory, "cannot map {} bytes for the window", byte_count_);
  address_ = static_cast<std::byte*>(address);
}

}  // namespace libra::window
