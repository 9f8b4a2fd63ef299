#include "transport/node_segment.h"

#include <sys/eventfd.h>

#include <cstring>
#include <mutex>

#include "base/usable_cores.h"
#include "transport/futex.h"
#include "transport/mailbox.h"
#include "transport/rank_inheritance.h"
#include "transport/socket_doorbell.h"

namespace libra {
namespace {

// Changes with the layout of the segment, the mailboxes or the packets.
constexpr std::uint64_t kLayoutVersion = 0x4c69'6272'6100'0005;
static_assert(offsetof(Mailbox, blocks) + sizeof(Mailbox::blocks) == sizeof(Mailbox));
constexpr std::size_t kPageAlignment = 64 * kKiB;
// The first slots of all ranks are adjacent, so a receiver of many ranks' messages maps few pages.
constexpr std::uint32_t kSlotsPerCacheLine = kCacheLineSize / sizeof(std::uint32_t);

// The start of the memory file. The encoded configuration follows it.
struct Preamble {
  std::uint64_t layout_version;
  std::uint64_t configuration_size;
};

}  // namespace

struct NodeSegment::Header {
  HostLoad initial_load;
  std::atomic<int> process_count, rank_count, usable_core_count;  // the present HostLoad
  std::atomic<std::uint32_t> host_generation;
  std::atomic<bool> has_slow_network;
  std::atomic<bool> has_failure;
  ErrorClass failure_class;
  char failure_text[kMaxErrorTextLength + 1];
};

// Offsets in the memory file. Everything before the send buffers is mapped by every process.
struct NodeSegment::Layout {
  explicit Layout(const NodeConfiguration& configuration) {
    const std::size_t rank_count = configuration.placement.get_local_rank_count(configuration.node_index);
    header = round_up(sizeof(Preamble) + encode(configuration).size(), kCacheLineSize);
    failed_rank_bits = round_up(header + sizeof(Header), kCacheLineSize);
    doorbells = round_up(failed_rank_bits + configuration.placement.get_rank_count() / 8 + 8, kCacheLineSize);
    rank_statuses = doorbells + (rank_count + 1) * sizeof(Doorbell);
    root_claim_words = rank_statuses + rank_count * sizeof(RankStatus);
    transfer_slots = root_claim_words + kRootClaimWordCount * sizeof(std::uint64_t);
    mailboxes = round_up(transfer_slots + rank_count * kTransferSlotCount * sizeof(std::uint32_t), kPageAlignment);
    send_buffers = round_up(mailboxes + (rank_count + 1) * sizeof(Mailbox), kPageAlignment);
    end = send_buffers + rank_count * (kSendBufferRangeSize + kCollectiveRegionCount * kCollectiveRegionSize);
  }

