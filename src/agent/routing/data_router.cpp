#include "agent/routing/data_router.h"

#include <sys/eventfd.h>

#include <thread>

#include "agent/routing/link_activity.h"
#include "agent/routing/write_batcher.h"
#include "transport/backoff.h"
#include "transport/home_core.h"
#include "transport/transfer_slot.h"

namespace libra {
namespace {

// Above this many unwritten bytes the ranks' packets stay in the agent's mailbox.
constexpr std::size_t kMaxQueuedByteCount = 8 * kMiB;
// A larger batch would keep the network idle for longer than it saves.
constexpr std::size_t kMaxBatchSize = 128 * kKiB;
// Each write ends with a partly filled segment, so between hosts a batch for one node continues for longer.
constexpr std::size_t kMaxSingleLinkBatchSize = 640 * kKiB;

}  // namespace

class DataRouter::Implementation {
 public:
  Implementation(const NodeSegment& segment, const LinkSetConfig& links, const RouterState* state)
      : segment_(segment),
        placement_(segment.get_configuration().placement),
        port_(segment, segment.get_agent_endpoint()),
        deliveries_(port_),
        batcher_(segment),
        activity_(placement_.get_node_count()),
        links_(loop_, links.select_plane(Plane::kData),
               [this](int node_index, ByteView message) { handle_message(node_index, message); }),
        doorbell_watch_(loop_, segment.get_agent_doorbell_descriptor(), EPOLLIN,
                        [this](std::uint32_t) { clear_doorbell(); }) {
    if (state != nullptr) {
      port_.restore_state(state->port);
      deliveries_.restore_state(state->deliveries);
      links_.restore_state(state->links);
      for (const int node_index : state->nodes_with_direct_links) activity_.record_direct_link(node_index);
    }
    start_activity_period();
    thread_ = std::thread([this] { run(); });
  }

  ~Implementation() {
    loop_.post([this] { is_stopped_ = true; });
    thread_.join();
  }

  Pause pause(std::function<void(RouterState)> on_paused) {
    std::promise<bool> promise;
    loop_.post([this, should_end = promise.get_future().share(), on_paused = std::move(on_paused)] {
      pending_pause_ = [=, this] {
        on_paused({port_.save_state(), deliveries_.save_state(), links_.save_state(),
                   activity_.list_nodes_with_direct_links()});
        is_stopped_ |= should_end.get();
      };
    });
    return Pause(std::move(promise));
  }

  std::vector<int> list_linked_nodes() const {
    std::vector<int> node_indices = links_.list_linked_nodes();
    std::erase_if(node_indices, [this](int node_index) { return activity_.is_idle(node_index); });
    return node_indices;
  }

 private:
  void run() {
    ::pthread_setname_np(::pthread_self(), "libra-data");
    // The data thread of a single rank runs in turn with it, so they do best on one core.
    std::optional<HomeCore> home_core;
    if (segment_.get_local_rank_count() == 1) home_core.emplace(segment_, 0);
    for (Backoff backoff(segment_); !is_stopped_;) {
      if (home_core && home_core->is_assigned()) home_core->move_if_displaced(Clock::now());
      const bool has_local_progress = poll_mailboxes();
      const bool has_progress = poll_links(Duration::zero()) || has_local_progress;
      if (has_progress || pending_pause_ || (!backoff.try_spin() && !backoff.try_yield(Clock::now()) && sleep(backoff)))
        backoff.reset();
      if (pending_pause_) std::exchange(pending_pause_, nullptr)();
    }
  }

  void start_activity_period() {
    activity_.start_next_period();
    for (const int node_index : links_.list_linked_nodes()) {
      if (!links_.is_acknowledged(node_index)) activity_.record_use(node_index);
    }
    activity_timer_.start_no_later_than(Clock::now() + LinkActivity::kPeriod);
  }

  void record_packet(int node_index, const PacketHeader& header) {
    activity_.record_use(node_index);
    if (header.kind == PacketKind::kLinkControl) activity_.record_direct_link(node_index);
  }

  bool collect_packets() {
    return links_.get_queued_byte_count() < kMaxQueuedByteCount && port_.poll([this](Packet& packet) {
      const int node_index = placement_.get_node_index(packet.header.destination);
      record_packet(node_index, packet.header);
      latest_node_index_ = node_index;
      links_.send(node_index, view_bytes(packet.header), packet.payload);
    });
  }

