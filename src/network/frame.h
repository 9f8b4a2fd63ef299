// The frame format of docs/wire-format.md: a header, a payload, and zero padding to a multiple of 8 bytes.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/codec.h"
#include "network/crypto.h"

namespace libra {

struct FrameHeader {
  std::uint64_t tag;              // Covers the rest of the frame.
  std::uint32_t header_checksum;  // Covers the rest of the header, so that a corrupted length is detected at once.
  std::uint32_t payload_size;
  std::uint64_t sequence_number;  // Counts messages from 1; 0 marks a frame without a message.
  std::uint64_t acknowledgement;  // The number of messages that the sender has received.
};
static_assert(sizeof(FrameHeader) == 32);

// Protects one direction of one connection.
struct FrameKey {
  Digest secret{};
  bool uses_mac = false;  // SipHash instead of the much faster, but not cryptographic, XXH3.

  LIBRA_FIELDS(secret, uses_mac)
};

struct SessionKeys {
  FrameKey send;
  FrameKey receive;

  LIBRA_FIELDS(send, receive)
};

constexpr std::size_t get_frame_size(std::size_t payload_size) {
  return sizeof(FrameHeader) + round_up<std::size_t>(payload_size, 8);
}

FrameHeader read_frame_header(ByteView frame);

// Writes the payload size and the padding of a frame of get_frame_size(payload_size) bytes. Returns its payload.
MutableByteView initialize_frame(MutableByteView frame, std::size_t payload_size);

// Completes the header of the initialized frame at the start of `bytes`. Returns the frame's size. `tail` stands for
// the frame's last bytes, which requires a key without a MAC.
std::size_t seal_frame(MutableByteView bytes, const FrameKey& key, std::uint64_t sequence_number,
                       std::uint64_t acknowledgement, ByteView tail = {});

bool is_header_valid(const FrameHeader& header, const FrameKey& key);
bool is_tag_valid(ByteView frame, const FrameKey& key);

}  // namespace libra
