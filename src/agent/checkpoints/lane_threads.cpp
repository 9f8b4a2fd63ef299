#include "agent/checkpoints/lane_threads.h"

#include <poll.h>
#include <sys/resource.h>

namespace libra {
namespace {

// The channel of lane I has I + 1 in these bits of its epoch.
constexpr int kLaneEpochShift = 56;
// All lanes together need about 300 descriptors, which the agent's budget does not include.
constexpr rlim_t kMinDescriptorLimit = 4096;
// A shorter turn costs more context switches, and a longer one delays a pause.
constexpr Duration kMaxTurnDuration = std::chrono::milliseconds(2);
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(250);

bool has_spare_descriptors() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur >= kMinDescriptorLimit;
}

void wait_for_events(const EventLoop& loop) {
  pollfd entry{loop.get_descriptor(), POLLIN, 0};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(loop.limit_timeout(std::chrono::hours(1)));
  ::poll(&entry, 1, static_cast<int>(timeout.count()));
}

}  // namespace

LaneThreads::LaneThreads(EventLoop& storage_loop, LinkSetConfig links)
    : storage_loop_(storage_loop),
      links_(std::move(links)),
      stall_timer_(storage_loop, [this] { wait_for_stalled_lanes(); }) {}

std::optional<LaneThreads::Transport> LaneThreads::start_lane(MessageHandler handler) {
  const std::uint64_t lane_index = lanes_.size();
  if (is_stopped_ || is_address_space_limited() || !has_spare_descriptors()) return std::nullopt;
  LinkSetConfig links = links_;
  links.channel.epoch |= (lane_index + 1) << kLaneEpochShift;
  try {
    Lane& lane = lanes_.emplace_back(std::move(links), std::move(handler));
    lane.thread = std::jthread([this, &lane] { run_lane(lane); });
  } catch (const std::exception&) {
    if (lanes_.size() > lane_index) lanes_.pop_back();
    return std::nullopt;  // The existing lanes do the work.
  }
  stall_timer_.start_no_later_than(Clock::now() + kStallCheckInterval);
  return Transport{lanes_.back().transport, lanes_.back().transport};
}

void LaneThreads::stop() {
  if (is_stopped_.exchange(true)) return;
  stall_timer_.cancel();
  for (Lane& lane : lanes_) lane.loop.stop();
  for (Lane& lane : lanes_) {
    lane.thread.join();
    lane.transport.close_links();
  }
}

void LaneThreads::run_lane(Lane& lane) {
  ::pthread_setname_np(::pthread_self(), "libra-lane");
  while (!is_stopped_) {
    wait_for_events(lane.loop);
    const std::lock_guard lock(limiter_);
    ++lane.turn_counter;
    run_turn(lane);
    ++lane.turn_counter;
    lane.turn_counter.notify_one();
  }
}

// An exception ends the agent, like one on the storage thread.
void LaneThreads::run_turn(Lane& lane) {
  try {
    const TimePoint deadline = Clock::now() + kMaxTurnDuration;
    while (!is_stopped_ && lane.loop.run_once(Duration::zero()) && Clock::now() < deadline) continue;
  } catch (const std::exception&) {
    lane.transport.stop_tasks();
    storage_loop_.post([exception = std::current_exception()] { std::rethrow_exception(exception); });
  }
}

// The agent finds a slow or hung disk by the stalls of the storage thread, so that thread shares those of the lanes.
void LaneThreads::wait_for_stalled_lanes() {
  for (Lane& lane : lanes_) {
    if (lane.observed_turn_counter % 2 == 1) lane.turn_counter.wait(lane.observed_turn_counter);
  }
  for (Lane& lane : lanes_) lane.observed_turn_counter = lane.turn_counter;
  stall_timer_.start_after(kStallCheckInterval);
}

}  // namespace libra
