// Runs the freeze rounds of many nodes over links with delays and cuts, with ranks that freeze late, never, or object.
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "agent/images/freeze_protocol.h"
#include "simulation/framework/scheduler.h"
#include "simulation/framework/seeds.h"

namespace libra {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTimeout = std::chrono::seconds(5);
constexpr Duration kMaxPause = 2 * kTimeout;  // of an agent, which delays its timer
// The timeouts of the vote and of the decision, with their allowances for the tree's levels.
constexpr Duration kMaxFreezeDuration = 3 * kTimeout + 2 * kMaxPause;
constexpr int kRoundCount = 8;

struct Faults {
  double cut_probability = 0;  // of one message, which delays the later ones on its link too
  double hang_probability = 0;
  double objection_probability = 0;
};

struct RoundRecord {
  std::set<int> frozen_nodes;  // at the root's decision
  std::optional<FreezeObjection> objection;
  int decision_count = 0;
  bool is_intact = true;
};

template <typename... Arguments>
void require(bool condition, fmt::format_string<const Arguments&...> pattern, const Arguments&... arguments) {
  if (!condition) throw std::runtime_error(format_text(pattern, arguments...));
}

class Cluster {
 public:
  Cluster(simulation::Scheduler& scheduler, int node_count, Faults faults) : scheduler_(scheduler), faults_(faults) {
    for (int index = 0; index < node_count; ++index) nodes_.emplace_back(*this, index, node_count);
  }

  // Round 0, that of a restore, comes first.
  std::map<std::uint64_t, RoundRecord> run_rounds() {
    for (Node& node : nodes_) {
      scheduler_.schedule(scheduler_.draw_duration({}, 4 * kTimeout), [&node] {
        node.is_frozen = true;
        node.protocol.cast_vote(std::nullopt);
      });
    }
    const bool has_ended = scheduler_.run_until(
        [this] { return rounds_[kRoundCount].decision_count == std::ssize(nodes_); }, std::chrono::hours(1));
    require(has_ended, "the last round has no decision on some node");
    for (const auto& [number, round] : rounds_) check_round(number, round);
    return rounds_;
  }

  int get_max_message_count() const {
    return std::ranges::max_element(nodes_, {}, &Node::message_count)->message_count;
  }

 private:
  struct Node final : FreezeHost {
    Node(Cluster& owner, int node_index, int node_count)
        : cluster(owner), index(node_index), protocol(*this, node_index, node_count, kTimeout) {}

    TimePoint get_time() override { return cluster.scheduler_.get_time(); }
    void set_timer(TimePoint deadline) override {
      const bool is_paused = cluster.scheduler_.draw_chance(cluster.faults_.hang_probability);
      cluster.scheduler_.schedule(deadline - get_time() + (is_paused ? kMaxPause : Duration()),
                                  [this, id = ++timer_id] {
                                    if (id == timer_id) protocol.handle_timer();
                                  });
    }

    void send_message(int node_index, const Bytes& message) override { cluster.transmit(*this, node_index, message); }
    void freeze_node(ImageRequest /*purpose*/) override { cluster.start_freeze(*this); }
    std::string describe_unfrozen_part() override { return format_text("a rank of node {}", index); }
    std::string describe_node(int node_index) override { return format_text("node {}", node_index); }
    void abandon_freeze() override { is_frozen = is_freezing = false; }
    void handle_decision(const std::optional<FreezeObjection>& objection, bool is_intact) override {
      cluster.record_decision(*this, objection, is_intact);
    }

    void handle_request(ImageRequest /*request*/) override {}

    Cluster& cluster;
    int index;
    FreezeProtocol protocol;
    std::uint64_t round = 0;
    int timer_id = 0;
    int message_count = 0;
    bool is_freezing = false;  // from the start of a round until the node continues
    bool is_frozen = false;
    std::map<int, TimePoint> last_arrival_times;
  };

