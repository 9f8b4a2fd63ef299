#pragma once

#include <algorithm>
#include <cstdint>

#include "collective/call.h"
#include "datatype/operation.h"

namespace libra {

inline ByteRange intersect_ranges(ByteRange first, ByteRange second) {
  const std::int64_t begin = std::max(first.offset, second.offset);
  return {begin, std::max<std::int64_t>(0, std::min(first.offset + first.size, second.offset + second.size) - begin)};
}

// The operation and the shape of a reduction's vectors. It keeps the operation and the datatype alive.
struct Reduction {
  Ref<const Operation> operation;
  Ref<const Datatype> type;
  std::int64_t count = 0;
  ReductionKernel kernel = nullptr;  // of a predefined operation

  std::int64_t get_byte_count() const { return count * type->get_size(); }
  // It includes the count, because members that divide a vector into elements differently would divide the work
  // differently.
  CallSignature create_signature(CollectiveKind kind) const;
  TypedBuffer describe_vector(const void* base) const { return {const_cast<void*>(base), count, type.get()}; }
};

// Throws if `operation` is not defined for the datatype of `vector`.
Reduction create_reduction(const Operation& operation, const TypedBuffer& vector);

// Applies a reduction's operation to packed vectors, which is the form in which the algorithms keep them.
class Reducer {
 public:
  explicit Reducer(const Reduction& reduction) : reduction_(reduction) {}
  Reducer(const Call& call, const Reduction& reduction) : call_(&call), reduction_(reduction) {}

  std::int64_t get_count() const { return reduction_.count; }
  std::int64_t get_element_size() const { return reduction_.type->get_size(); }
  std::int64_t get_byte_count() const { return reduction_.get_byte_count(); }
  bool is_order_independent() const { return reduction_.operation->is_order_independent(*reduction_.type); }

  // Whether several members may compute the same element. The program's function may differ between them.
  bool is_replicable() const { return reduction_.operation->is_predefined(); }

  // The elements of one round of an algorithm that works on about `byte_count` bytes at a time; at least 1.
  std::int64_t count_round_elements(std::int64_t byte_count) const {
    return std::max<std::int64_t>(1, byte_count / std::max<std::int64_t>(1, get_element_size()));
  }

  // The same in bytes, unless the whole vector is at most `byte_count`.
  std::int64_t round_to_elements(std::int64_t byte_count) const {
    return get_byte_count() <= byte_count ? byte_count : count_round_elements(byte_count) * get_element_size();
  }

  // right = left op right, for the first `byte_count` bytes. It does nothing in a failed call, whose data is undefined.
  void combine(const std::byte* left, std::byte* right, std::int64_t byte_count) {
    if (byte_count == 0 || (call_ != nullptr && call_->has_failed())) return;
    if (reduction_.kernel != nullptr) return reduction_.kernel(left, right, byte_count);
    apply_user_operation(left, right, byte_count);
  }

 private:
  void apply_user_operation(const std::byte* left, std::byte* right, std::int64_t byte_count);
  void combine_unpacked(const std::byte* left, std::byte* right, std::int64_t count);
  std::byte* allocate_unpacked(std::int64_t count);

  const Call* call_ = nullptr;
  const Reduction& reduction_;
  PooledVector<PooledBlock> unpacked_storage_;
  // Base addresses of the operands of a datatype with gaps.
  std::byte* unpacked_left_ = nullptr;
  std::byte* unpacked_right_ = nullptr;
};

}  // namespace libra
