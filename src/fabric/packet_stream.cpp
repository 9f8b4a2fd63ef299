#include "fabric/packet_stream.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace libra::fabric {
namespace {

// The frames' checks use the bytes before it.
constexpr std::size_t kTokenOffset = 24;
constexpr std::uint64_t kMaxUnreportedCount = PacketStream::kWindowSize / 2;

// Copies the bytes of `views` from `offset` on, as far as they fit. Returns their number.
std::size_t gather_bytes(std::span<const ByteView> views, std::size_t offset, MutableByteView output) {
  std::size_t byte_count = 0;
  for (const ByteView view : views) {
    const std::size_t skipped_size = std::min(offset, view.size());
    const std::size_t size = std::min(view.size() - skipped_size, output.size() - byte_count);
    std::copy_n(view.begin() + skipped_size, size, output.begin() + byte_count);
    offset -= skipped_size;
    byte_count += size;
  }
  return byte_count;
}

}  // namespace

std::uint64_t get_token(const FrameKey& key) {
  std::uint64_t token = 0;
  static_assert(kTokenOffset + sizeof token <= sizeof key.secret);
  std::memcpy(&token, &key.secret[kTokenOffset], sizeof token);
  return token;
}

void PacketStream::set_peer(Endpoint& endpoint, Endpoint::PeerHandle peer) {
  endpoint_ = &endpoint;
  peer_ = peer;
}

// A refused probe does not count as blocked: each attempt on a path that does not work makes the provider connect.
void PacketStream::send_probe() {
  if (is_sending_ || incomplete_send_count_ > 0) return;
  is_answer_due_ = true;
  send_status_if_due();
}

void PacketStream::handle_send_completion(bool has_succeeded) {
  --incomplete_send_count_;
  has_failed_ |= !has_succeeded && is_sending_;
}

void PacketStream::handle_packet(const PacketHeader& header, ByteView payload) {
  has_received_ = true;
  is_sending_ |= header.has_received != 0 && has_peer();
  is_answer_due_ |= header.is_probe != 0;
  if (header.read_count <= sent_count_) peer_read_count_ = std::max(peer_read_count_, header.read_count);
  if (!payload.empty() && header.index - read_count_ < kWindowSize && !stored_payloads_.contains(header.index)) {
    input_offset_ = header.socket_byte_count;
    if (header.index == read_count_) {
      borrowed_payload_ = payload;
    } else {
      stored_payloads_.try_emplace(header.index, payload.begin(), payload.end());
    }
  }
  send_status_if_due();
}

void PacketStream::release_packet() {
  const ByteView payload = std::exchange(borrowed_payload_, {});
  if (!payload.empty()) stored_payloads_.try_emplace(read_count_, payload.begin(), payload.end());
}

std::optional<std::size_t> PacketStream::write_output(std::span<const ByteView> views,
                                                      std::uint64_t socket_byte_count) {
  if (!is_sending_) return std::nullopt;
  output_offset_ = socket_byte_count;
  std::size_t total_size = 0;
  for (const ByteView view : views) total_size += view.size();
  std::size_t byte_count = 0;
  while (byte_count < total_size && sent_count_ - peer_read_count_ < kWindowSize && !is_blocked_ && !has_failed_) {
    const MutableByteView buffer = endpoint_->get_send_buffer();
    const std::size_t size = buffer.empty() ? 0 : gather_bytes(views, byte_count, buffer.subspan(sizeof(PacketHeader)));
    if (!try_send_packet(buffer, size)) break;
    byte_count += size;
    ++sent_count_;
  }
  return byte_count;
}

bool PacketStream::has_input(std::uint64_t socket_byte_count) const {
  return socket_byte_count == input_offset_ && (!borrowed_payload_.empty() || stored_payloads_.contains(read_count_));
}

std::size_t PacketStream::read_input(MutableByteView buffer) {
  const ByteView payload = borrowed_payload_.empty() ? ByteView(stored_payloads_.at(read_count_)) : borrowed_payload_;
  const std::size_t byte_count = gather_bytes({&payload, 1}, payload_offset_, buffer);
  payload_offset_ += byte_count;
  if (payload_offset_ == payload.size()) {
    payload_offset_ = 0;
    borrowed_payload_ = {};
    stored_payloads_.erase(read_count_++);
    send_status_if_due();
  }
  return byte_count;
}

void PacketStream::retry_status() {
  is_blocked_ = false;
  send_status_if_due();
}

bool PacketStream::try_send_packet(MutableByteView buffer, std::size_t payload_size) {
  auto status = Endpoint::SendStatus::kBlocked;
  if (!buffer.empty()) {
    const PacketHeader header{send_token_, output_offset_, sent_count_, read_count_, has_received_, !is_sending_};
    std::memcpy(buffer.data(), &header, sizeof header);
    status = endpoint_->send_packet(peer_, sizeof header + payload_size, send_token_);
  }
  if (status != Endpoint::SendStatus::kAccepted) {
    (status == Endpoint::SendStatus::kBlocked ? is_blocked_ : has_failed_) = is_sending_;
    return false;
  }
  ++incomplete_send_count_;
  reported_read_count_ = read_count_;
  is_answer_due_ = false;
  return true;
}

void PacketStream::send_status_if_due() {
  const bool is_due = is_answer_due_ || read_count_ - reported_read_count_ >= kMaxUnreportedCount;
  if (is_due && has_peer() && !is_blocked_) try_send_packet(endpoint_->get_send_buffer(), 0);
}

}  // namespace libra::fabric
