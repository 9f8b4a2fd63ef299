#include "collective/bruck_alltoall.h"
#include "collective/definition.h"
#include "collective/pairwise_exchange.h"

namespace libra {
namespace {

Routine start_alltoall(Call& call, const std::optional<BlockBuffer>& input, const BlockBuffer& output) {
  if (output.is_uniform() && !call.get_communicator().is_intercommunicator() &&
      should_use_bruck_alltoall(call, output.get_byte_count(0))) {
    return run_bruck_alltoall(call, input ? *input : output, output);
  }
  if (!input) return exchange_pairwise(call, nullptr, output);
  return exchange_pairwise(
      call, [&](int rank) { return input->get_block(rank); }, output);
}

}  // namespace

Ref<Collective> create_alltoall(Communicator& communicator, std::optional<BlockBuffer> input, BlockBuffer output) {
  CallSignature signature{.kind = output.select_kind(CollectiveKind::kAlltoall)};
  if (output.is_uniform() && !communicator.is_intercommunicator()) signature.byte_count = output.get_byte_count(0);
  return define_collective(communicator, signature, [input = std::move(input), output = std::move(output)](Call& call) {
    return start_alltoall(call, input, output);
  });
}

}  // namespace libra
