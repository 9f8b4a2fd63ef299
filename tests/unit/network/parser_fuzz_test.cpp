// Seeded mutation fuzzing of everything that parses bytes from the network. LIBRA_TEST_SEED selects other cases.
#include <cstring>

#include "base/checksum.h"
#include "network/handshake.h"
#include "network/link_protocol.h"
#include "support/numbered_messages.h"
#include "support/property.h"

namespace libra {
namespace {

constexpr int kCaseCount = 3000;

// Returns bytes that differ from `original`.
Bytes mutate_bytes(const Bytes& original) {
  Bytes bytes = original;
  const std::int64_t offset = draw_integer(0, std::ssize(bytes) - 1);
  const std::int64_t length = draw_integer(1, std::min<std::int64_t>(std::ssize(bytes) - offset, 40));
  const auto begin = bytes.begin() + offset;
  switch (draw_integer(0, 3)) {
    case 0:
      bytes.erase(begin, begin + length);
      break;
    case 1:
      bytes.insert(begin, original.begin() + offset, original.begin() + offset + length);
      break;
    case 2:
      std::fill_n(begin, length, static_cast<std::byte>(draw_integer(-1, 0)));
      break;
    default:
      break;
  }
  if (bytes == original) bytes[offset] ^= std::byte{1} << draw_integer(0, 7);
  return bytes;
}

// Makes a mutated handshake message pass its unkeyed checksum, as any sender can.
Bytes repair_checksum(Bytes bytes) {
  bytes.resize(bytes.size() - sizeof(std::uint64_t));
  codec::write_value(bytes, compute_checksum(bytes));
  return bytes;
}

void append_frame(Bytes& stream, ByteView payload, const FrameKey& key, std::uint64_t sequence_number,
                  std::uint64_t acknowledgement) {
  Bytes frame(get_frame_size(payload.size()));
  std::ranges::copy(payload, initialize_frame(frame, payload.size()).begin());
  seal_frame(frame, key, sequence_number, acknowledgement);
  codec::write_bytes(stream, frame);
}

struct Receiver {
  explicit Receiver(const FrameKey& key) { protocol.adopt_connection({.generation = 1}, {key, key}, {}); }

  // Supplies `stream` in pieces of random sizes, and consumes all output. Returns false if it is rejected.
  bool receive_stream(ByteView stream) {
    while (!stream.empty()) {
      const MutableByteView buffer = protocol.get_input_buffer();
      const std::size_t size = std::min<std::size_t>({buffer.size(), stream.size(), 1U << draw_integer(0, 11)});
      std::memcpy(buffer.data(), stream.data(), size);
      stream = stream.subspan(size);
      if (!protocol.handle_input(size, {})) return false;
      std::array<ByteView, 4> views;
      for (const ByteView view : protocol.prepare_output(views, {})) protocol.consume_output(view.size());
    }
    return true;
  }

  BufferPool pool;
  LinkCounters counters;
  NumberedMessages messages{.max_size = 3000};
  LinkProtocol protocol{pool, counters, [this](ByteView message) { messages.record_message(message); }};
};

TEST(ParserFuzzTest, MutatedStreamYieldsOnlyAPrefixOfTheMessages) {
  check_property(kCaseCount, [] {
    const FrameKey key{{1, 2, 3}, draw_integer(0, 1) == 1};
    Receiver receiver(key);
    Bytes stream;
    const std::uint64_t message_count = draw_integer(1, 20);
    for (std::uint64_t number = 1; number <= message_count; ++number) {
      append_frame(stream, receiver.messages.create_next_message(), key, number, 0);
    }
    const Bytes mutated = mutate_bytes(stream);
    receiver.receive_stream(mutated);
    const bool has_all_frames =
        mutated.size() > stream.size() && std::equal(stream.begin(), stream.end(), mutated.begin());
    RC_ASSERT(receiver.messages.mismatch_count == 0U);
    RC_ASSERT(receiver.messages.is_complete() == has_all_frames);
  });
}

TEST(ParserFuzzTest, AuthenticFramesWithWrongNumbersAreRejected) {
  check_property(kCaseCount, [] {
    Receiver receiver({});
    const std::uint64_t sent_count = draw_integer(0, 3);
    for (std::uint64_t index = 0; index < sent_count; ++index) {
      std::ranges::fill(receiver.protocol.append_message(draw_integer(0, 5000)), std::byte{});
    }
    Bytes stream;
    append_frame(stream, {}, {}, 0, 0);
    RC_ASSERT(receiver.receive_stream(stream));

    // -1 and -2 become the largest numbers.
    const std::uint64_t sequence_number = draw_integer(-2, 3);
    const std::uint64_t acknowledgement = draw_integer(-2, 5);
    stream.clear();
    append_frame(stream, {}, {}, sequence_number, acknowledgement);
    RC_ASSERT(receiver.receive_stream(stream) == (sequence_number <= 1 && acknowledgement <= sent_count));
  });
}

TEST(ParserFuzzTest, OversizedLengthIsRejectedFromTheHeaderAlone) {
  check_property(100, [] {
    FrameHeader header{.payload_size = static_cast<std::uint32_t>(draw_integer(kMaxMessageSize + 1, UINT32_MAX))};
    header.header_checksum = compute_checksum(view_bytes(header).subspan(offsetof(FrameHeader, payload_size)));
    RC_ASSERT(!Receiver({}).receive_stream(view_bytes(header)));
  });
}

// Runs a handshake in which `alter_message` may change each of the three messages. Returns whether it succeeds.
bool run_handshake(const std::function<Bytes(int index, const Bytes& message)>& alter_message) {
  const JobKey key{{42}};
  const InitiatorHandshake initiator(key, {{Plane::kControl, 5, 6}, 1, 2, 3, create_loopback_address(4)});
  const auto responder = ResponderHandshake::handle_hello(key, alter_message(0, initiator.get_hello()));
  if (!responder) return false;
  const auto outcome = initiator.handle_challenge(alter_message(1, responder->challenge));
  const auto* result = std::get_if<InitiatorHandshake::Result>(&outcome);
  return result != nullptr && responder->is_response_valid(alter_message(2, result->response));
}

TEST(ParserFuzzTest, MutatedHandshakeNeverSucceeds) {
  ASSERT_TRUE(run_handshake([](int, const Bytes& message) { return message; }));
  check_property(kCaseCount, [] {
    const std::int64_t mutated_index = draw_integer(0, 2);
    RC_ASSERT(!run_handshake([&](int index, const Bytes& message) {
      if (index != mutated_index) return message;
      const Bytes mutated = mutate_bytes(message);
      const bool is_repaired = index < 2 && draw_integer(0, 1) == 1 && repair_checksum(mutated) != message;
      return is_repaired ? repair_checksum(mutated) : mutated;
    }));
  });
}

}  // namespace
}  // namespace libra
