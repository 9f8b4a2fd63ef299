#pragma once

#include <cstdint>

namespace libra {

// Totals over the links of a LinkSet.
struct LinkCounters {
  std::uint64_t acknowledgement_frame_count = 0;  // Sent frames without a message.
  std::uint64_t write_call_count = 0;
  std::uint64_t connection_count = 0;
  std::uint64_t slow_connection_count = 0;  // Those with has_long_round_trip.
  std::uint64_t corrupted_frame_count = 0;
};

}  // namespace libra
