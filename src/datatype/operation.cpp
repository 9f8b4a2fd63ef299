#include "datatype/operation.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "datatype/basic_type.h"
#include "datatype/typed_buffer.h"

namespace libra {
namespace {

using enum OperationId;

constexpr std::pair<OperationId, std::string_view> kOperationNames[] = {
    {kSum, "MPI_SUM"},
    {kMin, "MPI_MIN"},
    {kMax, "MPI_MAX"},
    {kProduct, "MPI_PROD"},
    {kBitwiseAnd, "MPI_BAND"},
    {kBitwiseOr, "MPI_BOR"},
    {kBitwiseXor, "MPI_BXOR"},
    {kLogicalAnd, "MPI_LAND"},
    {kLogicalOr, "MPI_LOR"},
    {kLogicalXor, "MPI_LXOR"},
    {kMinLocation, "MPI_MINLOC"},
    {kMaxLocation, "MPI_MAXLOC"},
    {kReplace, "MPI_REPLACE"},
    {kNoOperation, "MPI_NO_OP"},
};

using OperationTable = std::array<Operation*, static_cast<std::size_t>(kNoOperation) + 1>;

OperationTable create_predefined_operations() {
  OperationTable table{};
  for (const auto& [id, name] : kOperationNames) {
    table[static_cast<std::size_t>(id)] = make_ref<Operation>(id, name).release();
  }
  return table;
}

// Reduces the packed streams of two buffers chunk by chunk, which leaves the gaps of `inout` untouched.
void reduce_through_packing(ReductionKernel kernel, const TypedBuffer& input, const TypedBuffer& inout) {
  constexpr std::int64_t kMaxChunkSize = 8 * kKiB;
  alignas(kCacheLineSize) std::array<std::byte, kMaxChunkSize> input_chunk;
  alignas(kCacheLineSize) std::array<std::byte, kMaxChunkSize> inout_chunk;
  const std::int64_t element_size = get_predefined_type(input.type->get_element_id()).get_size();
  const std::int64_t chunk_size = kMaxChunkSize - kMaxChunkSize % element_size;
  for (std::int64_t offset = 0; offset < input.get_byte_count(); offset += chunk_size) {
    const std::int64_t size = std::min(chunk_size, input.get_byte_count() - offset);
    input.pack(offset, MutableByteView(input_chunk.data(), size));
    inout.pack(offset, MutableByteView(inout_chunk.data(), size));
    kernel(input_chunk.data(), inout_chunk.data(), size);
    inout.unpack(offset, ByteView(inout_chunk.data(), size));
  }
}

}  // namespace

Operation* find_predefined_operation(std::uintptr_t handle) {
  static const OperationTable kTable = create_predefined_operations();
  return handle < kTable.size() ? kTable[handle] : nullptr;
}

ReductionKernel Operation::get_kernel(const Datatype& type) const {
  const TypeId element_id = type.get_element_id();
  ReductionKernel& kernel = kernels_[static_cast<std::size_t>(element_id)];
  if (kernel == nullptr) kernel = select_reduction_kernel(id_, element_id);
  if (kernel != nullptr) return kernel;
  if (element_id == TypeId::kNone) {
    throw_error(ErrorClass::kOperation, "op = {} is not defined for a datatype with different basic types", name_);
  }
  throw_error(ErrorClass::kOperation, "op = {} is not defined for datatype {}", name_,
              get_predefined_type(element_id).get_name());
}

bool Operation::is_order_independent(const Datatype& type) const {
  if (id_ != kSum && id_ != kProduct) return is_predefined();
  const BasicType* element = find_basic_type(type.get_element_id());
  return element != nullptr &&
         (element->type_class == TypeClass::kSigned || element->type_class == TypeClass::kUnsigned);
}

void Operation::apply(const void* input, void* inout, std::int64_t count, const Datatype& type) const {
  if (!is_predefined()) return apply_user_function(input, inout, count, type);
  if (type.get_size() == 0) return;
  const ReductionKernel kernel = get_kernel(type);
  if (!type.is_contiguous(count)) {
    return reduce_through_packing(kernel, {const_cast<void*>(input), count, &type}, {inout, count, &type});
  }
  const std::int64_t offset = type.get_layout().offset;
  kernel(offset_address(input, offset), offset_address(inout, offset), count * type.get_size());
}

void Operation::apply_user_function(const void* input, void* inout, std::int64_t count, const Datatype& type) const {
  for (std::int64_t index = 0; index < count;) {
    const std::int64_t call_count = std::min(max_count_, count - index);
    const std::int64_t offset = index * type.get_extent();
    function_(offset_address(input, offset), offset_address(inout, offset), call_count, type);
    index += call_count;
  }
}

}  // namespace libra
