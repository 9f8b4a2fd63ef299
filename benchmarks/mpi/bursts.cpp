// Bursts that exceed a receiver's credit, where a round trip per message would dominate the time.
#include "cases.h"
#include "common/buffer.h"

namespace benchmarks {
namespace {

std::span<double> get_block(const Buffer& buffer, int index, int word_count) {
  return buffer.get_words().subspan(static_cast<std::size_t>(index) * word_count, word_count);
}

// Rank 0 receives rank by rank, one message of each rank in turn, or from any source.
void run_funnel(Trial& trial) {
  trial.require_rank_count(2);
  const Buffer buffer(trial.parse_byte_count_as_words());
  const int count = trial.parse_positive_count();
  const std::string_view order = trial.parse_choice({"ranks", "rows", "any"});
  const int sender_count = trial.get_rank_count() - 1;
  const auto get_payload = [&](const Step& step, int source, int index) {
    return Payload(step, std::int64_t{source} * count + index);
  };
  const auto select_source = [&](int index) {
    if (order == "any") return static_cast<int>(MPI_ANY_SOURCE);
    return 1 + (order == "ranks" ? index / count : index % sender_count);
  };
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    for (int index = 0; trial.get_rank() > 0 && index < count; ++index) {
      get_payload(step, trial.get_rank(), index).write_words(buffer.get_words());
      MPI_Send(buffer.data(), buffer.size(), MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    }
    std::vector<int> received_counts(trial.get_rank() == 0 ? trial.get_rank_count() : 0);
    for (int index = 0; trial.get_rank() == 0 && index < sender_count * count; ++index) {
      MPI_Status status;
      MPI_Recv(buffer.data(), buffer.size(), MPI_DOUBLE, select_source(index), 0, MPI_COMM_WORLD, &status);
      const Payload expected = get_payload(step, status.MPI_SOURCE, received_counts[status.MPI_SOURCE]++);
      trial.add_errors(expected.count_mismatches(buffer.get_words()));
    }
    MPI_Barrier(MPI_COMM_WORLD);
  });
  trial.record_metric("mean_us", mean_us);
}

// Each rank starts all its sends to the next one, with a tag each, and then makes blocking receives.
void run_burst(Trial& trial) {
  const int word_count = trial.parse_byte_count_as_words();
  const int count = trial.parse_positive_count();
  const int destination = (trial.get_rank() + 1) % trial.get_rank_count();
  const int source = (trial.get_rank() + trial.get_rank_count() - 1) % trial.get_rank_count();
  const Buffer inputs(static_cast<std::size_t>(word_count) * count);
  const Buffer output(word_count);
  std::vector<MPI_Request> requests(count);
  std::vector<MPI_Status> statuses(count);
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    for (int tag = 0; tag < count; ++tag) {
      const std::span<double> input = get_block(inputs, tag, word_count);
      Payload(step, trial.get_rank() + tag).write_words(input);
      MPI_Isend(input.data(), word_count, MPI_DOUBLE, destination, tag, MPI_COMM_WORLD, &requests[tag]);
    }
    for (int tag = 0; tag < count; ++tag) {
      MPI_Recv(output.data(), word_count, MPI_DOUBLE, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      trial.add_errors(Payload(step, source + tag).count_mismatches(output.get_words()));
    }
    MPI_Waitall(count, requests.data(), statuses.data());
  });
  trial.record_metric("mean_us", mean_us);
}

}  // namespace

CaseTable get_burst_cases() { return {{"funnel", run_funnel}, {"burst", run_burst}}; }

}  // namespace benchmarks