  bool poll_mailboxes() {
    const bool has_packets = collect_packets();
    if (has_packets) {
      port_.cancel_sleep();
      batcher_.complete_batch([this] {
        collect_packets();
        const std::size_t byte_count = links_.get_queued_byte_count();
        const bool is_single_link = links_.get_queued_byte_count(latest_node_index_) == byte_count;
        return byte_count < (is_single_link && segment_.get_host_policy().waiting.has_other_hosts
                                 ? kMaxSingleLinkBatchSize
                                 : kMaxBatchSize);
      });
      links_.flush();
    }
    return deliveries_.run_backlog() || has_packets;
  }

  bool poll_links(Duration timeout) {
    if (!loop_.run_once(timeout)) return false;
    links_.flush();
    publish_network_speed();
    return true;
  }

  void publish_network_speed() {
    const LinkCounters& counters = links_.get_counters();
    if (std::exchange(connection_count_, counters.connection_count) == counters.connection_count) return;
    segment_.set_slow_network(2 * counters.slow_connection_count > counters.connection_count);
  }

  // Returns false after a timeout.
  bool sleep(Backoff& backoff) {
    const bool may_miss_wakeup = !port_.has_reliable_wakeups() || deliveries_.has_backlog();
    const Duration timeout = may_miss_wakeup ? backoff.take_sleep_timeout() : Backoff::kMaxSleepTimeout;
    deliveries_.request_space_notifications();
    port_.announce_sleep();
    const bool has_progress = poll_mailboxes() || poll_links(timeout);
    port_.cancel_sleep();
    return has_progress;
  }

  void clear_doorbell() const {
    eventfd_t count = 0;
    ::eventfd_read(segment_.get_agent_doorbell_descriptor(), &count);
  }

  void handle_message(int node_index, ByteView message) {
    PacketHeader header = read_packet_header(message);
    record_packet(node_index, header);
    const int endpoint = header.destination - segment_.get_first_rank();
    LIBRA_ASSERT(endpoint >= 0 && endpoint < segment_.get_local_rank_count());
    if (header.kind == PacketKind::kProgressRequest) return segment_.wake_progress_thread(endpoint);
    if (header.kind == PacketKind::kClearance && try_serve_clearance(node_index, header)) {
      header.kind = PacketKind::kServed;
    }
    deliveries_.deliver(endpoint, header, message.subspan(sizeof header));
  }

  bool try_serve_clearance(int node_index, const PacketHeader& clearance) {
    const TransferFields& range = clearance.transfer;
    TransferSlot slot(segment_, clearance.destination, range.slot_index);
    if (!slot.claim_unless_staged()) return false;
    const PacketHeader header{
        .kind = PacketKind::kData, .source = clearance.destination, .destination = clearance.source, .transfer = range};
    for (std::int64_t offset = range.begin_offset; offset < range.end_offset; offset += kMaxPayloadSize) {
      const std::size_t size = std::min<std::size_t>(kMaxPayloadSize, range.end_offset - offset);
      const MutableByteView message = links_.append_message(node_index, sizeof header + size);
      std::memcpy(message.data(), &header, sizeof header);
      slot.read_staged_bytes(offset, message.subspan(sizeof header));
    }
    return true;
  }

  const NodeSegment& segment_;
  const Placement& placement_;
  Port port_;
  DeliveryQueue deliveries_;
  WriteBatcher batcher_;
  LinkActivity activity_;
  EventLoop loop_;
  LinkSet links_;
  Watch doorbell_watch_;
  Timer activity_timer_{loop_, [this] { start_activity_period(); }};
  std::uint64_t connection_count_ = 0;  // at the last publication
  int latest_node_index_ = 0;           // of the latest packet from a rank
  bool is_stopped_ = false;
  std::function<void()> pending_pause_;  // waits until the loop has returned, so that no event follows its end
  std::thread thread_;
};

DataRouter::DataRouter(const NodeSegment& segment, const LinkSetConfig& links, const RouterState* state)
    : implementation_(std::make_unique<Implementation>(segment, links, state)) {}

DataRouter::~DataRouter() = default;

DataRouter::Pause DataRouter::pause(std::function<void(RouterState)> on_paused) {
  return implementation_->pause(std::move(on_paused));
}

std::vector<int> DataRouter::list_linked_nodes() const { return implementation_->list_linked_nodes(); }

}  // namespace libra
