#include "p2p/fragment_writer.h"

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "base/non_temporal_copy.h"

namespace libra {
namespace {

// The first two fragments of each interval are trials. A prime lets them reach every fragment of a periodic pattern.
constexpr int kTrialInterval = 127;
constexpr int kInitialTrialInterval = 4;
constexpr int kInitialFragmentCount = 64;
constexpr std::size_t kPackChunkSize = 8 * kKiB;

using PackChunk = std::array<std::byte, kPackChunkSize>;

// memcpy uses the string instruction only for some sizes and processors.
void copy_as_string(const std::byte* source, MutableByteView destination) {
#if defined(__x86_64__)
  std::byte* output = destination.data();
  std::size_t byte_count = destination.size();
  asm volatile("rep movsb" : "+D"(output), "+S"(source), "+c"(byte_count) : : "memory");
#else
  std::memcpy(destination.data(), source, destination.size());
#endif
}

// A string copy replaces whole cache lines, while the stores of a packing loop first fetch each from the reader. For
// longer payloads, non-temporal stores avoid that at less cost.
void write_ordinary(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView payload) {
  if (payload.size() > kPackChunkSize || buffer.get_contiguous_data() != nullptr) {
    return buffer.pack(byte_offset, payload);
  }
  alignas(kCacheLineSize) PackChunk storage;
  buffer.pack(byte_offset, MutableByteView(storage.data(), payload.size()));
  copy_as_string(storage.data(), payload);
}

void write_non_temporal(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView payload) {
  if (const std::byte* data = buffer.get_contiguous_data()) {
    return copy_non_temporal({data + byte_offset, payload.size()}, payload.data());
  }
  alignas(kCacheLineSize) PackChunk storage;
  for (std::size_t offset = 0; offset < payload.size(); offset += kPackChunkSize) {
    const MutableByteView chunk(storage.data(), std::min(kPackChunkSize, payload.size() - offset));
    buffer.pack(byte_offset + static_cast<std::int64_t>(offset), chunk);
    copy_non_temporal_unfenced(chunk, payload.data() + offset);
  }
  fence_non_temporal_stores();
}

void write_payload(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView payload, bool is_non_temporal) {
  is_non_temporal ? write_non_temporal(buffer, byte_offset, payload) : write_ordinary(buffer, byte_offset, payload);
}

// Without the fence, the store buffer would hide the cost of a short copy.
TimePoint read_time_after_stores() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return Clock::now();
}

}  // namespace

void FragmentWriter::write_large(const TypedBuffer& buffer, std::int64_t byte_offset, MutableByteView payload) {
  const int phase =
      fragment_count_ % (fragment_count_ < kInitialFragmentCount ? kInitialTrialInterval : kTrialInterval);
  ++fragment_count_;
  // The margin of 10% pays for the reader, who is slower from memory than from a shared cache.
  if (phase >= 2) return write_payload(buffer, byte_offset, payload, 11 * costs_[1] < 10 * costs_[0]);
  const TimePoint start = read_time_after_stores();
  write_payload(buffer, byte_offset, payload, phase == 1);
  const std::int64_t sample =
      std::chrono::nanoseconds(read_time_after_stores() - start).count() * kKiB / payload.size();
  // Page faults and preemptions only lengthen a sample, so a high one is capped and has less weight.
  std::uint16_t& cost = costs_[phase];
  const auto capped_sample = std::min<std::int64_t>({sample, 2 * cost + 50, UINT16_MAX});
  cost = static_cast<std::uint16_t>(sample < cost ? (cost + sample) / 2 : (3 * cost + capped_sample + 2) / 4);
}

}  // namespace libra
