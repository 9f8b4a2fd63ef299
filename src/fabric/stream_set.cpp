#include "fabric/stream_set.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/format.h"
#include "fabric/packet_stream.h"

namespace libra::fabric {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinProbeInterval = 1ms;
constexpr Duration kMaxProbeInterval = 60s;
constexpr Duration kMinStartDelay = 250ms;
constexpr Duration kMaxStartDelay = 600s;
constexpr int kStartDelayFactor = 4;
// A failure that comes this long after the previous start counts as a first one.
constexpr Duration kFailureMemory = 60s;
// Providers document lost wake-ups, and some accept connections only in a poll.
constexpr Duration kMaxSleepTime = 20ms;
// Applies if no descriptor announces the work.
constexpr Duration kPollInterval = 200us;

struct Announcement {
  std::uint64_t token = 0;  // The link resends it on later connections, for which it is not valid.
  std::string provider;
  Bytes address;

  LIBRA_FIELDS(token, provider, address)
};

}  // namespace

class StreamSet::Connection final : public Bypass {
 public:
  Connection(StreamSet& set, int peer_rank, const SessionKeys& keys)
      : set_(set), peer_rank_(peer_rank), peer_(set.peers_.at(peer_rank)), stream_(keys), timer_(set.loop_, [this] {
          handle_timer();
        }) {
    peer_.connection = this;
    if (set.endpoint_) schedule_start();
  }

  ~Connection() override { peer_.connection = nullptr; }

  PacketStream& get_stream() { return stream_; }
  bool has_announced() const { return has_announced_; }
  void schedule_start() { timer_.start_at(peer_.next_start_time); }
  void cancel_start() { timer_.cancel(); }

  void handle_announcement(Announcement announcement) {
    if (announcement.token != stream_.get_receive_token()) return;
    peer_announcement_ = std::move(announcement);
    if (has_announced_) restart_probes();
  }

  // A packet shows that the provider has connected.
  void restart_probes() {
    probe_interval_ = kMinProbeInterval;
    timer_.start_after(Duration::zero());
  }

  void record_waiting_state() { set_.has_waiting_connection_ |= stream_.is_blocked() || stream_.has_failed(); }

  std::optional<std::size_t> write_output(std::span<const ByteView> views, std::uint64_t socket_byte_count) override {
    const std::optional<std::size_t> byte_count = stream_.write_output(views, socket_byte_count);
    if (byte_count) set_.handlers_.on_sent(*byte_count);
    if (byte_count > 0 && !std::exchange(set_.has_used_endpoint_, true)) set_.handlers_.on_first_use();
    record_waiting_state();
    return byte_count;
  }

  bool has_input(std::uint64_t socket_byte_count) const override { return stream_.has_input(socket_byte_count); }

  std::size_t read_input(MutableByteView buffer) override {
    const std::size_t byte_count = stream_.read_input(buffer);
    record_waiting_state();
    return byte_count;
  }

  void handle_stall() override {
    if (!stream_.is_sending()) return;
    const TimePoint now = Clock::now();
    if (now - peer_.next_start_time > kFailureMemory) peer_.start_delay = {};
    peer_.start_delay = std::clamp(kStartDelayFactor * peer_.start_delay, kMinStartDelay, kMaxStartDelay);
    peer_.next_start_time = now + peer_.start_delay;
  }

 private:
  void handle_timer() {
    Endpoint& endpoint = *set_.endpoint_;
    if (!std::exchange(has_announced_, true)) {
      const ByteView address = endpoint.get_address();
      set_.handlers_.send_announcement(
          peer_rank_,
          encode(Announcement{stream_.get_send_token(), endpoint.get_provider(), {address.begin(), address.end()}}));
    }
    if (peer_announcement_) add_peer(endpoint, *std::exchange(peer_announcement_, std::nullopt));
    if (!stream_.has_peer() || stream_.is_sending()) return;
    stream_.send_probe();
    timer_.start_after(probe_interval_);
    probe_interval_ = std::min(probe_interval_ * 3 / 2, kMaxProbeInterval);
  }

  void add_peer(Endpoint& endpoint, const Announcement& announcement) {
    if (announcement.provider != endpoint.get_provider()) {
      return set_.handlers_.on_error(format_text("rank {} uses the provider {}", peer_rank_, announcement.provider));
    }
    const std::optional<Endpoint::PeerHandle> handle = endpoint.add_peer(announcement.address);
    if (!handle) return set_.handlers_.on_error(format_text("fi_av_insert rejects the address of rank {}", peer_rank_));
    stream_.set_peer(endpoint, *handle);
  }

