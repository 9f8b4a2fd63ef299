#pragma once

#include <mpi.h>

#include <limits>

#include "base/error.h"
#include "bindings/call_guard.h"
#include "bindings/datatype_handles.h"
#include "datatype/operation.h"
#include "datatype/typed_buffer.h"

namespace libra::bindings {

// Count is int or MPI_Count.
template <typename Count>
Ref<const Operation> create_user_operation(void (*function)(void*, void*, Count*, MPI_Datatype*), bool is_commutative) {
  if (function == nullptr) throw_error(ErrorClass::kArgument, "user_fn is a null pointer");
  const auto apply = [function](void* input, void* inout, std::int64_t count, const Datatype& type) {
    const ReductionScope scope(type);
    auto length = static_cast<Count>(count);
    auto* type_handle = static_cast<MPI_Datatype>(type.get_handle());
    invoke_callback(function, input, inout, &length, &type_handle);
  };
  return make_ref<Operation>(apply, std::numeric_limits<Count>::max(), is_commutative);
}

inline bool is_operation_commutative(const Operation& operation) { return operation.is_commutative(); }

inline void reduce_locally(const TypedBuffer& input, const TypedBuffer& inout, const Operation& operation) {
  if (input.base == inout.base && input.get_byte_count() > 0) {
    throw_error(ErrorClass::kBuffer, "inbuf and inoutbuf are the same address {}", input.base);
  }
  // Another thread may free both handles while a user-defined operation runs.
  Ref(&operation)->apply(input.base, inout.base, inout.count, *Ref(inout.type));
}

}  // namespace libra::bindings
