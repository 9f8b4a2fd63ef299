#pragma once

#include "datatype/datatype.h"

// Selection of a datatype by the properties of a Fortran kind. Each function throws kArgument if none matches.
namespace libra {

// The value of MPI_UNDEFINED, for a precision or range that the program leaves open.
inline constexpr int kUnspecified = -32766;

// The types of SELECTED_REAL_KIND and SELECTED_INT_KIND. They are committed, have contents and are never destroyed;
// equal arguments give the same object.
Datatype& get_f90_real_type(int precision, int range);
Datatype& get_f90_complex_type(int precision, int range);
Datatype& get_f90_integer_type(int range);

// The values are those of the MPI standard ABI.
enum class FortranTypeClass : int { kLogical = 191, kInteger = 192, kReal = 193, kComplex = 194 };

// The size-specific named type, such as MPI_REAL8.
Datatype& match_type_size(FortranTypeClass type_class, int size);

}  // namespace libra
