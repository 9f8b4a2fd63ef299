// Messages whose size and content follow from their number, so that a receiver detects loss, duplication,
// reordering and corruption.
#pragma once

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace libra {

struct NumberedMessages {
  // Most messages are short; one in 16 has up to `max_size` bytes.
  Bytes create_message(std::uint64_t index) const {
    std::minstd_rand random(stream_id * 1'000'003 + index + 1);
    random.discard(2);
    Bytes message(index % 16 == 15 ? random() % (max_size + 1) : random() % 200);
    std::uint32_t state = random();
    for (std::byte& value : message) value = static_cast<std::byte>((state += 0x9e3779b9) >> 24);
    return message;
  }

  Bytes create_next_message() { return create_message(sent_count++); }

  void record_message(ByteView message) {
    if (!std::ranges::equal(message, create_message(received_count++))) ++mismatch_count;
  }

  bool is_complete() const { return received_count >= sent_count; }

  std::uint64_t stream_id = 0;
  std::size_t max_size = 100'000;
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t mismatch_count = 0;
};

}  // namespace libra
