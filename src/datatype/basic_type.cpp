#include "datatype/basic_type.h"

#include <type_traits>

namespace libra {
namespace {

static_assert(sizeof(long) == 8 && sizeof(long double) == 16 && sizeof(wchar_t) == 4, "The sizes are those of LP64");

using enum TypeClass;

// The standard defines no reduction on MPI_CHAR, but programs rely on other libraries treating it as an integer.
constexpr TypeClass kCharClass = std::is_signed_v<char> ? kSigned : kUnsigned;

constexpr BasicType kBasicTypes[] = {
    {TypeId::kAint, "MPI_AINT", kSigned, 8, 8},
    {TypeId::kCount, "MPI_COUNT", kSigned, 8, 8},
    {TypeId::kOffset, "MPI_OFFSET", kSigned, 8, 8},
    {TypeId::kPacked, "MPI_PACKED", kText, 1, 1},
    {TypeId::kShort, "MPI_SHORT", kSigned, 2, 2},
    {TypeId::kInt, "MPI_INT", kSigned, 4, 4},
    {TypeId::kLong, "MPI_LONG", kSigned, 8, 4},
    {TypeId::kLongLong, "MPI_LONG_LONG_INT", kSigned, 8, 8},
    {TypeId::kUnsignedShort, "MPI_UNSIGNED_SHORT", kUnsigned, 2, 2},
    {TypeId::kUnsigned, "MPI_UNSIGNED", kUnsigned, 4, 4},
    {TypeId::kUnsignedLong, "MPI_UNSIGNED_LONG", kUnsigned, 8, 4},
    {TypeId::kUnsignedLongLong, "MPI_UNSIGNED_LONG_LONG", kUnsigned, 8, 8},
    {TypeId::kFloat, "MPI_FLOAT", kReal, 4, 4},
    {TypeId::kCFloatComplex, "MPI_C_COMPLEX", kComplex, 8, 8},
    {TypeId::kCxxFloatComplex, "MPI_CXX_FLOAT_COMPLEX", kComplex, 8, 8},
    {TypeId::kDouble, "MPI_DOUBLE", kReal, 8, 8},
    {TypeId::kCDoubleComplex, "MPI_C_DOUBLE_COMPLEX", kComplex, 16, 16},
    {TypeId::kCxxDoubleComplex, "MPI_CXX_DOUBLE_COMPLEX", kComplex, 16, 16},
    {TypeId::kLogical, "MPI_LOGICAL", kLogical, 4, 4},
    {TypeId::kInteger, "MPI_INTEGER", kSigned, 4, 4},
    {TypeId::kReal, "MPI_REAL", kReal, 4, 4},
    {TypeId::kComplex, "MPI_COMPLEX", kComplex, 8, 8},
    {TypeId::kDoublePrecision, "MPI_DOUBLE_PRECISION", kReal, 8, 8},
    {TypeId::kDoubleComplex, "MPI_DOUBLE_COMPLEX", kComplex, 16, 16},
    {TypeId::kCharacter, "MPI_CHARACTER", kText, 1, 1},
    {TypeId::kLongDouble, "MPI_LONG_DOUBLE", kExtendedReal, 16, 16},
    {TypeId::kCLongDoubleComplex, "MPI_C_LONG_DOUBLE_COMPLEX", kExtendedComplex, 32, 32},
    {TypeId::kCxxLongDoubleComplex, "MPI_CXX_LONG_DOUBLE_COMPLEX", kExtendedComplex, 32, 32},
    {TypeId::kCBool, "MPI_C_BOOL", kLogical, 1, 1},
    {TypeId::kCxxBool, "MPI_CXX_BOOL", kLogical, 1, 1},
    {TypeId::kWchar, "MPI_WCHAR", kText, 4, 2},
    {TypeId::kInt8, "MPI_INT8_T", kSigned, 1, 1},
    {TypeId::kUint8, "MPI_UINT8_T", kUnsigned, 1, 1},
    {TypeId::kChar, "MPI_CHAR", kCharClass, 1, 1},
    {TypeId::kSignedChar, "MPI_SIGNED_CHAR", kSigned, 1, 1},
    {TypeId::kUnsignedChar, "MPI_UNSIGNED_CHAR", kUnsigned, 1, 1},
    {TypeId::kByte, "MPI_BYTE", kByte, 1, 1},
    {TypeId::kInt16, "MPI_INT16_T", kSigned, 2, 2},
    {TypeId::kUint16, "MPI_UINT16_T", kUnsigned, 2, 2},
    {TypeId::kInt32, "MPI_INT32_T", kSigned, 4, 4},
    {TypeId::kUint32, "MPI_UINT32_T", kUnsigned, 4, 4},
    {TypeId::kInt64, "MPI_INT64_T", kSigned, 8, 8},
    {TypeId::kUint64, "MPI_UINT64_T", kUnsigned, 8, 8},
    {TypeId::kLogical1, "MPI_LOGICAL1", kLogical, 1, 1},
    {TypeId::kLogical2, "MPI_LOGICAL2", kLogical, 2, 2},
    {TypeId::kLogical4, "MPI_LOGICAL4", kLogical, 4, 4},
    {TypeId::kLogical8, "MPI_LOGICAL8", kLogical, 8, 8},
    {TypeId::kLogical16, "MPI_LOGICAL16", kLogical, 16, 16},
    {TypeId::kInteger1, "MPI_INTEGER1", kSigned, 1, 1},
    {TypeId::kInteger2, "MPI_INTEGER2", kSigned, 2, 2},
    {TypeId::kInteger4, "MPI_INTEGER4", kSigned, 4, 4},
    {TypeId::kInteger8, "MPI_INTEGER8", kSigned, 8, 8},
    {TypeId::kInteger16, "MPI_INTEGER16", kSigned, 16, 16},
    {TypeId::kReal2, "MPI_REAL2", kReal, 2, 2},
    {TypeId::kReal4, "MPI_REAL4", kReal, 4, 4},
    {TypeId::kReal8, "MPI_REAL8", kReal, 8, 8},
    {TypeId::kReal16, "MPI_REAL16", kReal, 16, 16},
    {TypeId::kComplex4, "MPI_COMPLEX4", kComplex, 4, 4},
    {TypeId::kComplex8, "MPI_COMPLEX8", kComplex, 8, 8},
    {TypeId::kComplex16, "MPI_COMPLEX16", kComplex, 16, 16},
    {TypeId::kComplex32, "MPI_COMPLEX32", kComplex, 32, 32},
};

constexpr PairType kPairTypes[] = {
    {TypeId::kFloatInt, "MPI_FLOAT_INT", TypeId::kFloat, TypeId::kInt},
    {TypeId::kDoubleInt, "MPI_DOUBLE_INT", TypeId::kDouble, TypeId::kInt},
    {TypeId::kLongInt, "MPI_LONG_INT", TypeId::kLong, TypeId::kInt},
    {TypeId::kTwoInt, "MPI_2INT", TypeId::kInt, TypeId::kInt},
    {TypeId::kShortInt, "MPI_SHORT_INT", TypeId::kShort, TypeId::kInt},
    {TypeId::kLongDoubleInt, "MPI_LONG_DOUBLE_INT", TypeId::kLongDouble, TypeId::kInt},
    {TypeId::kTwoReal, "MPI_2REAL", TypeId::kReal, TypeId::kReal},
    {TypeId::kTwoDoublePrecision, "MPI_2DOUBLE_PRECISION", TypeId::kDoublePrecision, TypeId::kDoublePrecision},
    {TypeId::kTwoInteger, "MPI_2INTEGER", TypeId::kInteger, TypeId::kInteger},
};

}  // namespace

std::span<const BasicType> list_basic_types() { return kBasicTypes; }

std::span<const PairType> list_pair_types() { return kPairTypes; }

const BasicType* find_basic_type(TypeId id) {
  for (const BasicType& type : kBasicTypes) {
    if (type.id == id) return &type;
  }
  return nullptr;
}

const PairType* find_pair_type(TypeId value_id, TypeId index_id) {
  for (const PairType& type : kPairTypes) {
    if (type.value_id == value_id && type.index_id == index_id) return &type;
  }
  return nullptr;
}

}  // namespace libra
