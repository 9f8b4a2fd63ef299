#include "collective/bruck_alltoall.h"
#include "collective/definition.h"
#include "collective/pairwise_exchange.h"
#include "collective/stream_transfers.h"

namespace libra {
namespace {

Routine start_alltoall(Call& call, const std::optional<BlockBuffer>& input, const BlockBuffer& output) {
  if (output.is_uniform() && !call.get_communicator().is_intercommunicator() &&
      should_use_bruck_alltoall(call, output.get_byte_count(0))) {
    return run_bruck_alltoall(call, AlltoallLayout(call.get_order(), output.get_byte_count(0)), input ? *input : output,
                              output);
  }
  if (!input) return exchange_pairwise(call, nullptr, output);
  return exchange_pairwise(
      call, [&](int rank) { return input->get_block(rank); }, output);
}

struct Alltoall {
  std::optional<BlockBuffer> input;
  BlockBuffer output;

  Routine create_routine(Call& call) const { return start_alltoall(call, input, output); }

  bool advance_in_stream(StreamCall& call) const {
    if (output.is_uniform() && should_swap_in_pairs(call, output.get_byte_count(0)))
      return advance_paired_alltoall(call, input ? *input : output, output);
    return advance_short_alltoall(call, input ? *input : output, output);
  }

  bool has_long_blocks(const Communicator& communicator) const {
    if (output.is_uniform()) return false;
    return has_long_block(output, communicator) || (input && has_long_block(*input, communicator));
  }

  bool needs_peer(const Communicator& /*communicator*/, int rank) const { return output.get_byte_count(rank) > 0; }
};

Method select_method(const Communicator& communicator, const std::optional<BlockBuffer>& input,
                     const BlockBuffer& output) {
  if (!output.is_uniform()) return Method::kStreamThenMessages;
  const std::int64_t byte_count = output.get_byte_count(0);
  if (byte_count == 0 && (!input || input->get_byte_count(0) == 0)) return Method::kEmpty;
  if (byte_count <= compute_max_short_block_size(communicator.get_size())) return Method::kStream;
  return byte_count <= kMaxSwappedBlockSize ? Method::kStreamWithSpareCores : Method::kMessages;
}

}  // namespace

Ref<Collective> create_alltoall(Communicator& communicator, std::optional<BlockBuffer> input, BlockBuffer output) {
  CallSignature signature{.kind = output.select_kind(CollectiveKind::kAlltoall)};
  if (output.is_uniform() && !communicator.is_intercommunicator()) signature.byte_count = output.get_byte_count(0);
  const Method method = select_method(communicator, input, output);
  return define_collective<Alltoall>(communicator, signature, method, std::move(input), std::move(output));
}

}  // namespace libra