  void transmit(Node& source, int destination, const Bytes& message) {
    ++source.message_count;
    const Duration max_delay = scheduler_.draw_chance(faults_.cut_probability) ? 4 * kTimeout : milliseconds(2);
    TimePoint& arrival_time = source.last_arrival_times[destination];
    arrival_time = std::max(arrival_time, scheduler_.get_time() + scheduler_.draw_duration({}, max_delay));
    scheduler_.schedule(arrival_time - scheduler_.get_time(),
                        [this, source_index = source.index, destination, message] {
                          nodes_[destination].protocol.handle_message(source_index, message);
                        });
  }

  void start_freeze(Node& node) {
    const std::uint64_t round = ++node.round;
    require(!node.is_freezing, "node {} starts round {} out of turn", node.index, round);
    node.is_freezing = true;
    const auto is_pending = [&node, round] { return node.round == round && node.is_freezing; };
    scheduler_.schedule(kMaxFreezeDuration, [=, &node] { require(!is_pending(), "node {} stays frozen", node.index); });
    const Duration max_delay = scheduler_.draw_chance(faults_.hang_probability) ? 3 * kTimeout : milliseconds(100);
    const bool has_objection = scheduler_.draw_chance(faults_.objection_probability);
    scheduler_.schedule(scheduler_.draw_duration({}, max_delay), [=, &node] {
      if (!is_pending()) return;
      node.is_frozen = !has_objection;
      node.protocol.cast_vote(has_objection ? std::optional(FreezeObjection{.text = "socket"}) : std::nullopt);
    });
  }

  void record_decision(Node& node, const std::optional<FreezeObjection>& objection, bool is_intact) {
    RoundRecord& round = rounds_[node.round];
    if (node.index == 0) {
      round.objection = objection;
      for (const Node& other : nodes_) {
        if (other.is_frozen && other.round == node.round) round.frozen_nodes.insert(other.index);
      }
      if (node.round < kRoundCount)
        scheduler_.schedule(milliseconds(10), [&node] { node.protocol.start_round(ImageRequest::kSave); });
    }
    require(objection == round.objection, "node {} has another decision in round {}", node.index, node.round);
    ++round.decision_count;
    round.is_intact &= is_intact;
    node.abandon_freeze();
  }

  void check_round(std::uint64_t number, const RoundRecord& round) const {
    require(round.decision_count == std::ssize(nodes_), "round {} has {} decisions", number, round.decision_count);
    for (const Node& node : nodes_) {
      require(round.objection || !round.is_intact || round.frozen_nodes.contains(node.index),
              "node {} was not frozen at the decision of round {}", node.index, number);
    }
  }

  simulation::Scheduler& scheduler_;
  Faults faults_;
  std::deque<Node> nodes_;
  std::map<std::uint64_t, RoundRecord> rounds_;
};

TEST(FreezeSimulation, EveryStoredImageIsFromOneMoment) {
  simulation::run_seeds(3000, [](std::uint64_t seed) {
    simulation::Scheduler scheduler(seed);
    const int node_count = scheduler.draw_integer(1, scheduler.draw_chance(0.2) ? 100 : 12);
    const auto draw_probability = [&] { return scheduler.draw_integer(0, 3) * 0.3 / (node_count + 1); };
    Cluster(scheduler, node_count, {draw_probability(), draw_probability(), draw_probability()}).run_rounds();
  });
}

TEST(FreezeSimulation, EveryRoundSucceedsWithoutFaultsAndNoNodeSendsToAll) {
  simulation::Scheduler scheduler(1);
  Cluster cluster(scheduler, 4096, {});
  for (const auto& [number, round] : cluster.run_rounds()) EXPECT_TRUE(!round.objection && round.is_intact) << number;
  EXPECT_LE(cluster.get_max_message_count(), (kRoundCount + 1) * (2 * FreezeProtocol::kRadix + 1));
}

}  // namespace
}  // namespace libra
