#include "bindings/glue/reduction.h"

#include "bindings/buffer_arguments.h"
#include "bindings/glue/collective.h"

namespace libra::bindings {
namespace {

const void* select_input(const std::optional<TypedBuffer>& input, const TypedBuffer& output) {
  if (!input) return output.base;
  check_distinct_buffers(*input, output);
  return input->base;
}

// For the buffers whose count or significance the entry point does not know.
TypedBuffer check_vector(const void* base, const char* name, std::int64_t count, const Datatype& type) {
  return read_buffer(base, name, count, "count", static_cast<MPI_Datatype>(type.get_handle()), "datatype");
}

}  // namespace

Ref<Collective> describe_reduce(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                const Operation& operation, int root, Communicator& communicator) {
  if (is_root(communicator, root))
    return create_reduce(communicator, select_input(input, output), output, operation, root);
  return create_reduce(communicator, input->base, {nullptr, input->count, input->type}, operation, root);
}

Ref<Collective> describe_allreduce(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                   const Operation& operation, Communicator& communicator) {
  return create_allreduce(communicator, select_input(input, output), output, operation);
}

Ref<Collective> describe_scan(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                              const Operation& operation, Communicator& communicator) {
  return create_scan(communicator, select_input(input, output), output, operation);
}

Ref<Collective> describe_exscan(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                const Operation& operation, Communicator& communicator) {
  if (input && communicator.get_rank() == 0)
    return create_exscan(communicator, input->base, {nullptr, output.count, output.type}, operation);
  check_vector(output.base, "recvbuf", output.count, *output.type);
  return create_exscan(communicator, select_input(input, output), output, operation);
}

Ref<Collective> describe_reduce_scatter_block(const std::optional<TypedBuffer>& input, const TypedBuffer& output,
                                              const Operation& operation, Communicator& communicator) {
  return create_reduce_scatter_block(communicator, select_input(input, output), output, operation);
}

Ref<Collective> describe_reduce_scatter(const void* input, void* output, std::span<const std::int64_t> counts,
                                        const Datatype& type, const Operation& operation, Communicator& communicator) {
  const TypedBuffer part = check_vector(output, "recvbuf", counts[communicator.get_rank()], type);
  const std::int64_t max_count = *std::ranges::max_element(counts);
  const bool is_input_in_place = is_in_place(input, "sendbuf", !communicator.is_intercommunicator());
  const TypedBuffer vector = is_input_in_place ? check_vector(output, "recvbuf", max_count, type)
                                               : check_vector(input, "sendbuf", max_count, type);
  if (!is_input_in_place) check_distinct_buffers(vector, part);
  return create_reduce_scatter(communicator, vector.base, part, counts, operation);
}

}  // namespace libra::bindings
