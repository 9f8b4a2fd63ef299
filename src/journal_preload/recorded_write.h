#pragma once

#include "journal_preload/descriptor_table.h"
#include "journal_preload/interposition.h"

namespace libra::file_journal {

// Runs `call`, which writes up to `byte_count` bytes at `offset` and returns their number, or `failure`.
template <typename Call>
ssize_t run_write(int descriptor, off_t offset, std::size_t byte_count, const Call& call, ssize_t failure = -1) {
  DescriptorState& state = get_descriptor_state(descriptor);
  if (state.interval_key.load(std::memory_order_relaxed) == DescriptorState::kIgnored || !is_journal_attached() ||
      offset < kCurrentOffset)
    return call();
  const bool is_positioned = offset != kCurrentOffset;
  ssize_t result = 0;
  if (is_write_recorded(descriptor, state, offset, byte_count)) {
    result = call();
  } else if (classify_descriptor(descriptor)) {
    result = run_recorded(
        [&](const Recording& recording) { return record_write(recording, descriptor, offset, byte_count); }, call,
        failure);
  } else {
    return call();
  }
  note_write(state, offset, result, is_positioned);
  return result;
}

}  // namespace libra::file_journal
