// Under resets, damaged and stale bytes, cuts and pauses, a link delivers each message once and in order, never
// acknowledges one that it has not delivered, and completes soon after the faults end.
//
// LIBRA_SIMULATION_FIRST_SEED is the first seed and LIBRA_SIMULATION_SEED_COUNT the number of seeds.
#include <gtest/gtest.h>

#include "simulated_link.h"
#include "simulation/framework/seeds.h"

namespace libra {
namespace {

constexpr Duration kFaultDuration = std::chrono::seconds(20);
// Two stall timeouts at their maximum, since the first new connection may lose to a dead one, and the transfer.
constexpr Duration kRecoveryTimeout = std::chrono::seconds(10);

using simulation::read_setting;

std::vector<Bytes> record_old_epoch(std::uint64_t seed) {
  SimulatedLink link(seed, 1);
  for (int tick = 0; tick < 100; ++tick) {
    if (link.draw_event(10)) link.send_messages();
    link.advance_tick();
  }
  return link.get_recorded_frames();
}

// Returns the violation, or nothing.
std::optional<std::string> run_scenario(SimulatedLink& link, std::uint64_t seed) {
  const int fault_interval = std::array{5, 30, 200}[seed % 3];
  const int send_interval = std::array{4, 20, 300}[seed / 3 % 3];
  for (Duration time{}; time < kFaultDuration || link.is_disturbed(); time += SimulatedLink::kTick) {
    if (time < kFaultDuration && link.draw_event(send_interval)) link.send_messages();
    if (time < kFaultDuration && link.draw_event(fault_interval)) link.inject_fault();
    link.advance_tick();
    if (link.has_wrong_message()) return "wrong message";
  }
  for (Duration time{}; !link.is_complete(); time += SimulatedLink::kTick) {
    if (time > kRecoveryTimeout) return "no recovery";
    link.advance_tick();
    if (link.has_wrong_message()) return "wrong message";
  }
  return std::nullopt;
}

TEST(LinkSimulation, DeliversExactlyOnceAndInOrder) {
  const std::uint64_t first_seed = read_setting("LIBRA_SIMULATION_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_setting("LIBRA_SIMULATION_SEED_COUNT", 500);
  std::uint64_t corrupted_frame_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SimulatedLink link(seed, 2);
    link.set_stale_frames(record_old_epoch(seed));
    if (const auto violation = run_scenario(link, seed)) FAIL() << "seed " << seed << ": " << *violation;
    corrupted_frame_count += link.get_counters().corrupted_frame_count;
  }
  EXPECT_GE(corrupted_frame_count, seed_count / 10) << "the faults do not reach the protocol";
}

}  // namespace
}  // namespace libra
