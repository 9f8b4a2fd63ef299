#include "bindings/buffer_arguments.h"

namespace libra::bindings {

std::vector<Ref<const Datatype>> read_datatypes(const MPI_Datatype* handles, const char* parameter,
                                                std::int64_t length) {
  std::vector<Ref<const Datatype>> types;
  for (MPI_Datatype handle : read_array(handles, parameter, length))
    types.emplace_back(&read_datatype(handle, parameter));
  return types;
}

TypedBuffer read_nullable_buffer(const void* base, const char* base_name, std::int64_t count, const char* count_name,
                                 MPI_Datatype type_handle, const char* type_name) {
  if (type_handle == MPI_DATATYPE_NULL && count == 0) type_handle = MPI_BYTE;
  const Datatype& type = read_datatype(type_handle, type_name);
  if (!type.is_committed()) throw_error(ErrorClass::kType, "{} is not committed", type_name);
  if (std::int64_t byte_count = 0;
      __builtin_mul_overflow(read_count(count, count_name), type.get_size(), &byte_count)) {
    throw_invalid_value(ErrorClass::kCount, count_name, count, "makes the byte count overflow");
  }
  if (base == MPI_IN_PLACE && count > 0) throw_error(ErrorClass::kBuffer, "{} cannot be MPI_IN_PLACE", base_name);
  return {const_cast<void*>(base), count, &type};
}

TypedBuffer read_any_buffer(const void* base, const char* base_name, std::int64_t count, const char* count_name,
                            MPI_Datatype type_handle, const char* type_name) {
  const TypedBuffer buffer = read_nullable_buffer(base, base_name, count, count_name, type_handle, type_name);
  if (base == nullptr && buffer.get_byte_count() > 0 && buffer.type->get_true_lower_bound() == 0) {
    throw_error(ErrorClass::kBuffer, "{} is a null pointer, but {} = {}", base_name, count_name, count);
  }
  return buffer;
}

}  // namespace libra::bindings
