// The glue of the reductions. An absent `input` is MPI_IN_PLACE.
#pragma once

#include <optional>
#include <span>

#include "collective/collectives.h"

namespace libra::bindings {

Ref<Collective> describe_reduce(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                const Operation& operation, int root, Communicator& communicator);
Ref<Collective> describe_allreduce(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                   const Operation& operation, Communicator& communicator);
Ref<Collective> describe_scan(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                              const Operation& operation, Communicator& communicator);
Ref<Collective> describe_exscan(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                const Operation& operation, Communicator& communicator);
Ref<Collective> describe_reduce_scatter_block(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                              const Operation& operation, Communicator& communicator);
Ref<Collective> describe_reduce_scatter(const void* input, void* output, std::span<const std::int64_t> counts,
                                        const Datatype& type, const Operation& operation, Communicator& communicator);

inline double sum_exactly(std::span<const double> values, Communicator& communicator) {
  return compute_exact_sum(communicator, values);
}

}  // namespace libra::bindings
