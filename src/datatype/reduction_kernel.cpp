#include "datatype/reduction_kernel.h"

#include "base/avx_call.h"
#include "base/floating_point_scope.h"
#include "datatype/basic_type.h"
#include "datatype/element_operations.h"

namespace libra {
namespace {

using enum OperationId;

template <typename Reducer>
void run_loop(const std::byte* __restrict input, std::byte* __restrict inout, std::int64_t byte_count) {
  const std::size_t count = static_cast<std::size_t>(byte_count) / Reducer::kSize;
  for (std::size_t index = 0; index < count; ++index) {
    Reducer::reduce(input + index * Reducer::kSize, inout + index * Reducer::kSize);
  }
}

// Not inlined, so that its arithmetic stays within the caller's floating-point scope.
template <typename Reducer>
[[gnu::flatten, gnu::noinline]] void reduce_elements(const std::byte* __restrict input, std::byte* __restrict inout,
                                                     std::int64_t byte_count) {
  run_loop<Reducer>(input, inout, byte_count);
}

#ifdef __x86_64__
template <typename Reducer>
[[gnu::flatten, gnu::target("avx2")]] void run_loop_with_avx2(const std::byte* __restrict input,
                                                              std::byte* __restrict inout, std::int64_t byte_count) {
  run_loop<Reducer>(input, inout, byte_count);
}

template <typename Reducer>
void reduce_elements_with_avx2(const std::byte* input, std::byte* inout, std::int64_t byte_count) {
  call_avx_function(run_loop_with_avx2<Reducer>, input, inout, byte_count);
}
#endif

template <typename Scope, ReductionKernel kKernel>
void reduce_in_scope(const std::byte* input, std::byte* inout, std::int64_t byte_count) {
  const Scope scope;
  kKernel(input, inout, byte_count);
}

// Several members compute the same result, so it must not depend on one's rounding or flush-to-zero mode. Arithmetic on
// the other real types uses the x87 unit, or raises its exceptions there.
template <typename Stored, ReductionKernel kKernel>
ReductionKernel add_floating_point_scope() {
  if constexpr (std::is_same_v<Stored, float> || std::is_same_v<Stored, double>) {
    return reduce_in_scope<FastFloatingPointScope, kKernel>;
  } else if constexpr (kIsReal<ComputedType<Stored>>) {
    return reduce_in_scope<FloatingPointScope, kKernel>;
  } else {
    return kKernel;
  }
}

// Both instruction sets give the same bits, so hosts with different processors agree.
template <typename Operator, typename Stored>
ReductionKernel select_scalar_kernel() {
  using Reducer = ScalarReducer<Operator, Stored>;
#ifdef __x86_64__
  if constexpr (sizeof(Stored) <= sizeof(double) && !std::is_same_v<Stored, Binary16>) {
    if (__builtin_cpu_supports("avx2")) return add_floating_point_scope<Stored, reduce_elements_with_avx2<Reducer>>();
  }
#endif
  return add_floating_point_scope<Stored, reduce_elements<Reducer>>();
}

ReductionKernel select_bitwise_kernel(OperationId operation) {
  if (operation == kBitwiseAnd) return select_scalar_kernel<BitwiseAnd, std::uint8_t>();
  if (operation == kBitwiseOr) return select_scalar_kernel<BitwiseOr, std::uint8_t>();
  if (operation == kBitwiseXor) return select_scalar_kernel<BitwiseXor, std::uint8_t>();
  return nullptr;
}

template <typename Unsigned>
ReductionKernel select_logical_kernel(OperationId operation) {
  if (operation == kLogicalAnd) return select_scalar_kernel<Logical<BitwiseAnd>, Unsigned>();
  if (operation == kLogicalOr) return select_scalar_kernel<Logical<BitwiseOr>, Unsigned>();
  if (operation == kLogicalXor) return select_scalar_kernel<Logical<BitwiseXor>, Unsigned>();
  return nullptr;
}

template <typename Compared, typename Added = Compared>
ReductionKernel select_arithmetic_kernel(OperationId operation) {
  if (operation == kSum) return select_scalar_kernel<Sum, Added>();
  if (operation == kProduct) return select_scalar_kernel<Product, Added>();
  if (operation == kMin) return select_scalar_kernel<Minimum, Compared>();
  if (operation == kMax) return select_scalar_kernel<Maximum, Compared>();
  return nullptr;
}

template <typename Signed, typename Unsigned>
ReductionKernel select_integer_kernel(OperationId operation, TypeClass type_class) {
  const ReductionKernel logical_kernel = select_logical_kernel<Unsigned>(operation);
  if (logical_kernel != nullptr || type_class == TypeClass::kLogical) return logical_kernel;
  if (const ReductionKernel kernel = select_bitwise_kernel(operation)) return kernel;
  return type_class == TypeClass::kSigned ? select_arithmetic_kernel<Signed, Unsigned>(operation)
                                          : select_arithmetic_kernel<Unsigned>(operation);
}

ReductionKernel select_integer_kernel(OperationId operation, const BasicType& type) {
  if (type.size == 1) return select_integer_kernel<std::int8_t, std::uint8_t>(operation, type.type_class);
  if (type.size == 2) return select_integer_kernel<std::int16_t, std::uint16_t>(operation, type.type_class);
  if (type.size == 4) return select_integer_kernel<std::int32_t, std::uint32_t>(operation, type.type_class);
  if (type.size == 8) return select_integer_kernel<std::int64_t, std::uint64_t>(operation, type.type_class);
  return select_integer_kernel<__int128_t, __uint128_t>(operation, type.type_class);
}

template <typename Component>
ReductionKernel select_floating_kernel(OperationId operation, const BasicType& type) {
  if (type.get_component_count() == 1) return select_arithmetic_kernel<Component>(operation);
  if (operation == kSum) return select_scalar_kernel<Sum, Component>();
  if (operation == kProduct) {
    return add_floating_point_scope<Component, reduce_elements<ComplexProductReducer<Component>>>();
  }
  return nullptr;
}

ReductionKernel select_ieee_kernel(OperationId operation, const BasicType& type) {
  const int component_size = type.size / type.get_component_count();
  if (component_size == 2) return select_floating_kernel<Binary16>(operation, type);
  if (component_size == 4) return select_floating_kernel<float>(operation, type);
  if (component_size == 8) return select_floating_kernel<double>(operation, type);
  return select_floating_kernel<Binary128>(operation, type);
}

ReductionKernel select_basic_kernel(OperationId operation, const BasicType& type) {
  switch (type.type_class) {
    case TypeClass::kByte:
      return select_bitwise_kernel(operation);
    case TypeClass::kLogical:
    case TypeClass::kSigned:
    case TypeClass::kUnsigned:
      return select_integer_kernel(operation, type);
    case TypeClass::kReal:
    case TypeClass::kComplex:
      return select_ieee_kernel(operation, type);
    case TypeClass::kExtendedReal:
    case TypeClass::kExtendedComplex:
      return select_floating_kernel<long double>(operation, type);
    default:
      return nullptr;
  }
}

template <typename Value, typename Index>
ReductionKernel select_location_kernel(OperationId operation) {
  if (operation == kMinLocation) {
    return add_floating_point_scope<Value, reduce_elements<LocationReducer<Minimum, Value, Index>>>();
  }
  if (operation == kMaxLocation) {
    return add_floating_point_scope<Value, reduce_elements<LocationReducer<Maximum, Value, Index>>>();
  }
  return nullptr;
}

ReductionKernel select_pair_kernel(OperationId operation, TypeId type) {
  if (type == TypeId::kFloatInt) return select_location_kernel<float, int>(operation);
  if (type == TypeId::kDoubleInt) return select_location_kernel<double, int>(operation);
  if (type == TypeId::kLongInt) return select_location_kernel<long, int>(operation);
  if (type == TypeId::kShortInt) return select_location_kernel<short, int>(operation);
  if (type == TypeId::kLongDoubleInt) return select_location_kernel<long double, int>(operation);
  if (type == TypeId::kTwoReal) return select_location_kernel<float, float>(operation);
  if (type == TypeId::kTwoDoublePrecision) return select_location_kernel<double, double>(operation);
  if (type == TypeId::kTwoInt || type == TypeId::kTwoInteger) return select_location_kernel<int, int>(operation);
  return nullptr;
}

}  // namespace

ReductionKernel select_reduction_kernel(OperationId operation, TypeId type) {
  const BasicType* basic_type = find_basic_type(type);
  return basic_type != nullptr ? select_basic_kernel(operation, *basic_type) : select_pair_kernel(operation, type);
}

}  // namespace libra
