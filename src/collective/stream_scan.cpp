#include "collective/stream_scan.h"

namespace libra {

Method select_scan_method(const Reduction& reduction, const Communicator& communicator) {
  const bool does_element_fit =
      reduction.type->get_size() <= NodeStream::compute_max_payload_size(communicator.get_size());
  return does_element_fit ? Method::kStream : Method::kMessages;
}

bool advance_scan(StreamCall& call, const Reduction& reduction, const void* input, void* output, bool is_inclusive) {
  Reducer reducer(reduction);
  const TypedBuffer input_vector = reduction.describe_vector(input);
  const std::int64_t byte_count = reducer.get_byte_count();
  const std::int64_t segment_size =
      reducer.round_to_elements(select_pipeline_segment_size(call.get_stream(), byte_count));
  // The last ranks of the subtrees before this rank, nearest first. The first few complete its own subtree.
  std::array<int, std::bit_width(unsigned{NodeStream::kMaxMemberCount})> storage;
  std::size_t source_count = 0;
  for (int end = call.get_rank(); end > 0; end &= end - 1) storage[source_count++] = end - 1;
  const std::span<const int> sources(storage.data(), source_count);
  const std::span<const int> children = sources.first(std::countr_one(static_cast<unsigned>(call.get_rank())));
  for (;; call.start_next_round()) {
    const ByteRange segment = locate_segment(byte_count, segment_size, call.get_round());
    const auto write_subtree = [&](std::byte* value) {
      input_vector.pack(segment.offset, MutableByteView(value, segment.size));
      for (const int rank : children) reducer.combine(call.get_payload(rank), value, segment.size);
    };
    const bool has_readers = call.get_rank() + 1 < call.get_size();
    if (has_readers && !(call.has_records(children) && call.try_publish(segment.size, 0, write_subtree))) return false;
    if (!call.has_records(sources)) return false;
    const std::int64_t stride = round_up(segment.size, std::int64_t{kCacheLineSize});
    std::byte* next_prefix = call.get_stream().get_scratch(2 * stride);
    std::byte* spare = next_prefix + stride;
    const std::byte* prefix = sources.empty() ? nullptr : call.get_payload(sources.back());
    for (std::size_t index = sources.size(); index-- > 1;) {
      copy_bytes(call.get_payload(sources[index - 1]), next_prefix, segment.size);
      reducer.combine(prefix, next_prefix, segment.size);
      prefix = next_prefix;
      std::swap(next_prefix, spare);
    }
    if (is_inclusive) {
      input_vector.pack(segment.offset, MutableByteView(next_prefix, segment.size));
      if (prefix != nullptr) reducer.combine(prefix, next_prefix, segment.size);
      prefix = next_prefix;
    }
    if (prefix != nullptr) reduction.describe_vector(output).unpack(segment.offset, ByteView(prefix, segment.size));
    if (segment.offset + segment.size == byte_count) return true;
  }
}

}  // namespace libra
