#include "collective/stream_transfers.h"

#include "collective/call_digest.h"

namespace libra {
namespace {

// Longer blocks pass one at a time, so that their readers can start earlier.
constexpr std::int64_t kMaxShortBlockSize = 8 * kKiB;
// The members of a v form do not know the same block sizes, so they select their segment size for this one.
constexpr std::int64_t kNominalBlockSize = 64 * kKiB;

void copy_own_block(const StreamCall& call, const TypedBuffer& source, const TypedBuffer& destination) {
  call.check_byte_count(call.get_rank(), source.get_byte_count(), destination.get_byte_count());
  copy_typed_buffer(source, destination);
}

// A record with a block for each member starts with a table of these, unless the blocks have one size.
struct BlockEntry {
  std::int64_t byte_count : 44;
  std::int64_t offset : 20;
};

std::int64_t get_max_short_block_size(const StreamCall& call) { return compute_max_short_block_size(call.get_size()); }

bool try_publish_short_blocks(StreamCall& call, const BlockBuffer& blocks) {
  if (call.has_published()) return true;
  if (blocks.is_uniform()) {
    const std::int64_t block_size = blocks.get_byte_count(0);
    const TypedBuffer array = blocks.get_array(call.get_size());
    return call.try_publish(array.get_byte_count(), block_size, [&](std::byte* payload) {
      call.get_stream().write(array, 0, MutableByteView(payload, array.get_byte_count()));
    });
  }
  const auto other_ranks = call.select_ranks([&](int rank) { return rank != call.get_rank(); });
  const std::int64_t max_size = get_max_short_block_size(call);
  const auto count_published_bytes = [&](int rank) {
    return blocks.get_byte_count(rank) <= max_size ? blocks.get_byte_count(rank) : 0;
  };
  const auto table_size = static_cast<std::int64_t>(call.get_size() * sizeof(BlockEntry));
  std::int64_t payload_size = table_size;
  for (const int rank : other_ranks) payload_size += count_published_bytes(rank);
  return call.try_publish(payload_size, 0, [&](std::byte* payload) {
    std::int64_t offset = table_size;
    for (const int rank : other_ranks) {
      reinterpret_cast<BlockEntry*>(payload)[rank] = {blocks.get_byte_count(rank), offset};
      blocks.get_block(rank).pack(0, MutableByteView(payload + offset, count_published_bytes(rank)));
      offset += count_published_bytes(rank);
    }
  });
}

BlockEntry find_own_entry(const StreamCall& call, int source_rank, bool is_uniform) {
  if (!is_uniform) return reinterpret_cast<const BlockEntry*>(call.get_payload(source_rank))[call.get_rank()];
  const std::int64_t byte_count = call.get_total_byte_count(source_rank);
  return {byte_count, call.get_rank() * byte_count};
}

void read_short_block(const StreamCall& call, int source_rank, bool is_uniform, const TypedBuffer& output,
                      std::int64_t max_size) {
  const BlockEntry entry = find_own_entry(call, source_rank, is_uniform);
  // A source would wait for ever if its message were not received.
  if (entry.byte_count > max_size && output.get_byte_count() > max_size) return;
  call.check_byte_count(source_rank, entry.byte_count, output.get_byte_count());
  output.unpack(0, ByteView(call.get_payload(source_rank) + entry.offset, entry.byte_count));
}

// A round-robin tournament of cycle_length + 1 members, an even number, in cycle_length rounds.
int find_partner(int rank, int round, int cycle_length) {
  if (rank == cycle_length) return round;
  return rank == round ? cycle_length : (2 * round - rank + cycle_length) % cycle_length;
}

}  // namespace

bool advance_broadcast(StreamCall& call, const TypedBuffer& buffer, int root) {
  const std::int64_t byte_count = buffer.get_byte_count();
  const std::int64_t segment_size = select_pipeline_segment_size(call.get_stream(), byte_count);
  for (;; call.start_next_round()) {
    const ByteRange segment = locate_segment(byte_count, segment_size, call.get_round());
    if (!(call.get_rank() == root ? call.try_publish(buffer, segment) : call.has_record(root))) return false;
    if (call.get_rank() != root) buffer.unpack(segment.offset, ByteView(call.get_payload(root), segment.size));
    if (segment.offset + segment.size == byte_count) return true;
  }
}

bool advance_gather(StreamCall& call, const TypedBuffer* input, const BlockBuffer& output, std::optional<int> root) {
  const bool is_receiver = !root || *root == call.get_rank();
  const bool is_sender = root != call.get_rank();
  const TypedBuffer own_block = input != nullptr ? *input : output.get_block(call.get_rank());
  // Short segments let two members overlap their copies. Among more, they would tie a receiver to the slowest sender.
  const std::int64_t nominal_size =
      output.is_uniform() ? call.get_collective().get_signature().byte_count : kNominalBlockSize;
  const std::int64_t segment_size = call.get_size() == 2 ? select_pipeline_segment_size(call.get_stream(), nominal_size)
                                                         : call.get_stream().get_max_payload_size();
  std::int64_t max_byte_count = own_block.get_byte_count();
  for (int rank = 0; is_receiver && rank < (output.is_uniform() ? 1 : call.get_size()); ++rank) {
    max_byte_count = std::max(max_byte_count, output.get_byte_count(rank));
  }
  for (;; call.start_next_round()) {
    const std::int64_t offset = call.get_round() * segment_size;
    // Even an empty block has one record, which tells its size.
    const ByteRange own_segment = locate_segment(own_block.get_byte_count(), segment_size, call.get_round());
    if (is_sender && (offset == 0 || own_segment.size > 0) && !call.try_publish(own_block, own_segment)) return false;
    const auto is_source = [&](int rank) { return offset == 0 || offset < output.get_byte_count(rank); };
    const auto read_segment = [&](int rank) {
      const TypedBuffer block = output.get_block(rank);
      call.check_byte_count(rank, call.get_total_byte_count(rank), block.get_byte_count());
      block.unpack(offset, ByteView(call.get_payload(rank), std::min(segment_size, block.get_byte_count() - offset)));
    };
    if (is_receiver && input != nullptr && !call.has_started_reading())
      copy_own_block(call, *input, output.get_block(call.get_rank()));
    if (is_receiver && !call.try_read_records(call.select_ranks(is_source), read_segment)) return false;
    if (offset + segment_size >= max_byte_count) return true;
  }
}

std::int64_t compute_max_short_block_size(int member_count) {
  return std::min(kMaxShortBlockSize,
                  NodeStream::compute_max_payload_size(member_count) / member_count - std::int64_t{sizeof(BlockEntry)});
}

bool has_long_block(const BlockBuffer& blocks, const Communicator& communicator) {
  const std::int64_t max_size = compute_max_short_block_size(communicator.get_size());
  const auto is_long = [&](int rank) {
    return rank != communicator.get_rank() && blocks.get_byte_count(rank) > max_size;
  };
  return !RankSelection({0, communicator.get_size()}, is_long).is_empty();
}

bool advance_short_scatter(StreamCall& call, const BlockBuffer& input, const TypedBuffer* output, int root) {
  if (call.get_rank() == root) {
    if (!try_publish_short_blocks(call, input)) return false;
    if (output != nullptr) copy_own_block(call, input.get_block(root), *output);
  } else {
    if (!call.has_record(root)) return false;
    read_short_block(call, root, input.is_uniform(), *output, get_max_short_block_size(call));
  }
  return true;
}

bool advance_short_alltoall(StreamCall& call, const BlockBuffer& input, const BlockBuffer& output) {
  const std::int64_t max_size = get_max_short_block_size(call);
  const auto list_short_blocks = [&](const BlockBuffer& blocks) {
    return call.select_ranks([&](int rank) {
      const std::int64_t byte_count = blocks.get_byte_count(rank);
      return rank != call.get_rank() && byte_count > 0 && byte_count <= max_size;
    });
  };
  // A longer input of the plain form is a mismatch, which the check of the own block reports.
  if (!list_short_blocks(input).is_empty() && !try_publish_short_blocks(call, input)) return false;
  const auto sources = list_short_blocks(output);
  if (!call.has_started_reading()) {
    if (&input != &output) copy_own_block(call, input.get_block(call.get_rank()), output.get_block(call.get_rank()));
    if (!output.is_uniform()) {
      const CollectiveKind kind = call.get_collective().get_signature().kind;
      for (const int rank : list_short_blocks(input)) record_block(kind, call.get_id(), call.get_rank(), rank, 1);
      for (const int rank : sources) record_block(kind, call.get_id(), rank, call.get_rank(), -1);
    }
  }
  const std::int64_t first_offset =
      call.get_rank() * (output.is_uniform() ? output.get_byte_count(0) : std::int64_t{sizeof(BlockEntry)});
  return call.try_read_records(
      sources, [&](int rank) { read_short_block(call, rank, output.is_uniform(), output.get_block(rank), max_size); },
      first_offset);
}

bool should_swap_in_pairs(const StreamCall& call, std::int64_t block_size) {
  return block_size > get_max_short_block_size(call) ||
         (block_size >= kMinRelayedSize && !call.get_stream().is_oversubscribed());
}

bool advance_paired_alltoall(StreamCall& call, const BlockBuffer& input, const BlockBuffer& output) {
  const std::int64_t byte_count = output.get_byte_count(0);
  call.check_byte_count(call.get_rank(), input.get_byte_count(0), byte_count);
  const int cycle_length = (call.get_size() - 1) | 1;
  for (; call.get_round() < cycle_length; call.start_next_round()) {
    const int peer = find_partner(call.get_rank(), static_cast<int>(call.get_round()), cycle_length);
    if (peer == call.get_size()) continue;
    if (!call.try_relay(input.get_block(peer), {0, byte_count}, byte_count, cycle_length) || !call.has_record(peer))
      return false;
    output.get_block(peer).unpack(0, ByteView(call.take_relayed_payload(peer), byte_count));
  }
  if (&input != &output) copy_own_block(call, input.get_block(call.get_rank()), output.get_block(call.get_rank()));
  return true;
}

}  // namespace libra
