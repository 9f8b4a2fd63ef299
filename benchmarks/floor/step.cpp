#include "step.h"

#include <sys/socket.h>

#include "base/error.h"

namespace benchmarks {
namespace {

std::size_t get_transferred_size(ssize_t result, int peer) {
  if (result > 0) return result;
  if (result < 0 && errno == EAGAIN) return 0;
  libra::throw_error(libra::ErrorClass::kOther, "host {} closed its connection", peer);
}

}  // namespace

std::map<int, PeerTraffic> list_neighbors(const std::vector<int>& grid, const std::vector<int>& face_byte_counts,
                                          int host_index) {
  std::map<int, PeerTraffic> neighbors;
  int stride = 1;
  for (int axis = std::ssize(grid) - 1; axis >= 0; stride *= grid[axis--]) {
    const int position = host_index / stride % grid[axis];
    for (const int offset : {1, grid[axis] - 1}) {
      const int peer = host_index + ((position + offset) % grid[axis] - position) * stride;
      if (peer == host_index) continue;
      neighbors[peer].outgoing_byte_count += face_byte_counts[axis];
      neighbors[peer].incoming_byte_count += face_byte_counts[axis];
    }
  }
  return neighbors;
}

Exchange::Exchange(const Connections& connections, const std::map<int, PeerTraffic>& neighbors, int host_index)
    : host_index_(host_index), timeout_s_(connections.get_timeout_s()) {
  const auto create_buffer = [](std::size_t byte_count) {
    return Buffer((byte_count + sizeof(double) - 1) / sizeof(double));
  };
  for (const auto& [peer, traffic] : neighbors) {
    transfers_.push_back(
        {peer, create_buffer(traffic.outgoing_byte_count), create_buffer(traffic.incoming_byte_count)});
    poll_entries_.push_back({.fd = connections.get_descriptor(peer)});
  }
}

// Makes a system call only in the directions that `entry` reports as ready.
void Exchange::advance_transfer(Transfer& transfer, pollfd& entry) {
  if (!transfer.unsent.empty() && (entry.revents & ~POLLIN)) {
    const ssize_t result = send(entry.fd, transfer.unsent.data(), transfer.unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    transfer.unsent = transfer.unsent.subspan(get_transferred_size(result, transfer.peer));
  }
  if (!transfer.unreceived.empty() && (entry.revents & ~POLLOUT)) {
    const ssize_t result = recv(entry.fd, transfer.unreceived.data(), transfer.unreceived.size(), MSG_DONTWAIT);
    transfer.unreceived = transfer.unreceived.subspan(get_transferred_size(result, transfer.peer));
  }
  entry.events = (transfer.unsent.empty() ? 0 : POLLOUT) | (transfer.unreceived.empty() ? 0 : POLLIN);
}

// Returns false if every transfer is complete.
bool Exchange::wait_for_sockets() {
  if (std::ranges::none_of(poll_entries_, [](const pollfd& entry) { return entry.events != 0; })) return false;
  if (libra::check_system_call(poll(poll_entries_.data(), poll_entries_.size(), 1000 * timeout_s_), "poll"))
    return true;
  libra::throw_error(libra::ErrorClass::kOther, "no neighbor made progress within --timeout {}", timeout_s_);
}

std::int64_t Exchange::exchange_faces(const Step& step, const std::function<void()>& on_received) {
  for (std::size_t index = 0; index < transfers_.size(); ++index) {
    Transfer& transfer = transfers_[index];
    Payload(step, host_index_).write_words(transfer.outgoing.get_words());
    transfer.unsent = std::as_bytes(transfer.outgoing.get_words());
    transfer.unreceived = std::as_writable_bytes(transfer.incoming.get_words());
    poll_entries_[index].revents = POLLOUT;
    advance_transfer(transfer, poll_entries_[index]);
  }
  while (wait_for_sockets()) {
    for (std::size_t index = 0; index < transfers_.size(); ++index) {
      const bool was_receiving = !transfers_[index].unreceived.empty();
      advance_transfer(transfers_[index], poll_entries_[index]);
      if (on_received && was_receiving && transfers_[index].unreceived.empty()) on_received();
    }
  }
  std::int64_t mismatch_count = 0;
  for (const Transfer& transfer : transfers_) {
    mismatch_count += Payload(step, transfer.peer).count_mismatches(transfer.incoming.get_words());
  }
  return mismatch_count;
}

std::uint64_t compute_sum(const Connections& connections, const Schedule& schedule, std::uint64_t term) {
  std::uint64_t sum = term;
  for (const auto [kind, peer] : schedule) {
    if (kind == Operation::Kind::kSend) connections.send_word(peer, sum);
    if (kind == Operation::Kind::kReceiveAndAdd) sum += connections.receive_word(peer);
    if (kind == Operation::Kind::kReceiveResult) sum = connections.receive_word(peer);
  }
  return sum;
}

}  // namespace benchmarks