  StreamSet& set_;
  const int peer_rank_;
  Peer& peer_;
  PacketStream stream_;
  bool has_announced_ = false;
  std::optional<Announcement> peer_announcement_;  // until the endpoint knows it
  Duration probe_interval_ = kMinProbeInterval;
  Timer timer_;  // runs only while there is an endpoint
};

StreamSet::StreamSet(EventLoop& loop, Handlers handlers) : loop_(loop), handlers_(std::move(handlers)) {}

StreamSet::~StreamSet() = default;

std::unique_ptr<Bypass> StreamSet::create_bypass(Link& link, int peer_rank, const SessionKeys& keys) {
  peers_[peer_rank].link = &link;
  return std::make_unique<Connection>(*this, peer_rank, keys);
}

void StreamSet::handle_announcement(int peer_rank, ByteView announcement) {
  peers_.at(peer_rank).connection->handle_announcement(decode<Announcement>(announcement));
}

// The descriptor may stay readable until the next prepare_sleep, so it is watched only from then to its first event.
void StreamSet::attach_endpoint(std::unique_ptr<Endpoint> endpoint) {
  if (const int descriptor = endpoint->get_wait_descriptor(); descriptor >= 0)
    watch_.emplace(loop_, descriptor, 0, [this](std::uint32_t) { watch_->set_events(0); });
  endpoint_ = std::move(endpoint);
  has_used_endpoint_ = false;
  for (const auto& [rank, peer] : peers_) {
    if (peer.connection != nullptr) peer.connection->schedule_start();
  }
  loop_.post([] {});  // A thread that sleeps does not know the new timers.
}

std::unique_ptr<Endpoint> StreamSet::detach_endpoint() {
  for (const auto& [rank, peer] : peers_) {
    if (peer.connection == nullptr) continue;
    peer.connection->has_announced() ? peer.link->reset_connection() : peer.connection->cancel_start();
  }
  watch_.reset();
  return std::move(endpoint_);
}

bool StreamSet::poll() {
  if (!endpoint_) return false;
  const bool has_progress = endpoint_->poll(*this);
  if (std::exchange(has_waiting_connection_, false)) retry_connections();
  return has_progress;
}

Duration StreamSet::prepare_sleep(Duration timeout) {
  if (!endpoint_) return timeout;
  if (!endpoint_->prepare_sleep()) return Duration::zero();
  if (watch_) watch_->set_events(EPOLLIN);
  return std::min(timeout, watch_ && !has_waiting_connection_ ? kMaxSleepTime : kPollInterval);
}

bool StreamSet::has_all_traffic() const {
  return !peers_.empty() && std::ranges::all_of(peers_, [](const auto& entry) {
    return entry.second.connection != nullptr && entry.second.connection->get_stream().is_sending();
  });
}

void StreamSet::handle_packet(ByteView packet) {
  PacketHeader header{};
  if (packet.size() < sizeof header) return;
  std::memcpy(&header, packet.data(), sizeof header);
  for (const auto& [rank, peer] : peers_) {
    if (peer.connection == nullptr || !peer.connection->has_announced()) continue;
    PacketStream& stream = peer.connection->get_stream();
    if (stream.get_receive_token() != header.token) continue;
    stream.handle_packet(header, packet.subspan(sizeof header));
    if (!stream.is_sending()) peer.connection->restart_probes();
    peer.connection->record_waiting_state();
    peer.link->handle_bypass_event();
    if (peer.connection != nullptr) stream.release_packet();
    return;
  }
}

void StreamSet::handle_send_completion(std::uint64_t send_id, bool has_succeeded) {
  for (const auto& [rank, peer] : peers_) {
    if (peer.connection == nullptr || peer.connection->get_stream().get_send_token() != send_id) continue;
    peer.connection->get_stream().handle_send_completion(has_succeeded);
    return peer.connection->record_waiting_state();
  }
}

void StreamSet::retry_connections() {
  for (const auto& [rank, peer] : peers_) {
    if (peer.connection == nullptr) continue;
    PacketStream& stream = peer.connection->get_stream();
    if (stream.has_failed()) {
      peer.connection->handle_stall();
      peer.link->reset_connection();
    } else if (stream.is_blocked()) {
      stream.retry_status();
      peer.connection->record_waiting_state();
      peer.link->handle_bypass_event();
    }
  }
}

}  // namespace libra::fabric
