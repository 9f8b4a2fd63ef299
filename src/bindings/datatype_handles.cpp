#include "bindings/datatype_handles.h"

namespace libra::bindings {
namespace {

MPI_Datatype get_handle(const Datatype& type) {
  if (!type.is_predefined()) return static_cast<MPI_Datatype>(type.get_handle());
  return reinterpret_cast<MPI_Datatype>(kTypeHandleBase + static_cast<std::uintptr_t>(type.get_id()));
}

// The standard counts the Fortran kinds and the unnamed pair types as predefined.
bool is_permanent(const Datatype& type) {
  const Combiner combiner = type.get_contents().combiner;
  return type.is_predefined() || combiner == Combiner::kF90Real || combiner == Combiner::kF90Complex ||
         combiner == Combiner::kF90Integer || combiner == Combiner::kValueIndex;
}

void add_program_reference(const Datatype& type) {
  DatatypeState& state = get_state(type);
  if (state.reserved_handle == nullptr) {
    state.reserved_handle = datatype_table.insert({});
    type.set_handle(state.reserved_handle);
  }
  if (state.program_reference_count++ == 0) *datatype_table.find(state.reserved_handle) = const_cast<Datatype*>(&type);
}

// The caller holds a reference to the type of `state`.
void remove_program_reference(DatatypeState& state) {
  if (--state.program_reference_count == 0) *datatype_table.find(state.reserved_handle) = {};
}

}  // namespace

DatatypeState::~DatatypeState() {
  if (reserved_handle != nullptr) datatype_table.erase(reserved_handle);
}

DatatypeState& get_state(const Datatype& type) {
  Ref<RefCounted>& state = type.get_binding_state();
  if (!state) state = make_ref<DatatypeState>();
  return static_cast<DatatypeState&>(*state);
}

Datatype& ReductionScope::get_type(MPI_Datatype handle, const char* parameter) {
  if (current_type_ == nullptr || current_type_->get_handle() != handle) {
    throw_invalid_handle(ErrorClass::kType, parameter, handle);
  }
  return const_cast<Datatype&>(*current_type_);
}

void write_datatype(MPI_Datatype* output, const Ref<const Datatype>& type, const Datatype* original) {
  if (type && !type->is_predefined()) add_program_reference(*type);
  *output = type ? get_handle(*type) : MPI_DATATYPE_NULL;
  if (original == nullptr) return;
  try {
    get_state(*type).attributes.copy_from(*output, get_state(*original).attributes, get_handle(*original));
  } catch (...) {
    remove_program_reference(get_state(*type));
    *output = MPI_DATATYPE_NULL;
    throw;
  }
}

void free_datatype(MPI_Datatype& handle) {
  const MPI_Datatype value = handle;
  const Ref<Datatype> type = &read_datatype(value, "datatype");
  if (is_permanent(*type)) throw_error(ErrorClass::kType, "datatype is predefined and cannot be freed");
  DatatypeState& state = get_state(*type);
  if (state.program_reference_count == 0) throw_invalid_handle(ErrorClass::kType, "datatype", value);
  if (state.program_reference_count == 1) state.attributes.delete_all(value);
  remove_program_reference(state);
  handle = MPI_DATATYPE_NULL;
}

const Operation& read_operation(MPI_Op handle, const char* parameter) {
  if (const Operation* operation = find_predefined_operation(get_handle_value(handle))) return *operation;
  return *operation_table.get(handle, ErrorClass::kOperation, parameter);
}

void write_operation(MPI_Op* output, Ref<const Operation> operation) {
  *output = operation_table.insert(std::move(operation));
}

void free_operation(MPI_Op& handle) {
  if (read_operation(handle, "op").is_predefined()) {
    throw_error(ErrorClass::kOperation, "op is predefined and cannot be freed");
  }
  operation_table.erase(std::exchange(handle, MPI_OP_NULL));
}

}  // namespace libra::bindings
