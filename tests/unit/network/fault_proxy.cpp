#include "fault_proxy.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <cerrno>

namespace libra {
namespace {

constexpr std::size_t kBlockSize = 64 * kKiB;

int attach_filter(const FileDescriptor& socket, bool is_discarding) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, is_discarding ? 0 : UINT32_MAX);
  const sock_fprog program{1, &instruction};
  return ::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

void set_packet_discard(const FileDescriptor& socket, bool is_discarding) {
  check_system_call(attach_filter(socket, is_discarding), "attach filter");
}

}  // namespace

FaultProxy::FaultProxy(EventLoop& loop, const Address& target)
    : loop_(loop), target_(target), watch_(loop, listening_socket_.get(), EPOLLIN, [this](auto) { accept_relay(); }) {}

void FaultProxy::reset_connections() {
  for (Relay& relay : relays_) {
    for (End& end : relay) {
      end.watch.reset();
      abort_connection(end.socket);
    }
  }
  relays_.clear();
}

void FaultProxy::set_corruption_interval(std::size_t mean_byte_count) {
  corruption_interval_ = corruption_offset_ = mean_byte_count;
}

bool FaultProxy::is_cut_permitted() {
  return attach_filter(open_listening_socket(create_loopback_address()), false) == 0 || errno != EPERM;
}

void FaultProxy::set_cut(bool is_cut) {
  set_packet_discard(listening_socket_, is_cut);
  for (const Relay& relay : relays_) {
    for (const End& end : relay) set_packet_discard(end.socket, is_cut);
  }
}

void FaultProxy::accept_relay() {
  FileDescriptor socket = accept_connection(listening_socket_);
  if (!socket) return;
  const auto relay = relays_.emplace(relays_.end());
  (*relay)[0].socket = std::move(socket);
  (*relay)[1].socket = start_connect(target_);
  for (End& end : *relay) {
    end.watch.emplace(loop_, end.socket.get(), EPOLLIN, [this, relay](auto) {
      if (!forward_bytes(*relay, 0) || !forward_bytes(*relay, 1)) {
        relays_.erase(relay);
        return;
      }
      for (const int index : {0, 1}) {
        const bool can_read = (*relay)[1 - index].output.empty();
        const bool can_write = !(*relay)[index].output.empty();
        (*relay)[index].watch->set_events((can_read ? EPOLLIN : 0U) | (can_write ? EPOLLOUT : 0U));
      }
    });
  }
}

// Returns false once either connection has ended.
bool FaultProxy::forward_bytes(Relay& relay, int source_index) {
  Bytes& output = relay[1 - source_index].output;
  if (output.empty()) {
    output.resize(kBlockSize);
    const auto byte_count = read_socket(relay[source_index].socket, output);
    if (!byte_count) return false;
    output.resize(*byte_count);
    corrupt_bytes(output);
    if (source_index == 0 && recording_.size() < kBlockSize) codec::write_bytes(recording_, output);
  }
  const ByteView view = output;
  const auto byte_count = write_socket(relay[1 - source_index].socket, {&view, 1});
  output.erase(output.begin(), output.begin() + byte_count.value_or(0));
  return byte_count.has_value();
}

void FaultProxy::corrupt_bytes(MutableByteView bytes) {
  if (corruption_interval_ == 0) return;
  for (; corruption_offset_ < bytes.size(); corruption_offset_ += 1 + random_() % (2 * corruption_interval_)) {
    bytes[corruption_offset_] ^= std::byte{1} << random_() % 8;
  }
  corruption_offset_ -= bytes.size();
}

}  // namespace libra
