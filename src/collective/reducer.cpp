#include "collective/reducer.h"

#include <algorithm>
#include <cstdlib>

namespace libra {
namespace {

constexpr std::int64_t kUnpackedBatchBytes = 64 * kKiB;
// That of the widest vector registers.
constexpr std::int64_t kAlignment = 64;

// The program's element may need any alignment that divides its extent.
bool is_aligned_for(const void* address, const Datatype& type) {
  const auto extent_bits = static_cast<std::uintptr_t>(type.get_extent() | kAlignment);
  return reinterpret_cast<std::uintptr_t>(address) % (extent_bits & -extent_bits) == 0;
}

}  // namespace

CallSignature Reduction::create_signature(CollectiveKind kind) const {
  return {.kind = kind,
          .byte_count = get_byte_count(),
          .counts_hash = static_cast<std::uint64_t>(count),
          .operation = operation->get_id(),
          .element_type = operation->is_predefined() ? type->get_element_id() : TypeId::kNone};
}

Reduction create_reduction(const Operation& operation, const TypedBuffer& vector) {
  const bool has_kernel = operation.is_predefined() && vector.type->get_size() > 0;
  return {&operation, vector.type, vector.count, has_kernel ? operation.get_kernel(*vector.type) : nullptr};
}

void Reducer::apply_user_operation(const std::byte* left, std::byte* right, std::int64_t byte_count) {
  const Datatype& type = *reduction_.type;
  const std::int64_t count = byte_count / type.get_size();
  // A single element of a padded type is contiguous too, but its packed form may be misaligned.
  if (!type.is_contiguous(2)) return combine_unpacked(left, right, count);
  const std::int64_t offset = type.get_layout().offset;
  const auto* const left_base = offset_address(left, -offset);
  auto* const right_base = offset_address(right, -offset);
  if (!is_aligned_for(left_base, type) || !is_aligned_for(right_base, type))
    return combine_unpacked(left, right, count);
  reduction_.operation->apply(left_base, right_base, count, type);
}

void Reducer::combine_unpacked(const std::byte* left, std::byte* right, std::int64_t count) {
  const Datatype& type = *reduction_.type;
  const std::int64_t stride = std::max(std::abs(type.get_extent()), type.get_size());
  const std::int64_t batch_count = std::clamp<std::int64_t>(kUnpackedBatchBytes / stride, 1, reduction_.count);
  if (unpacked_left_ == nullptr) {
    unpacked_left_ = allocate_unpacked(batch_count);
    unpacked_right_ = allocate_unpacked(batch_count);
  }
  for (std::int64_t first = 0; first < count; first += batch_count) {
    const TypedBuffer left_batch{unpacked_left_, std::min(batch_count, count - first), &type};
    const TypedBuffer right_batch{unpacked_right_, left_batch.count, &type};
    const MutableByteView right_bytes(right + first * type.get_size(), right_batch.get_byte_count());
    left_batch.unpack(0, ByteView(left + first * type.get_size(), right_bytes.size()));
    right_batch.unpack(0, right_bytes);
    reduction_.operation->apply(unpacked_left_, unpacked_right_, left_batch.count, type);
    right_batch.pack(0, right_bytes);
  }
}

// Includes the padding up to the extent, because a user's function may assign whole structures.
std::byte* Reducer::allocate_unpacked(std::int64_t count) {
  const Datatype& type = *reduction_.type;
  const ByteRange data = type.get_data_range(count);
  const std::int64_t begin = std::min(data.offset, type.get_lower_bound()) & -kAlignment;
  const std::int64_t end = std::max(data.offset + data.size, type.get_lower_bound() + count * type.get_extent());
  std::byte* const storage = unpacked_storage_.emplace_back(end - begin + kAlignment).get_data();
  const auto padding = static_cast<std::int64_t>(-reinterpret_cast<std::uintptr_t>(storage) % kAlignment);
  return offset_address(storage, padding - begin);
}

}  // namespace libra
