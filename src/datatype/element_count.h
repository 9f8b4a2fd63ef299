#pragma once

#include <cstdint>
#include <optional>

#include "datatype/datatype.h"

// Conversions between a length of a packed stream of `type` and the counts that a status reports.
namespace libra {

// For MPI_Get_count. Empty if the stream ends inside an instance.
std::optional<std::int64_t> count_instances(const Datatype& type, std::int64_t byte_count);

// For MPI_Get_elements. Empty if the stream ends inside a basic element.
std::optional<std::int64_t> count_basic_elements(const Datatype& type, std::int64_t byte_count);

// For MPI_Status_set_elements: the length of a stream of `element_count` basic elements. Throws kCount on overflow.
std::int64_t count_element_bytes(const Datatype& type, std::int64_t element_count);

}  // namespace libra
