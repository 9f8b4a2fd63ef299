// Evidence is a time on the lease clock at which a node was still part of the job. Its lease lasts from there.
#pragma once

#include <algorithm>
#include <limits>

namespace libra::membership {

inline constexpr double kNoEvidence = -std::numeric_limits<double>::infinity();

// The newest timestamp from a peer, which that peer read no later than `receipt_time_s` on the own clock.
struct PeerTimestamp {
  double value_s = kNoEvidence;
  double receipt_time_s = kNoEvidence;

  void record(double timestamp_s, double now_s) {
    if (timestamp_s > value_s) *this = {timestamp_s, now_s};
  }

  bool has_value() const { return value_s != kNoEvidence; }

  // Returns a time on the peer's clock that is later than neither `time_s` nor `receipt_time_s` on the own clock.
  double convert_to_peer_time(double time_s) const {
    return has_value() ? value_s - std::max(receipt_time_s - time_s, 0.0) : kNoEvidence;
  }
};

}  // namespace libra::membership