  std::size_t header, failed_rank_bits, doorbells, rank_statuses, root_claim_words, transfer_slots, mailboxes,
      send_buffers, end;
};

NodeSegment NodeSegment::create(const NodeConfiguration& configuration) {
  const int rank_count = configuration.placement.get_local_rank_count(configuration.node_index);
  if (rank_count > kMaxLocalRankCount) {
    throw_error(ErrorClass::kArgument, "{} ranks on one node exceed the limit of {}", rank_count, kMaxLocalRankCount);
  }
  FileDescriptor doorbell(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  NodeSegment segment(create_memory_file(kSegmentFileName, Layout(configuration).end), std::move(doorbell),
                      configuration);
  const Bytes encoded = encode(configuration);
  std::byte* start = segment.mapping_.get_bytes().data();
  new (start) Preamble{kLayoutVersion, encoded.size()};
  std::memcpy(start + sizeof(Preamble), encoded.data(), encoded.size());
  const HostLoad load{configuration.host_process_count, configuration.host_rank_count, count_usable_cores()};
  segment.header_->initial_load = load;
  segment.set_host_load(load);
  return segment;
}

NodeSegment NodeSegment::attach(FileDescriptor memory, FileDescriptor agent_doorbell) {
  Preamble preamble{};
  check_system_call(::pread(memory.get(), &preamble, sizeof preamble, 0), "read the node's shared memory");
  if (preamble.layout_version != kLayoutVersion) {
    throw_error(ErrorClass::kOther, "libmpi_abi.so.1 and mpiexec come from different versions of Libra");
  }
  Bytes encoded(preamble.configuration_size);
  check_system_call(::pread(memory.get(), encoded.data(), encoded.size(), sizeof preamble), "read the configuration");
  return {std::move(memory), std::move(agent_doorbell), decode<NodeConfiguration>(encoded)};
}

NodeSegment::NodeSegment(FileDescriptor memory, FileDescriptor agent_doorbell, NodeConfiguration configuration)
    : memory_(std::move(memory)),
      agent_doorbell_(std::move(agent_doorbell)),
      configuration_(std::move(configuration)),
      first_rank_(configuration_.placement.get_first_rank(configuration_.node_index)),
      local_rank_count_(configuration_.placement.get_local_rank_count(configuration_.node_index)) {
  const Layout layout(configuration_);
  mapping_ = MemoryMapping(memory_.get(), 0, layout.send_buffers);
  std::byte* start = mapping_.get_bytes().data();
  header_ = reinterpret_cast<Header*>(start + layout.header);
  failure_flag_ = &header_->has_failure;
  host_generation_ = &header_->host_generation;
  failed_rank_bits_ = reinterpret_cast<std::atomic<std::uint64_t>*>(start + layout.failed_rank_bits);
  doorbells_ = reinterpret_cast<Doorbell*>(start + layout.doorbells);
  rank_statuses_ = reinterpret_cast<RankStatus*>(start + layout.rank_statuses);
  root_claim_words_ = reinterpret_cast<std::atomic<std::uint64_t>*>(start + layout.root_claim_words);
  transfer_slots_ = reinterpret_cast<std::atomic<std::uint32_t>*>(start + layout.transfer_slots);
  mailboxes_ = reinterpret_cast<Mailbox*>(start + layout.mailboxes);
}

HostPolicy NodeSegment::get_host_policy() const {
  HostPolicy policy = compute_host_policy(configuration_, header_->initial_load,
                                          {header_->process_count, header_->rank_count, header_->usable_core_count});
  policy.waiting.has_slow_network = has_slow_network();
  return policy;
}

void NodeSegment::set_slow_network(bool is_slow) const {
  if (header_->has_slow_network.exchange(is_slow) != is_slow) ++header_->host_generation;
}

bool NodeSegment::has_slow_network() const { return header_->has_slow_network.load(std::memory_order_relaxed); }

void NodeSegment::set_host_load(const HostLoad& load) const {
  header_->process_count = load.process_count;
  header_->rank_count = load.rank_count;
  header_->usable_core_count = load.usable_core_count;
  ++header_->host_generation;
}

RankStatus& NodeSegment::get_rank_status(int local_index) const { return rank_statuses_[local_index]; }

void NodeSegment::notify_rank(int local_index) const {
  rank_statuses_[local_index].notification_count.fetch_add(1);
  wake_endpoint(local_index);
}

void NodeSegment::publish_failure(const Error& error, const std::vector<int>& failed_ranks) const {
  static std::mutex mutex;  // Only threads of the agent publish.
  const std::lock_guard lock(mutex);
  for (const int rank : failed_ranks) {
    LIBRA_ASSERT(rank >= 0 && rank < configuration_.placement.get_rank_count());
    failed_rank_bits_[rank / 64].fetch_or(std::uint64_t{1} << rank % 64);
  }
  if (has_failure()) return;
  header_->failure_class = error.get_class();
  std::string_view(error.what()).copy(header_->failure_text, kMaxErrorTextLength);
  header_->has_failure.store(true);
  for (int local_index = 0; local_index < local_rank_count_; ++local_index) raise_error(local_index);
}

void NodeSegment::record_deadlock(int local_index, const std::string& text) const {
  RankStatus& status = rank_statuses_[local_index];
  if (status.has_error.load() || status.is_deadlocked.load()) return;
  text.copy(status.deadlock_text, kMaxErrorTextLength);
  status.is_deadlocked.store(true);
}

void NodeSegment::raise_error(int local_index) const {
  rank_statuses_[local_index].has_error.store(true);
  wake_endpoint(local_index);
}

Error NodeSegment::get_rank_error(int local_index) const {
  const RankStatus& status = rank_statuses_[local_index];
  if (status.is_deadlocked.load()) return {ErrorClass::kDeadlock, status.deadlock_text};
  return {header_->failure_class, header_->failure_text};
}

std::vector<int> NodeSegment::get_failed_ranks() const {
  std::vector<int> ranks;
  for (int rank = 0; rank < configuration_.placement.get_rank_count(); ++rank) {
    if ((failed_rank_bits_[rank / 64].load() >> rank % 64 & 1) != 0) ranks.push_back(rank);
  }
  return ranks;
}

Mailbox& NodeSegment::get_mailbox(int endpoint) const { return mailboxes_[endpoint]; }

void NodeSegment::wake_endpoint(int endpoint) const {
  auto& doorbell = get_doorbell(endpoint).is_sleeping;
  const std::uint32_t sleep_state = doorbell.load() == 0 ? 0 : doorbell.exchange(0);
  if (sleep_state == 0) return;
  if (sleep_state == SocketDoorbell::kSleepState) {
    SocketDoorbell::wake_owner(get_doorbell(endpoint));
  } else if (endpoint == get_agent_endpoint()) {
    ::eventfd_write(agent_doorbell_.get(), 1);
  } else {
    wake_futex_waiter(doorbell);
  }
}

void NodeSegment::wake_progress_thread(int local_index) const {
  auto& is_requested = get_doorbell(local_index).is_progress_requested;
  if (is_requested.exchange(1) == 0) wake_futex_waiter(is_requested);
}

bool NodeSegment::wait_for_progress_request(int local_index, Duration timeout) const {
  auto& is_requested = get_doorbell(local_index).is_progress_requested;
  wait_on_futex(is_requested, 0, timeout);
  return is_requested.load() != 0 && is_requested.exchange(0) != 0;
}

std::atomic<std::uint32_t>& NodeSegment::get_transfer_slot(int local_index, std::uint32_t slot_index) const {
  LIBRA_ASSERT(slot_index < kTransferSlotCount);
  const std::size_t line_index = std::size_t{slot_index} / kSlotsPerCacheLine * local_rank_count_ + local_index;
  return transfer_slots_[line_index * kSlotsPerCacheLine + slot_index % kSlotsPerCacheLine];
}

std::size_t NodeSegment::get_send_buffer_offset(int local_index) const {
  return mapping_.get_bytes().size() + local_index * kSendBufferRangeSize;
}

// The regions follow the send buffers of all ranks.
std::size_t NodeSegment::get_collective_region_offset(int local_index, int region_index) const {
  return get_send_buffer_offset(local_rank_count_) +
         (local_index * kCollectiveRegionCount + region_index) * kCollectiveRegionSize;
}

NodeSegment::ByteRun NodeSegment::classify_bytes(std::uint64_t offset) const {
  const auto get_offset = [&](const void* address) {
    return static_cast<std::uint64_t>(static_cast<const std::byte*>(address) - mapping_.get_bytes().data());
  };
  if (offset < get_offset(mailboxes_)) return {true, get_offset(mailboxes_) - offset};
  if (const std::uint64_t index = (offset - get_offset(mailboxes_)) / sizeof(Mailbox);
      index <= std::uint64_t(local_rank_count_)) {
    const std::uint64_t blocks_offset = get_offset(mailboxes_[index].blocks);
    if (offset < blocks_offset) return {true, blocks_offset - offset};
    const std::uint64_t position = offset - blocks_offset;
    return {(mailboxes_[index].used_blocks >> position / kMaxPayloadSize & 1) != 0,
            kMaxPayloadSize - position % kMaxPayloadSize};
  }
  if (offset < get_send_buffer_offset(0)) return {false, get_send_buffer_offset(0) - offset};
  if (offset >= get_send_buffer_offset(local_rank_count_)) return {true, UINT64_MAX};
  const std::uint64_t position = (offset - get_send_buffer_offset(0)) % kSendBufferRangeSize;
  const std::uint64_t end = rank_statuses_[(offset - get_send_buffer_offset(0)) / kSendBufferRangeSize].send_buffer_end;
  return position < end ? ByteRun{true, end - position} : ByteRun{false, kSendBufferRangeSize - position};
}

}  // namespace libra
