#include "agent/ranks/early_exit_detector.h"

namespace libra {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxBroadcastDelay = std::chrono::milliseconds(500);

}  // namespace

EarlyExitDetector::EarlyExitDetector(EventLoop& loop, const HostSegments& segments, CauseHandler broadcast_exit,
                                     CauseHandler on_failure)
    : segments_(segments),
      on_failure_(std::move(on_failure)),
      broadcast_timer_(loop, [this, broadcast_exit = std::move(broadcast_exit)] { broadcast_exit(*first_exit_); }),
      check_timer_(loop, [this] { check_for_initialized_rank(); }) {}

void EarlyExitDetector::handle_local_exit(const StopCause& cause) {
  if (first_exit_) return;
  first_exit_ = cause;
  const NodeConfiguration& node = segments_.get_configuration();
  broadcast_timer_.start_after(kMaxBroadcastDelay * node.node_index / node.placement.get_node_count());
  check_for_initialized_rank();
}

void EarlyExitDetector::handle_remote_exit(const StopCause& cause) {
  broadcast_timer_.cancel();
  if (first_exit_) return;
  first_exit_ = cause;
  check_for_initialized_rank();
}

void EarlyExitDetector::check_for_initialized_rank() {
  for (int local_index = 0; local_index < segments_.get_local_rank_count(); ++local_index) {
    if (segments_.get_rank_status(local_index).phase.load() != RankPhase::kBeforeInit) return on_failure_(*first_exit_);
  }
  check_timer_.start_after(kCheckInterval);
}

}  // namespace libra
