#include "transport/rank_pairing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <set>

#include "base/core_set.h"
#include "base/usable_cores.h"

namespace libra {
namespace {

using namespace std::chrono_literals;

// A host on which only the cores in `close_cores` share a cache.
struct FakeHost {
  std::set<int> close_cores;
  int runnable_thread_count = 1;
  bool has_one_numa_node = true;
};

class FakeProbe final : public CoreProbe {
 public:
  FakeProbe(const FakeHost& host, const RankStatus& own_status) : host_(host), own_status_(own_status) {}

  bool is_distant(RankStatus& status) const override {
    return !host_.close_cores.contains(own_status_.core_number - 1) ||
           !host_.close_cores.contains(status.core_number - 1);
  }
  bool is_in_own_numa_node(int /*core*/) const override { return host_.has_one_numa_node; }
  int count_runnable_threads() const override { return host_.runnable_thread_count; }

 private:
  const FakeHost& host_;
  const RankStatus& own_status_;
};

// One thread simulates all ranks of a node.
class RankPairingTest : public testing::Test {
 protected:
  struct Rank {
    Rank(const NodeSegment& segment, int index, const FakeHost& host)
        : probe(host, segment.get_rank_status(index)),
          home_core(segment, index),
          pairing(segment, index, home_core, probe) {}

    FakeProbe probe;
    HomeCore home_core;
    RankPairing pairing;
  };

  void SetUp() override {
    if (core_count_ < 4 || core_count_ != count_usable_cores()) GTEST_SKIP() << "needs 4 cores without a CPU quota";
  }

  void TearDown() override {
    const cpu_set_t allowed = read_allowed_cores();
    EXPECT_TRUE(CPU_EQUAL(&allowed, &allowed_));
  }

  void start_ranks(int rank_count) {
    segment_.emplace(NodeSegment::create({Placement::create_even(rank_count, 1), 0, rank_count + 1}));
    for (int index = 0; index < rank_count; ++index) ranks_.emplace_back(*segment_, index, host_);
  }

  // Each rank starts `operation_count` operations in each of `step_count` intervals of `step_duration`.
  void run_steps(int step_count, int operation_count, Duration step_duration = 10ms) {
    for (int step = 0; step < step_count; ++step) {
      now_ += step_duration;
      for (int index = 0; index < std::ssize(ranks_); ++index) {
        segment_->get_rank_status(index).activity_count += operation_count;
      }
      for (Rank& rank : ranks_) rank.pairing.check_if_due(now_);
    }
  }

  std::vector<int> list_cores() const {
    std::vector<int> cores(ranks_.size());
    for (int index = 0; index < std::ssize(cores); ++index)
      cores[index] = segment_->get_rank_status(index).core_number - 1;
    return cores;
  }

  const cpu_set_t allowed_ = read_allowed_cores();
  const int core_count_ = CPU_COUNT(&allowed_);
  FakeHost host_;
  std::optional<NodeSegment> segment_;
  std::deque<Rank> ranks_;
  TimePoint now_ = Clock::now();
};

TEST_F(RankPairingTest, OddRankSettlesOnACloseSpareCore) {
  start_ranks(2);
  const std::vector<int> cores = list_cores();
  int close_core = select_core(allowed_, cores[1], 2);
  if (close_core == cores[0]) close_core = select_core(allowed_, cores[1], 3);
  host_.close_cores = {cores[0], close_core};
  run_steps(20, 1'000'000, 100s);
  EXPECT_EQ(list_cores(), std::vector({cores[0], close_core}));
}

TEST_F(RankPairingTest, RanksStayOnABusyHost) {
  start_ranks(2);
  const std::vector<int> cores = list_cores();
  host_.runnable_thread_count = core_count_;
  run_steps(5, 1000);
  EXPECT_EQ(list_cores(), cores);
}

TEST_F(RankPairingTest, RanksThatRarelyCommunicateStay) {
  start_ranks(2);
  const std::vector<int> cores = list_cores();
  run_steps(5, 10);
  EXPECT_EQ(list_cores(), cores);
}

TEST_F(RankPairingTest, RanksStayInTheirNumaNode) {
  for (const int rank_count : {2, core_count_}) {
    ranks_.clear();
    start_ranks(rank_count);
    const std::vector<int> cores = list_cores();
    if (rank_count > 2) host_.close_cores = {cores[0], cores[2]};
    host_.has_one_numa_node = false;
    run_steps(10, 1000);
    EXPECT_EQ(list_cores(), cores);
  }
}

TEST_F(RankPairingTest, RanksOfAFullHostSwapHomes) {
  start_ranks(core_count_);
  const std::vector<int> cores = list_cores();
  host_.close_cores = {cores[0], cores[2]};
  run_steps(10, 1'000'000, 100s);
  const std::vector<int> new_cores = list_cores();
  EXPECT_TRUE(std::ranges::is_permutation(new_cores, cores));
  EXPECT_TRUE(std::set({new_cores[0], new_cores[1]}) == host_.close_cores ||
              std::set({new_cores[2], new_cores[3]}) == host_.close_cores);
}

}  // namespace
}  // namespace libra
