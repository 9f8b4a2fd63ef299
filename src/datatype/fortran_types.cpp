#include "datatype/fortran_types.h"

#include <limits>
#include <map>

#include "base/error.h"
#include "datatype/constructors.h"

namespace libra {
namespace {

using enum TypeId;

struct RealKind {
  int precision;
  int range;
  TypeId real_id;
  TypeId complex_id;
};

constexpr RealKind kRealKinds[] = {
    {6, 37, kReal4, kComplex8},
    {15, 307, kReal8, kComplex16},
    {std::numeric_limits<long double>::digits10, 4931, kLongDouble, kCLongDoubleComplex},
    {33, 4931, kReal16, kComplex32},
};

struct IntegerKind {
  int range;
  TypeId id;
};

constexpr IntegerKind kIntegerKinds[] = {
    {2, kInteger1}, {4, kInteger2}, {9, kInteger4}, {18, kInteger8}, {38, kInteger16}};

const RealKind& select_real_kind(int precision, int range) {
  if (precision == kUnspecified && range == kUnspecified) {
    throw_error(ErrorClass::kArgument, "p and r are both MPI_UNDEFINED");
  }
  for (const RealKind& kind : kRealKinds) {
    if (precision <= kind.precision && range <= kind.range) return kind;
  }
  throw_error(ErrorClass::kArgument, "no real kind has precision p = {} and range r = {}", precision, range);
}

Datatype& get_f90_type(TypeId id, Combiner combiner, const std::vector<int>& arguments) {
  // Never destroyed, because a program may call MPI from an exit handler.
  static auto& types = *new std::map<std::pair<Combiner, std::vector<int>>, Ref<Datatype>>;
  Ref<Datatype>& type = types[{combiner, arguments}];
  if (!type) {
    type = duplicate_type(get_predefined_type(id));
    type->set_contents({combiner, arguments});
  }
  return *type;
}

std::vector<TypeId> list_sized_types(FortranTypeClass type_class) {
  switch (type_class) {
    case FortranTypeClass::kLogical:
      return {kLogical1, kLogical2, kLogical4, kLogical8, kLogical16};
    case FortranTypeClass::kInteger:
      return {kInteger1, kInteger2, kInteger4, kInteger8, kInteger16};
    case FortranTypeClass::kReal:
      return {kReal2, kReal4, kReal8, kReal16};
    case FortranTypeClass::kComplex:
      return {kComplex4, kComplex8, kComplex16, kComplex32};
  }
  throw_error(ErrorClass::kArgument, "typeclass = {} is not an MPI_TYPECLASS constant", static_cast<int>(type_class));
}

}  // namespace

Datatype& get_f90_real_type(int precision, int range) {
  return get_f90_type(select_real_kind(precision, range).real_id, Combiner::kF90Real, {precision, range});
}

Datatype& get_f90_complex_type(int precision, int range) {
  return get_f90_type(select_real_kind(precision, range).complex_id, Combiner::kF90Complex, {precision, range});
}

Datatype& get_f90_integer_type(int range) {
  if (range == kUnspecified) throw_error(ErrorClass::kArgument, "r is MPI_UNDEFINED");
  for (const IntegerKind& kind : kIntegerKinds) {
    if (range <= kind.range) return get_f90_type(kind.id, Combiner::kF90Integer, {range});
  }
  throw_error(ErrorClass::kArgument, "no integer kind has range r = {}", range);
}

Datatype& match_type_size(FortranTypeClass type_class, int size) {
  for (const TypeId id : list_sized_types(type_class)) {
    if (get_predefined_type(id).get_size() == size) return get_predefined_type(id);
  }
  throw_error(ErrorClass::kArgument, "typeclass = {} has no type of size = {}", static_cast<int>(type_class), size);
}

}  // namespace libra
