// The agents of one attempt are paused at a random operation on a shared disk, and replaced. They wake at a random
// point of the next attempt, which may have another node count.
#include <gtest/gtest.h>

#include "simulation/framework/seeds.h"
#include "simulation/storage/attempt_driver.h"
#include "simulation/storage/disk_array.h"
#include "simulation/storage/promise_checker.h"

namespace libra::storage {
namespace {

constexpr std::uint64_t kDefaultSeedCount = 1500;
constexpr int kRankCount = 6;
constexpr int kMaxNodeCount = 4;
constexpr int kOperationsPerNode = 90;

class ReplacementScenario {
 public:
  ReplacementScenario(std::uint64_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) {
    disk_.create_directory(options_.directory);
  }

  void run_attempts() {
    AttemptDriver(random_, disk_, create_next_options(), 1, 2).run_all_events();
    AttemptDriver predecessor(random_, disk_, create_next_options(), 10, 1);
    remaining_operation_count_ = 1 + draw(kOperationsPerNode * options_.placement.get_node_count());
    while (!successor_ && predecessor.run_next_event()) continue;
    remaining_operation_count_ = 0;
    if (!successor_) return;
    while (draw(8) == 0 ? successor_->run_next_event() : predecessor.run_next_event()) continue;
    predecessor.run_all_events();
    successor_->run_all_events();
    ++coverage_[predecessor.get_failure() ? "stopped predecessor" : "other predecessor"];
    if (successor_->has_repaired()) ++coverage_["repair by the successor"];
    check_successor(*successor_, predecessor.get_confirmed_step());
  }

 private:
  int draw(std::size_t limit) { return draw_below(random_, limit); }

  NodeOptions create_next_options() {
    ++options_.epoch;
    options_.placement = Placement::create_even(kRankCount, 1 + draw(kMaxNodeCount));
    return options_;
  }

  // The paused operation takes place when this returns.
  bool intercept_operation(DiskOperation operation, const std::string& path) {
    has_rebuilt_shard_ |= operation == DiskOperation::kCreate && path.find("/rank-") != std::string::npos;
    if (--remaining_operation_count_ != 0) return true;
    successor_.emplace(random_, disk_, create_next_options(), 20, draw(2));
    for (int count = draw(100 * options_.placement.get_node_count()); count > 0; --count) successor_->run_next_event();
    return true;
  }

  void check_successor(const AttemptDriver& successor, std::int64_t confirmed_step) {
    check_promise(successor.has_ended() && !successor.get_failure(), "the successor failed: {}",
                  successor.get_failure().value_or(Failure()).text);
    check_promise(successor.get_resumed_step() >= confirmed_step, "step {} is lost", confirmed_step);
    ++options_.epoch;
    has_rebuilt_shard_ = false;
    AttemptDriver last_attempt(random_, disk_, options_, 30, 0);
    last_attempt.run_all_events();
    const std::int64_t expected_step = std::max(successor.get_resumed_step(), successor.get_confirmed_step());
    check_promise(last_attempt.get_resumed_step() == expected_step, "step {} is used instead of step {}",
                  last_attempt.get_resumed_step(), expected_step);
    check_promise(!last_attempt.has_repaired(), "a fragment of step {} is missing", expected_step);
    check_promise(!has_rebuilt_shard_, "a shard of step {} is missing", expected_step);
  }

  Random random_;
  Coverage& coverage_;
  std::int64_t remaining_operation_count_ = 0;  // until the pause; zero means none
  SimulatedDisk disk_{std::bind_front(&ReplacementScenario::intercept_operation, this)};
  NodeOptions options_{"/shared", StartMode::kFresh, 7, 0, 0, Placement::create_even(kRankCount, 1)};
  std::optional<AttemptDriver> successor_;
  bool has_rebuilt_shard_ = false;  // since the successor's end
};

TEST(ReplacedAgentSimulation, NeverHarmsItsSuccessor) {
  Coverage coverage;
  simulation::run_seeds(kDefaultSeedCount,
                        [&](std::uint64_t seed) { ReplacementScenario(seed, coverage).run_attempts(); });
  if (simulation::read_setting("LIBRA_SIMULATION_SEED_COUNT", kDefaultSeedCount) < kDefaultSeedCount) return;
  for (const char* event : {"stopped predecessor", "repair by the successor"}) EXPECT_GT(coverage[event], 0) << event;
}

// The successor has one node, and has not seen the directory of node 1, which was paused before it created it.
TEST(ReplacedAgent, KeepsTheTemporaryFilesInADirectoryOfItsSuccessor) {
  const NodeOptions options{"/shared", StartMode::kFresh, 7, 2, 1, Placement::create_even(2, 2)};
  SimulatedDisk disk{[](DiskOperation, const std::string&) { return true; }};
  std::string path;
  for (const std::string& name :
       {std::string("shared"), format_node_name(0), format_series_name(options.job_id), format_attempt_name(3)}) {
    path = join_path(path, name);
    disk.create_directory(path);
  }
  disk.write_file(join_path(path, format_shard_name(0) + kTemporarySuffix), {}, Durability::kVolatile);
  disk.write_file(join_path("/shared/node-0", format_owner_name(options.job_id, 3)), {}, Durability::kVolatile);
  Random random(1);
  AgentCache cache;
  SimulatedAttempt attempt(random);
  attempt.add_node(disk, options, cache);
  NodeStore& store = attempt.get_node(0).get_store();
  store.take_over_directory();
  store.adopt_unclaimed_directories();
  EXPECT_EQ(disk.list_directory(path).size(), 1U);
}

}  // namespace
}  // namespace libra::storage
