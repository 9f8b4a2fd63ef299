#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/ref.h"
#include "datatype/datatype.h"

namespace libra {

// Identifies a predefined operation, with the same value in every process: its handle in the MPI standard ABI.
enum class OperationId : std::uint8_t {
  kUser = 0,
  kSum = 0x21,
  kMin = 0x22,
  kMax = 0x23,
  kProduct = 0x24,
  kBitwiseAnd = 0x28,
  kBitwiseOr = 0x29,
  kBitwiseXor = 0x2a,
  kLogicalAnd = 0x30,
  kLogicalOr = 0x31,
  kLogicalXor = 0x32,
  kMinLocation = 0x38,
  kMaxLocation = 0x39,
  kReplace = 0x3c,
  kNoOperation = 0x3d,
};

// A reduction operation. Predefined ones hold a permanent reference.
class Operation : public RefCounted {
 public:
  // Calls the program's function. `type_handle` is Datatype::get_handle().
  using UserFunction = std::function<void(void* input, void* inout, std::int64_t count, void* type_handle)>;

  explicit Operation(OperationId id) : id_(id) {}
  // `function` gets at most `max_count` elements per call: INT_MAX if the program's function takes an int.
  Operation(UserFunction function, std::int64_t max_count, bool is_commutative)
      : function_(std::move(function)), max_count_(max_count), is_commutative_(is_commutative) {}

  OperationId get_id() const { return id_; }
  std::string_view get_name() const;
  bool is_predefined() const { return id_ != OperationId::kUser; }
  bool is_commutative() const { return is_commutative_; }

  // Throws kOperation if the operation is not defined for `type`.
  void check_type(const Datatype& type) const;

  // Whether every order of evaluation gives the same bits, as for predefined operations on integers.
  bool is_order_independent(const Datatype& type) const;

  // Computes inout[i] = input[i] op inout[i] for `count` instances of `type`. Both arguments are base addresses of
  // buffers with the layout of `type` (not packed) that do not overlap. For a predefined operation they need no
  // alignment, and a result depends only on its two operands. Throws as check_type does.
  void apply(const void* input, void* inout, std::int64_t count, const Datatype& type) const;

 private:
  void apply_user_function(const void* input, void* inout, std::int64_t count, const Datatype& type) const;

  OperationId id_ = OperationId::kUser;
  UserFunction function_;
  std::int64_t max_count_ = 0;
  bool is_commutative_ = true;
};

// Returns the predefined operation whose ABI handle has the value `handle`, or null.
Operation* find_predefined_operation(std::uintptr_t handle);

inline Operation& get_predefined_operation(OperationId id) {
  return *find_predefined_operation(static_cast<std::uintptr_t>(id));
}

}  // namespace libra
