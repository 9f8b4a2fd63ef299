#include "bindings/buffer_arguments.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

namespace libra::bindings {
namespace {

// MPI_Address returns the low 32 bits of an address.
bool is_truncated_address(std::int64_t address) {
  if (!std::in_range<int>(address)) return false;
  const std::int64_t page_address = address & -::sysconf(_SC_PAGESIZE);
  unsigned char residency = 0;
  return ::mincore(reinterpret_cast<void*>(page_address), 1, &residency) != 0 && errno == ENOMEM;
}

void check_absolute_addresses(const Datatype& type, const char* base_name, const char* type_name) {
  const std::int64_t first_address = type.get_true_lower_bound();
  for (const std::int64_t address : {first_address, first_address + type.get_true_extent() - 1}) {
    if (!is_truncated_address(address)) continue;
    throw_error(ErrorClass::kBuffer,
                "{} is MPI_BOTTOM, but the displacement {} of {} is not a valid address; take addresses from "
                "MPI_Get_address, since MPI_Address truncates them to 32 bits",
                base_name, address, type_name);
  }
}

bool has_displacement_overflow(const Datatype& type, std::int64_t count) {
  if (count <= 1 || type.get_size() == 0) return false;
  std::int64_t offset = 0;
  return __builtin_mul_overflow(count - 1, type.get_extent(), &offset) ||
         __builtin_add_overflow(offset, type.get_true_lower_bound(), &offset) ||
         __builtin_add_overflow(offset, type.get_true_extent(), &offset);
}

}  // namespace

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
  if (has_displacement_overflow(type, count)) {
    throw_invalid_value(ErrorClass::kCount, count_name, count, "makes the displacement of the last element overflow");
  }
  if (base == MPI_IN_PLACE && count > 0) throw_error(ErrorClass::kBuffer, "{} cannot be MPI_IN_PLACE", base_name);
  return {const_cast<void*>(base), count, &type};
}

TypedBuffer read_any_buffer(const void* base, const char* base_name, std::int64_t count, const char* count_name,
                            MPI_Datatype type_handle, const char* type_name) {
  const TypedBuffer buffer = read_nullable_buffer(base, base_name, count, count_name, type_handle, type_name);
  if (base != nullptr || buffer.get_byte_count() == 0) return buffer;
  if (buffer.type->get_true_lower_bound() == 0) {
    throw_error(ErrorClass::kBuffer, "{} is a null pointer, but {} = {}", base_name, count_name, count);
  }
  check_absolute_addresses(*buffer.type, base_name, type_name);
  return buffer;
}

}  // namespace libra::bindings
