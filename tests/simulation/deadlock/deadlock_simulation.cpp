// Runs the real detector on every node beside model ranks whose messages take up to 8 s.
// LIBRA_SIMULATION_SEED_COUNT sets the number of seeds, and LIBRA_SIMULATION_FIRST_SEED replays one.
#include <gtest/gtest.h>

#include <memory>

#include "deadlock/deadlock_detector.h"
#include "simulation/deadlock/program_model.h"
#include "simulation/framework/seeds.h"

namespace libra {
namespace {

using namespace std::chrono_literals;
using Kind = Instruction::Kind;

class Simulation final : public DeadlockHost {
 public:
  Simulation(std::vector<ModelRank> ranks, int node_count, std::uint64_t seed)
      : ranks_(std::move(ranks)), placement_(Placement::create_even(std::ssize(ranks_), node_count)), random_(seed) {
    for (int node = 0; node < node_count; ++node) {
      detectors_.push_back(std::make_unique<DeadlockDetector>(*this, placement_, node));
      schedule(draw_delay(kDeadlockTickInterval), [this, node] { run_tick(node); });
    }
    for (int rank = 0; rank < std::ssize(ranks_); ++rank) schedule(0s, [this, rank] { run_rank(rank); });
  }

  // Ends 10 s after the last event of the programs or the last verdict.
  void run() {
    while (now_ < last_progress_time_ + 10s) {
      auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
  }

  // Asks for the status again as soon as it has arrived.
  void poll_status() {
    detectors_.back()->collect_status(
        [this](const std::vector<WaitReport>&) { schedule(1ms, [this] { poll_status(); }); });
  }

  std::set<int> get_true_deadlock() const { return find_true_deadlock(ranks_); }

  bool hides_packet_counts = false;  // the seeded defect
  std::size_t call_name_length = 8;
  bool has_false_verdict = false;
  std::set<int> raised_ranks;
  std::map<int, std::string> errors;

 private:
  TimePoint get_time() override { return now_; }
  void send_message(int node_index, const Bytes& message) override {
    EXPECT_LE(message.size(), kMiB) << "the payload of a frame";
    TimePoint& arrival = last_arrival_times_[node_index];
    arrival = std::max(arrival, now_ + draw_delay(5ms));
    events_.emplace(arrival, [this, node_index, message] { detectors_[node_index]->handle_message(message); });
  }
  std::uint64_t read_activity_count(int rank) override { return ranks_[rank].activity_count; }
  void query_rank(int rank, const WaitQuery& query) override {
    if (ranks_[rank].activity_count == 0) return;  // The rank has not started.
    queries_[rank] = query;
    schedule(draw_delay(20ms), [this, rank] { answer_query(rank); });
  }
  void record_deadlock(int rank, const std::string& text) override {
    if (!true_deadlock_.contains(rank)) true_deadlock_ = get_true_deadlock();
    has_false_verdict |= !true_deadlock_.contains(rank);
    errors[rank] = text;
    record_progress(0s);
  }
  void raise_deadlock(int rank) override { raised_ranks.insert(rank); }
  void print_diagnostic(const std::string& /*text*/) override {}

  Duration draw_delay(Duration limit) { return Duration(random_() % limit.count()); }
  void schedule(Duration delay, std::function<void()> event) { events_.emplace(now_ + delay, std::move(event)); }
  void record_progress(Duration delay) { last_progress_time_ = std::max(last_progress_time_, now_ + delay); }

  void run_tick(int node) {
    schedule(kDeadlockTickInterval, [this, node] { run_tick(node); });
    detectors_[node]->handle_tick();
  }

  void run_rank(int rank) {
    ModelRank& state = ranks_[rank];
    while (!state.is_computing && !state.program.empty() && try_execute(rank, state.program.front())) {
      state.program.pop_front();
      ++state.activity_count;
    }
    answer_query(rank);
  }

  bool try_execute(int rank, Instruction& instruction) {
    std::multiset<int>& arrived = ranks_[rank].arrived_sources;
    const auto try_receive = [&](int peer) { return !arrived.extract(peer).empty(); };
    switch (instruction.kind) {
      case Kind::kCompute:
        return start_computing(rank, instruction);
      case Kind::kSend:
        send_packet(rank, instruction.peers[0]);
        return true;
      case Kind::kWaitAll:
        std::erase_if(instruction.peers, try_receive);
        return instruction.peers.empty();
      case Kind::kWaitAny:
        return std::ranges::any_of(instruction.peers, try_receive);
      default:
        return !arrived.empty() && try_receive(*arrived.begin());
    }
  }

  bool start_computing(int rank, Instruction& instruction) {
    if (instruction.duration == 0s) return true;
    ranks_[rank].is_computing = true;
    record_progress(instruction.duration);
    schedule(std::exchange(instruction.duration, 0s), [this, rank] {
      ranks_[rank].is_computing = false;
      run_rank(rank);
    });
    return false;
  }

  void send_packet(int source, int destination) {
    const Duration delay = draw_delay(random_() % 8 == 0 ? Duration(8s) : Duration(30ms));
    ++ranks_[source].packet_counts[destination].first;
    ranks_[destination].in_flight_sources.insert(source);
    record_progress(delay);
    schedule(delay, [this, source, destination] {
      ModelRank& state = ranks_[destination];
      ++state.packet_counts[source].second;
      state.arrived_sources.insert(state.in_flight_sources.extract(source));
      run_rank(destination);
    });
  }

  std::vector<WaitClause> create_clauses(const ModelRank& state) const {
    std::vector<WaitClause> clauses(1);
    if (state.program.empty()) {
      for (int peer = 0; peer < std::ssize(ranks_); ++peer) {
        if (!ranks_[peer].program.empty()) clauses[0].push_back({.is_library = true, .peer = peer});
      }
      return clauses;
    }
    const Instruction& instruction = state.program.front();
    if (instruction.kind == Kind::kReceiveAny)
      return {{{.peer = -1, .alternatives = RankSet({RankRange{0, 1, int(ranks_.size())}})}}};
    for (const int peer : instruction.peers) {
      if (instruction.kind == Kind::kWaitAny && !clauses.back().empty()) clauses.emplace_back();
      clauses.back().push_back({.peer = peer});
    }
    return clauses;
  }

  void answer_query(int rank) {
    const ModelRank& state = ranks_[rank];
    if (state.is_computing || errors.contains(rank) || !queries_.contains(rank)) return;
    WaitReport report{rank, state.activity_count, 0, std::string(call_name_length, 'W'), true, create_clauses(state)};
    const WaitQuery query = queries_.extract(rank).mapped();
    for (const auto& [peer, counts] : state.packet_counts) {
      if (!hides_packet_counts) report.packet_counts.add_peer(query, peer, counts.first, counts.second, false);
    }
    schedule(draw_delay(5ms),
             [this, report] { detectors_[placement_.get_node_index(report.rank)]->handle_report(report); });
  }

  std::vector<ModelRank> ranks_;
  const Placement placement_;
  std::mt19937_64 random_;
  TimePoint now_;
  TimePoint last_progress_time_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<int, TimePoint> last_arrival_times_;
  std::map<int, WaitQuery> queries_;
  std::set<int> true_deadlock_;
  std::vector<std::unique_ptr<DeadlockDetector>> detectors_;
};

Simulation create_simulation(int seed) {
  std::mt19937_64 random(seed);
  const int rank_count = 2 + static_cast<int>(random() % 30);
  const int node_count = 1 + static_cast<int>(random() % rank_count);
  return {create_random_programs(random, rank_count, seed % 3), node_count, random()};
}

// Each rank waits for the next one.
std::vector<ModelRank> create_ring(int rank_count) {
  std::vector<ModelRank> ranks(rank_count);
  for (int rank = 0; rank < rank_count; ++rank)
    ranks[rank].program.push_back({Kind::kWaitAll, {(rank + 1) % rank_count}});
  return ranks;
}

using simulation::read_setting;

TEST(DeadlockSimulation, AgreesWithTheReferenceModel) {
  const int first_seed = read_setting("LIBRA_SIMULATION_FIRST_SEED", 0);
  const int seed_count = read_setting("LIBRA_SIMULATION_SEED_COUNT", 600);
  int deadlock_count = 0;
  for (int seed = first_seed; seed < first_seed + seed_count; ++seed) {
    Simulation simulation = create_simulation(seed);
    simulation.run();
    ASSERT_FALSE(simulation.has_false_verdict) << "seed " << seed;
    ASSERT_EQ(simulation.raised_ranks, simulation.get_true_deadlock()) << "seed " << seed;
    deadlock_count += simulation.errors.empty() ? 0 : 1;
  }
  std::printf("%d of %d programs deadlocked\n", deadlock_count, seed_count);
}

TEST(DeadlockSimulation, CatchesADetectorThatIgnoresPacketsInFlight) {
  bool is_caught = false;
  for (int seed = 0; seed < 100 && !is_caught; ++seed) {
    Simulation simulation = create_simulation(seed);
    simulation.hides_packet_counts = true;
    simulation.run();
    is_caught = simulation.has_false_verdict;
  }
  EXPECT_TRUE(is_caught);
}

TEST(DeadlockSimulation, ReportsARingOnAThousandNodes) {
  Simulation simulation(create_ring(4096), 1000, 1);
  simulation.run();
  ASSERT_EQ(simulation.raised_ranks.size(), 4096);
  const std::string& text = simulation.errors[4095];
  EXPECT_TRUE(text.starts_with("deadlock: rank 0 -> rank 1 -> rank 2 -> ")) << text;
  EXPECT_TRUE(text.ends_with(" -> ... (4096 ranks)") && text.size() <= 511) << text;
}

TEST(DeadlockSimulation, ReportsARingDuringContinualStatusQueries) {
  Simulation simulation(create_ring(64), 8, 1);
  simulation.poll_status();
  simulation.run();
  EXPECT_EQ(simulation.raised_ranks.size(), 64);
}

TEST(DeadlockSimulation, ReportsARingAfterAStatusQueryBeforeItsStart) {
  std::vector<ModelRank> ranks = create_ring(2);
  ranks[1].activity_count = 0;
  ranks[1].program.push_front({Kind::kCompute, {}, 2s});
  Simulation simulation(std::move(ranks), 1, 1);
  simulation.poll_status();
  simulation.run();
  EXPECT_EQ(simulation.raised_ranks.size(), 2);
}

TEST(DeadlockSimulation, CarriesReportsThatExceedAFrame) {
  Simulation simulation(create_ring(12), 12, 1);
  simulation.call_name_length = kMiB + 1;
  simulation.run();
  EXPECT_EQ(simulation.raised_ranks.size(), 12);
}

}  // namespace
}  // namespace libra
