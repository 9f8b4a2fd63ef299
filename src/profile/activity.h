#pragma once

#include <cstddef>
#include <cstdint>

namespace libra {

// What a rank spends time on. While several calls are open, nested or on different threads, the last-listed one counts.
enum class Activity : std::uint8_t { kComputing, kPointToPoint, kCollective, kCheckpoint };

inline constexpr std::size_t kActivityCount = 4;

}  // namespace libra
