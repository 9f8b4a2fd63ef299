#pragma once

#include <string>

#include "datatype/datatype.h"

// The value-index pairs of MPI_MINLOC and MPI_MAXLOC, named and unnamed.
namespace libra {

// The type map of a C struct of the two types.
TypeMap create_pair_map(const Datatype& value_type, const Datatype& index_type);

// Returns the named pair of the two types if there is one, or else an unnamed pair, which is committed and never
// destroyed. Returns null unless `value_type` is a predefined integer or real type and `index_type` a predefined
// integer type.
const Datatype* select_pair_type(const Datatype& value_type, const Datatype& index_type);

// The predefined type or unnamed pair that `element_id`, a result of Datatype::get_element_id, stands for.
const Datatype& get_element_type(TypeId element_id);
// For example "MPI_DOUBLE", or "(MPI_DOUBLE, MPI_INT64_T)" for an unnamed pair.
std::string format_element_name(TypeId element_id);

}  // namespace libra
