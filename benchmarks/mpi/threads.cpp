// MPI_THREAD_MULTIPLE: each thread of rank 0 runs a ping-pong with the thread of the same index in rank 1.
#include <atomic>
#include <barrier>
#include <thread>

#include "cases.h"
#include "ping_pong.h"

namespace benchmarks {
namespace {

// Enough round trips per step to hide the cost of releasing the threads.
constexpr int kRoundTripCount = 200;

// Returns the number of wrong words.
std::int64_t run_round_trips(int rank, int tag, const BufferPair& buffers, const Step& step) {
  std::int64_t mismatch_count = 0;
  for (int index = 0; index < 2 * kRoundTripCount && rank < 2; ++index) {
    const Payload payload(step, 2 * kRoundTripCount * tag + index);
    if (index % 2 == rank) {
      payload.write_words(buffers.outgoing.get_words());
      MPI_Send(buffers.outgoing.data(), buffers.outgoing.size(), MPI_DOUBLE, 1 - rank, tag, MPI_COMM_WORLD);
    } else {
      MPI_Recv(buffers.incoming.data(), buffers.incoming.size(), MPI_DOUBLE, 1 - rank, tag, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
      mismatch_count += payload.count_mismatches(buffers.incoming.get_words());
    }
  }
  return mismatch_count;
}

// Parameters: BYTES:THREADS. Records half a round trip of one thread.
void run_threaded_ping_pong(Trial& trial) {
  trial.require_rank_count(2);
  const int word_count = trial.parse_byte_count_as_words();
  const int thread_count = trial.parse_positive_count();
  trial.require_no_more_parameters();
  std::barrier barrier(thread_count);
  const Step* current_step = nullptr;  // Null ends the threads.
  std::atomic<std::int64_t> mismatch_count = 0;
  const auto run_step = [&](int tag, const BufferPair& buffers) {
    barrier.arrive_and_wait();
    if (current_step == nullptr) return false;
    mismatch_count += run_round_trips(trial.get_rank(), tag, buffers, *current_step);
    barrier.arrive_and_wait();
    return true;
  };
  std::vector<std::jthread> threads;
  for (int tag = 1; tag < thread_count; ++tag) {
    threads.emplace_back([&, tag] {
      for (const BufferPair buffers(word_count); run_step(tag, buffers);) continue;
    });
  }
  const BufferPair buffers(word_count);
  const double step_us = trial.measure_mean_us([&](const Step& step) {
    current_step = &step;
    run_step(0, buffers);
  });
  current_step = nullptr;
  run_step(0, buffers);
  threads.clear();
  trial.add_errors(mismatch_count);
  trial.record_metric("mean_us", step_us / (2 * kRoundTripCount));
}

}  // namespace

CaseTable get_thread_cases() { return {{std::string(kThreadedCasePrefix), run_threaded_ping_pong}}; }

}  // namespace benchmarks
