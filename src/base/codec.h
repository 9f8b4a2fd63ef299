// Binary encoding of control messages and records.
//
// Numbers and enumerations are little-endian at their own width. A string, vector, set or map is a 32-bit element
// count and its elements. An optional is a presence byte and its value; a variant is an index byte and its
// alternative. An array, a pair or a structure with LIBRA_FIELDS is its members in order.
// Decoding creates an element only while input remains, so its memory is proportional to the input size.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <tuple>
#include <type_traits>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"

// Lists the members of a structure in encoding order.
#define LIBRA_FIELDS(...)                             \
  auto get_fields() { return std::tie(__VA_ARGS__); } \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

namespace libra {
namespace codec {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <typename T>
concept Structure = requires(T value) {
  value.get_fields();
};
template <typename T>
concept Tuple = requires {
  std::tuple_size<T>::value;
};
template <typename T>
concept Optional = requires(T value) {
  value.has_value();
};
template <typename T>
concept Variant = requires(T value) {
  value.valueless_by_exception();
};
template <typename T>
concept ScalarSequence = Scalar<typename T::value_type> && requires(T value) {
  value.data();
};
template <typename T>
concept Map = requires {
  typename T::mapped_type;
};

inline void write_bytes(Bytes& output, ByteView bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

template <typename T>
void write_value(Bytes& output, const T& value) {
  if constexpr (Scalar<T>) {
    output.resize(output.size() + sizeof value);
    std::memcpy(output.data() + output.size() - sizeof value, &value, sizeof value);
  } else if constexpr (Structure<T>) {
    write_value(output, value.get_fields());
  } else if constexpr (Tuple<T>) {
    std::apply([&](const auto&... members) { (write_value(output, members), ...); }, value);
  } else if constexpr (Optional<T>) {
    write_value(output, value.has_value());
    if (value) write_value(output, *value);
  } else if constexpr (Variant<T>) {
    write_value(output, static_cast<std::uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { write_value(output, alternative); }, value);
  } else {
    LIBRA_ASSERT(value.size() <= UINT32_MAX);
    write_value(output, static_cast<std::uint32_t>(value.size()));
    if constexpr (ScalarSequence<T>) {
      write_bytes(output, std::as_bytes(std::span(value)));
    } else {
      for (const auto& element : value) write_value(output, element);
    }
  }
}

inline ByteView read_bytes(ByteView& input, std::size_t byte_count) {
  if (byte_count > input.size()) {
    throw_error(ErrorClass::kIo, "malformed record: a field needs {} bytes, but {} remain", byte_count, input.size());
  }
  const ByteView bytes = input.first(byte_count);
  input = input.subspan(byte_count);
  return bytes;
}

template <typename T>
void read_value(ByteView& input, T& value);

template <typename T>
T read_new_value(ByteView& input) {
  T value{};
  read_value(input, value);
  return value;
}

template <std::size_t kIndex = 0, typename T>
void read_alternative(ByteView& input, T& value, std::size_t index) {
  if constexpr (kIndex == std::variant_size_v<T>) {
    throw_error(ErrorClass::kIo, "malformed record: variant index {} is not below {}", index, kIndex);
  } else if (index == kIndex) {
    read_value(input, value.template emplace<kIndex>());
  } else {
    read_alternative<kIndex + 1>(input, value, index);
  }
}

template <typename T>
void read_container(ByteView& input, T& value) {
  const std::size_t count = read_new_value<std::uint32_t>(input);
  if constexpr (ScalarSequence<T>) {
    const ByteView bytes = read_bytes(input, count * sizeof(typename T::value_type));
    value.resize(count);
    if (count > 0) std::memcpy(value.data(), bytes.data(), bytes.size());
  } else {
    if (count > input.size()) throw_error(ErrorClass::kIo, "malformed record: {} elements exceed the input", count);
    for (std::size_t index = 0; index < count; ++index) {
      if constexpr (Map<T>) {
        value.insert(read_new_value<std::pair<typename T::key_type, typename T::mapped_type>>(input));
      } else {
        value.insert(value.end(), read_new_value<typename T::value_type>(input));
      }
    }
  }
}

template <typename T>
void read_value(ByteView& input, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = read_new_value<std::uint8_t>(input) != 0;
  } else if constexpr (Scalar<T>) {
    std::memcpy(&value, read_bytes(input, sizeof value).data(), sizeof value);
  } else if constexpr (Structure<T>) {
    auto fields = value.get_fields();
    read_value(input, fields);
  } else if constexpr (Tuple<T>) {
    std::apply([&](auto&... members) { (read_value(input, members), ...); }, value);
  } else if constexpr (Optional<T>) {
    if (read_new_value<bool>(input)) value = read_new_value<typename T::value_type>(input);
  } else if constexpr (Variant<T>) {
    read_alternative(input, value, read_new_value<std::uint8_t>(input));
  } else {
    value.clear();
    read_container(input, value);
  }
}

}  // namespace codec

template <typename T>
Bytes encode(const T& value) {
  Bytes output;
  codec::write_value(output, value);
  return output;
}

// Throws Error unless `input` is exactly one encoded T. The caller checks the ranges of the decoded values.
template <typename T>
T decode(ByteView input) {
  T value = codec::read_new_value<T>(input);
  if (!input.empty()) throw_error(ErrorClass::kIo, "malformed record: {} trailing bytes", input.size());
  return value;
}

}  // namespace libra
