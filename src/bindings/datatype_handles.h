// The handles of datatypes and reduction operations.
#pragma once

#include <mpi.h>

#include "bindings/attribute_list.h"
#include "bindings/handle_table.h"
#include "datatype/operation.h"

namespace libra::bindings {

// A derived type has one handle. MPI_Type_get_contents returns it again, and the program frees it again. While the
// program has no reference, the handle's table entry is null but stays reserved: a pending reduction passes the handle
// to its user-defined operation, and Fortran could not distinguish it from a later handle of the same slot.
struct DatatypeState final : RefCounted, Recycled<DatatypeState> {
  ~DatatypeState() override;

  MPI_Datatype reserved_handle = nullptr;
  std::int64_t program_reference_count = 0;
  AttributeList<MPI_Datatype> attributes;
};

inline HandleTable<MPI_Datatype, Ref<Datatype>, HandleKind::kDatatype> datatype_table;
inline HandleTable<MPI_Op, Ref<const Operation>, HandleKind::kOperation> operation_table;

DatatypeState& get_state(const Datatype& type);

// Keeps the handle of `type` valid while a user-defined operation runs on it. The program may have freed that handle
// after it started a nonblocking or persistent reduction.
class ReductionScope {
 public:
  explicit ReductionScope(const Datatype& type) : outer_type_(std::exchange(current_type_, &type)) {}
  ReductionScope(const ReductionScope&) = delete;
  ReductionScope& operator=(const ReductionScope&) = delete;
  ~ReductionScope() { current_type_ = outer_type_; }

  // Throws kType unless `handle` is that of the innermost scope's type.
  static Datatype& get_type(MPI_Datatype handle, const char* parameter);

 private:
  static inline thread_local const Datatype* current_type_ = nullptr;
  const Datatype* outer_type_;
};

inline Datatype& read_datatype(MPI_Datatype handle, const char* parameter) {
  if (Datatype* type = find_predefined_type(get_handle_value(handle))) return *type;
  const Ref<Datatype>* entry = datatype_table.find(handle);
  return entry != nullptr && *entry ? **entry : ReductionScope::get_type(handle, parameter);
}

// A null type gives MPI_DATATYPE_NULL. A duplicate copies the attributes of `original`.
void write_datatype(MPI_Datatype* output, const Ref<const Datatype>& type, const Datatype* original = nullptr);
void free_datatype(MPI_Datatype& handle);

const Operation& read_operation(MPI_Op handle, const char* parameter);
void write_operation(MPI_Op* output, Ref<const Operation> operation);
void free_operation(MPI_Op& handle);

}  // namespace libra::bindings
