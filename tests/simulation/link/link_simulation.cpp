// Under resets, damaged and stale bytes, cuts and pauses, a link delivers each message once and in order, never
// acknowledges one that it has not delivered, and completes soon after the faults end.
#include "simulated_link.h"
#include "simulation/framework/seeds.h"

namespace libra {
namespace {

constexpr Duration kFaultDuration = std::chrono::seconds(20);
// Two stall timeouts at their maximum, since the first new connection may lose to a dead one, and the transfer.
constexpr Duration kRecoveryTimeout = std::chrono::seconds(10);

std::vector<Bytes> record_old_epoch(std::uint64_t seed) {
  SimulatedLink link(seed, 1);
  for (int tick = 0; tick < 100; ++tick) {
    if (link.draw_event(10)) link.send_messages();
    link.advance_tick();
  }
  return link.get_recorded_frames();
}

void advance_and_check(SimulatedLink& link) {
  link.advance_tick();
  if (link.has_wrong_message()) throw std::logic_error("wrong message");
}

void run_scenario(SimulatedLink& link, std::uint64_t seed) {
  const int fault_interval = std::array{5, 30, 200}[seed % 3];
  const int send_interval = std::array{4, 20, 300}[seed / 3 % 3];
  for (Duration time{}; time < kFaultDuration || link.is_disturbed(); time += SimulatedLink::kTick) {
    if (time < kFaultDuration && link.draw_event(send_interval)) link.send_messages();
    if (time < kFaultDuration && link.draw_event(fault_interval)) link.inject_fault();
    advance_and_check(link);
  }
  for (Duration time{}; !link.is_complete(); time += SimulatedLink::kTick) {
    if (time > kRecoveryTimeout) throw std::logic_error("no recovery");
    advance_and_check(link);
  }
}

TEST(LinkSimulation, DeliversExactlyOnceAndInOrder) {
  std::uint64_t seed_count = 0;
  std::uint64_t corrupted_frame_count = 0;
  simulation::run_seeds(500, [&](std::uint64_t seed) {
    SimulatedLink link(seed, 2);
    link.set_stale_frames(record_old_epoch(seed));
    run_scenario(link, seed);
    ++seed_count;
    corrupted_frame_count += link.get_counters().corrupted_frame_count;
  });
  EXPECT_GE(corrupted_frame_count, seed_count / 10) << "the faults do not reach the protocol";
}

}  // namespace
}  // namespace libra
