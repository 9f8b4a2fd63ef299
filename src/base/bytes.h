#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace libra {

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;
using MutableByteView = std::span<std::byte>;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kCacheLineSize = 64;

template <typename T>
ByteView view_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename T>
constexpr T round_up(T value, T alignment) {
  return (value + alignment - 1) / alignment * alignment;
}

}  // namespace libra
