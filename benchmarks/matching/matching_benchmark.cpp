// The cost of one message (send, arrival, match and receive) while a queue holds 10 or 10,000 entries with distinct
// tags. Each iteration matches a random entry and replaces it, so the queue keeps its length.
#include <benchmark/benchmark.h>

#include "unit/p2p/local_node.h"

namespace libra {
namespace {

enum class Queue { kPosted, kUnexpected };

void match_random_entries(benchmark::State& state, Queue queue, bool has_wildcards) {
  LocalNode node(2);
  Engine& receiver = node.get_engine(0);
  Bytes payload(8);
  const TypedBuffer buffer = view_buffer(payload);
  const auto receive = [&](int tag) {
    receiver.start_receive(buffer, {0, has_wildcards && tag % 2 == 0 ? kAnySource : 1, tag});
  };
  const auto send = [&](int tag) {
    node.get_engine(1).start_send(buffer, {0, 0, tag}, SendMode::kStandard);
    receiver.poll();
  };
  const auto entry_count = static_cast<std::uint64_t>(state.range(0));
  for (int tag = 0; tag < state.range(0); ++tag) queue == Queue::kPosted ? receive(tag) : send(tag);
  std::mt19937 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    const int tag = static_cast<int>(random() * entry_count >> 32);
    if (queue == Queue::kUnexpected) receive(tag);
    send(tag);
    if (queue == Queue::kPosted) receive(tag);
  }
}

BENCHMARK_CAPTURE(match_random_entries, posted, Queue::kPosted, false)->Arg(10)->Arg(10'000);
BENCHMARK_CAPTURE(match_random_entries, posted_wildcards, Queue::kPosted, true)->Arg(10)->Arg(10'000);
BENCHMARK_CAPTURE(match_random_entries, unexpected, Queue::kUnexpected, false)->Arg(10)->Arg(10'000);
BENCHMARK_CAPTURE(match_random_entries, unexpected_wildcards, Queue::kUnexpected, true)->Arg(10)->Arg(10'000);

}  // namespace
}  // namespace libra
