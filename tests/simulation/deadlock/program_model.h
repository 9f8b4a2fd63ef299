// Random message-passing programs, and the reference verdict on their exact global state.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <set>

#include "base/clock.h"
#include "deadlock/wait_report.h"

namespace libra {

struct Instruction {
  enum class Kind { kCompute, kSend, kWaitAll, kWaitAny, kReceiveAny };

  Kind kind;
  std::vector<int> peers;  // distinct
  Duration duration{};
};

struct ModelRank {
  std::deque<Instruction> program;  // an empty program is in MPI_Finalize
  std::multiset<int> arrived_sources;
  std::multiset<int> in_flight_sources;
  std::map<int, std::pair<std::uint32_t, std::uint32_t>> packet_counts;  // sent and received, by peer
  std::uint64_t activity_count = 1;
  bool is_computing = false;
};

// Starts from a program that completes unless a wildcard takes another receive's message, then swaps or removes
// `defect_count` instructions.
inline std::vector<ModelRank> create_random_programs(std::mt19937_64& random, int rank_count, int defect_count) {
  using Kind = Instruction::Kind;
  std::vector<ModelRank> ranks(rank_count);
  const std::uint64_t kind_count = 1 + random() % 4;
  const auto draw_rank = [&] { return static_cast<int>(random() % rank_count); };
  for (int index = 0; index < 3 * rank_count; ++index) {
    const int receiver = draw_rank();
    const int first = draw_rank();
    const int second = (first + 1) % rank_count;
    const Kind kind =
        std::array{Kind::kWaitAll, Kind::kWaitAll, Kind::kWaitAny, Kind::kReceiveAny}[random() % kind_count];
    const bool has_second = kind == Kind::kWaitAny || (kind == Kind::kWaitAll && random() % 2 == 0);
    if (random() % 4 == 0)
      ranks[first].program.push_back({Kind::kCompute, {}, std::chrono::milliseconds(random() % 6000)});
    ranks[first].program.push_back({Kind::kSend, {receiver}});
    if (has_second && kind == Kind::kWaitAll) ranks[second].program.push_back({Kind::kSend, {receiver}});
    ranks[receiver].program.push_back({kind, has_second ? std::vector{first, second} : std::vector{first}});
  }
  for (int index = 0; index < defect_count; ++index) {
    auto& program = ranks[draw_rank()].program;
    if (program.size() < 2) continue;
    const auto position = program.begin() + random() % (program.size() - 1);
    random() % 2 == 0 ? std::iter_swap(position, position + 1) : void(program.erase(position));
  }
  return ranks;
}

// Returns the ranks that can never continue, by naive iteration to a fixed point.
inline std::set<int> find_true_deadlock(const std::vector<ModelRank>& ranks) {
  using Kind = Instruction::Kind;
  std::set<int> blocked;
  for (int rank = 0; rank < std::ssize(ranks); ++rank) blocked.insert(rank);
  const auto can_continue = [&](int rank) {
    const ModelRank& state = ranks[rank];
    if (state.program.empty()) {
      return std::ranges::all_of(blocked, [&](int other) { return ranks[other].program.empty(); });
    }
    const auto can_receive = [&](int peer) {
      return state.arrived_sources.contains(peer) || state.in_flight_sources.contains(peer) || !blocked.contains(peer);
    };
    const Instruction& instruction = state.program.front();
    if (instruction.kind == Kind::kWaitAll) return std::ranges::all_of(instruction.peers, can_receive);
    if (instruction.kind == Kind::kWaitAny) return std::ranges::any_of(instruction.peers, can_receive);
    return instruction.kind != Kind::kReceiveAny || !state.in_flight_sources.empty() || blocked.size() < ranks.size();
  };
  for (std::size_t previous_size = 0; previous_size != blocked.size();) {
    previous_size = blocked.size();
    for (const int rank : std::set(blocked)) {
      if (can_continue(rank)) blocked.erase(rank);
    }
  }
  return blocked;
}

}  // namespace libra
