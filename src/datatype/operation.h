#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/ref.h"
#include "datatype/datatype.h"
#include "datatype/reduction_kernel.h"

namespace libra {

// A reduction operation. Predefined ones hold a permanent reference.
class Operation : public RefCounted {
 public:
  // Calls the program's function.
  using UserFunction = std::function<void(void* input, void* inout, std::int64_t count, const Datatype& type)>;

  Operation(OperationId id, std::string_view name) : id_(id), name_(name), kernels_(kTypeIdCount) {}
  // `function` gets at most `max_count` elements per call: INT_MAX if the program's function takes an int.
  Operation(UserFunction function, std::int64_t max_count, bool is_commutative)
      : function_(std::move(function)), max_count_(max_count), is_commutative_(is_commutative) {}

  OperationId get_id() const { return id_; }
  std::string_view get_name() const { return name_; }
  bool is_predefined() const { return id_ != OperationId::kUser; }
  bool is_commutative() const { return is_commutative_; }

  // Whether every order of evaluation gives the same bits, as for predefined operations on integers.
  bool is_order_independent(const Datatype& type) const;

  // Computes inout[i] = input[i] op inout[i] for `count` instances of `type`. Both arguments are base addresses of
  // buffers with the layout of `type` (not packed) that do not overlap. For a predefined operation they need no
  // alignment, and a result depends only on its two operands. Throws as get_kernel does.
  void apply(const void* input, void* inout, std::int64_t count, const Datatype& type) const;

  // For a predefined operation and a nonempty type. Throws kOperation if the operation is not defined for `type`.
  ReductionKernel get_kernel(const Datatype& type) const;

 private:
  void apply_user_function(const void* input, void* inout, std::int64_t count, const Datatype& type) const;

  OperationId id_ = OperationId::kUser;
  std::string_view name_ = "user-defined";
  mutable std::vector<ReductionKernel> kernels_;  // By TypeId, filled on first use.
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
