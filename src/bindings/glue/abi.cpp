#include "bindings/glue/abi.h"

#include <bit>
#include <cstring>

#include "bindings/entry_point.h"

namespace libra::bindings {
namespace {

constexpr __int128_t kFortranTrue = 1;
constexpr __int128_t kFortranFalse = 0;
static_assert(std::endian::native == std::endian::little, "a shorter logical is a prefix of these values");

void check_boolean_arguments(int logical_size, const void* true_value, const void* false_value) {
  if (!std::has_single_bit(static_cast<unsigned>(logical_size)) ||
      logical_size > static_cast<int>(sizeof kFortranTrue)) {
    throw_invalid_value(ErrorClass::kArgument, "logical_size", logical_size, "is not 1, 2, 4, 8 or 16");
  }
  check_pointer(true_value, "logical_true");
  check_pointer(false_value, "logical_false");
}

}  // namespace

Hints get_abi_info() {
  return {{"mpi_aint_size", std::to_string(sizeof(MPI_Aint))},
          {"mpi_count_size", std::to_string(sizeof(MPI_Count))},
          {"mpi_offset_size", std::to_string(sizeof(MPI_Offset))}};
}

Hints get_fortran_info() {
  Hints info{
      {"mpi_logical_size", "4"}, {"mpi_integer_size", "4"}, {"mpi_real_size", "4"}, {"mpi_double_precision_size", "8"}};
  for (const char* type : {"logical1", "logical2", "logical4", "logical8", "logical16", "integer1", "integer2",
                           "integer4", "integer8", "integer16", "real2", "real4", "real8", "real16", "complex4",
                           "complex8", "complex16", "complex32", "double_complex"}) {
    info[format_text("mpi_{}_supported", type)] = "true";
  }
  return info;
}

void set_fortran_info(const Hints& /*info*/) {
  throw_error(ErrorClass::kAbi, "the Fortran types are already set; MPI_Abi_get_fortran_info returns them");
}

bool get_fortran_booleans(int logical_size, void* true_value, void* false_value) {
  check_boolean_arguments(logical_size, true_value, false_value);
  std::memcpy(true_value, &kFortranTrue, logical_size);
  std::memcpy(false_value, &kFortranFalse, logical_size);
  return true;
}

void set_fortran_booleans(int logical_size, const void* true_value, const void* false_value) {
  check_boolean_arguments(logical_size, true_value, false_value);
  throw_error(ErrorClass::kAbi, "logical_true and logical_false are already set, to 1 and 0");
}

}  // namespace libra::bindings
