// How long a move has paused the ranks, by phase.
#pragma once

#include <algorithm>
#include <array>

#include "base/codec.h"

namespace libra {

enum class PausePhase : std::uint8_t {
  kCopy,      // the nodes freeze, and those that move are copied
  kTransfer,  // until the new hosts have the images
  kDecision,  // the ranks that have moved end, and the hosts vote
  kStorage,   // the next attempt opens the checkpoint and the output files
  kRestore,
  kRelease,  // the nodes learn that all are restored, and open their links
};

inline constexpr std::array kPausePhaseNames{"copy", "transfer", "decision", "storage", "restore", "release"};

struct MovePause {
  // By phase: the time from the freeze to its end, or 0 on a node that has no part in it.
  std::array<double, kPausePhaseNames.size()> end_times_s{};

  double get_total_s() const { return std::ranges::max(end_times_s); }

  double compute_phase_s(std::size_t index) const {
    const double start_time_s = index == 0 ? 0 : *std::max_element(end_times_s.begin(), end_times_s.begin() + index);
    return std::max(end_times_s[index] - start_time_s, 0.0);
  }

  // A phase ends when it has ended on every node.
  void merge(const MovePause& other_node) {
    for (std::size_t index = 0; index < end_times_s.size(); ++index)
      end_times_s[index] = std::max(end_times_s[index], other_node.end_times_s[index]);
  }

  void append(const MovePause& later_move) {
    double end_time_s = 0;
    for (std::size_t index = 0; index < end_times_s.size(); ++index)
      end_times_s[index] += end_time_s += later_move.compute_phase_s(index);
  }

  bool operator==(const MovePause& other) const = default;
  LIBRA_FIELDS(end_times_s)
};

}  // namespace libra
