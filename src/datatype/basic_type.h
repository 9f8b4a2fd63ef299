#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "datatype/type_id.h"

namespace libra {

// The group of a basic type, which decides its reduction operations and its external32 conversion.
enum class TypeClass : std::uint8_t {
  kText,
  kByte,
  kLogical,
  kSigned,
  kUnsigned,
  kReal,             // IEEE 754 binary16 to binary128.
  kExtendedReal,     // long double.
  kComplex,          // Two of kReal.
  kExtendedComplex,  // Two of kExtendedReal.
};

struct BasicType {
  TypeId id;
  std::string_view name;
  TypeClass type_class;
  int size;
  int external_size;

  int get_component_count() const {
    return type_class == TypeClass::kComplex || type_class == TypeClass::kExtendedComplex ? 2 : 1;
  }
};

// A predefined type of MPI_MINLOC and MPI_MAXLOC: a C struct of a value and an index.
struct PairType {
  TypeId id;
  std::string_view name;
  TypeId value_id;
  TypeId index_id;
};

std::span<const BasicType> list_basic_types();
std::span<const PairType> list_pair_types();

// Each returns null if there is no such type.
const BasicType* find_basic_type(TypeId id);
const PairType* find_pair_type(TypeId value_id, TypeId index_id);

}  // namespace libra
