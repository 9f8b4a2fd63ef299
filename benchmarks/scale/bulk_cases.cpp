#include "bulk_cases.h"

#include <mpi.h>
#include <mpix.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "common/payload.h"
#include "common/timing.h"

namespace benchmarks {
namespace {

constexpr int kCallCount = 4;

int get_rank() {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

int get_rank_count() {
  int rank_count = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  return rank_count;
}

int count_words(double byte_count) { return std::max(1, static_cast<int>(byte_count / sizeof(double))); }

// The slowest rank's seconds in `call`. No rank calls it before all clocks run, so the time includes one barrier.
double time_call(const std::function<void()>& call) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_s = get_time_s();
  MPI_Barrier(MPI_COMM_WORLD);
  call();
  double duration_s = get_time_s() - start_s;
  MPI_Allreduce(MPI_IN_PLACE, &duration_s, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return duration_s;
}

// `run_round` returns the seconds of one call. The first one opens the connections.
void repeat_call(Measurement& measurement, const std::function<double(const Step&)>& run_round) {
  for (int index = 0; index < kCallCount; ++index) {
    measurement.metrics["call_" + std::to_string(index + 1) + "_s"] = run_round({index, 1, false});
  }
  measurement.metrics["barrier_s"] = time_call([] {});
}

// One block per rank, and on rank 0 the array of all blocks.
struct Blocks {
  explicit Blocks(double total_byte_count)
      : word_count(count_words(total_byte_count / get_rank_count())),
        own_words(word_count),
        counts(get_rank() == 0 ? get_rank_count() : 0, word_count),
        all_words(counts.size() * word_count) {
    for (int rank = 0; rank < std::ssize(counts); ++rank) offsets.push_back(rank * word_count);
  }

  std::span<double> get_block(int rank) { return std::span(all_words).subspan(offsets[rank], word_count); }

  int word_count;
  std::vector<double> own_words;
  std::vector<int> counts;
  std::vector<int> offsets;
  std::vector<double> all_words;
};

}  // namespace

Measurement measure_incast(double rank_byte_count) {
  Measurement measurement;
  const int rank = get_rank();
  const int rank_count = get_rank_count();
  const int word_count = count_words(rank_byte_count);
  std::vector<double> words(word_count);
  repeat_call(measurement, [&](const Step& step) {
    Payload(step, rank).write_words(words);
    return time_call([&] {
      if (rank != 0) MPI_Send(words.data(), word_count, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
      for (int source = 1; rank == 0 && source < rank_count; ++source) {
        MPI_Recv(words.data(), word_count, MPI_DOUBLE, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        measurement.error_count += Payload(step, source).count_mismatches(words);
      }
    });
  });
  return measurement;
}

Measurement measure_gatherv(double total_byte_count) {
  Measurement measurement;
  Blocks blocks(total_byte_count);
  repeat_call(measurement, [&](const Step& step) {
    Payload(step, get_rank()).write_words(blocks.own_words);
    const double duration_s = time_call([&] {
      MPI_Gatherv(blocks.own_words.data(), blocks.word_count, MPI_DOUBLE, blocks.all_words.data(), blocks.counts.data(),
                  blocks.offsets.data(), MPI_DOUBLE, 0, MPI_COMM_WORLD);
    });
    for (int rank = 0; rank < std::ssize(blocks.counts); ++rank) {
      measurement.error_count += Payload(step, rank).count_mismatches(blocks.get_block(rank));
    }
    return duration_s;
  });
  return measurement;
}

Measurement measure_scatterv(double total_byte_count) {
  Measurement measurement;
  Blocks blocks(total_byte_count);
  repeat_call(measurement, [&](const Step& step) {
    for (int rank = 0; rank < std::ssize(blocks.counts); ++rank)
      Payload(step, rank).write_words(blocks.get_block(rank));
    const double duration_s = time_call([&] {
      MPI_Scatterv(blocks.all_words.data(), blocks.counts.data(), blocks.offsets.data(), MPI_DOUBLE,
                   blocks.own_words.data(), blocks.word_count, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    });
    measurement.error_count += Payload(step, get_rank()).count_mismatches(blocks.own_words);
    return duration_s;
  });
  return measurement;
}

Measurement measure_alltoall(double pair_byte_count) {
  Measurement measurement;
  const int rank = get_rank();
  const std::size_t value_count = std::max(1, static_cast<int>(pair_byte_count / sizeof(std::uint32_t)));
  std::vector<std::uint32_t> outgoing(value_count * get_rank_count());
  std::vector<std::uint32_t> incoming(outgoing.size());
  repeat_call(measurement, [&](const Step& step) {
    const auto compute_value = [&](std::size_t source, std::size_t destination) {
      return static_cast<std::uint32_t>(compute_hash(source << 32 | destination, step.index));
    };
    for (std::size_t index = 0; index < outgoing.size(); ++index)
      outgoing[index] = compute_value(rank, index / value_count);
    const double duration_s = time_call([&] {
      const int count = static_cast<int>(value_count);
      MPI_Alltoall(outgoing.data(), count, MPI_UINT32_T, incoming.data(), count, MPI_UINT32_T, MPI_COMM_WORLD);
    });
    for (std::size_t index = 0; index < incoming.size(); ++index) {
      measurement.error_count += incoming[index] != compute_value(index / value_count, rank);
    }
    return duration_s;
  });
  return measurement;
}

Measurement measure_sum(double call_count) {
  constexpr int kWarmupCallCount = 10;
  Measurement measurement;
  std::vector<double> times_ms;
  double total_ms = 0;
  for (int index = -kWarmupCallCount; index < call_count; ++index) {
    double value = index + 0.5;
    const double start_s = get_time_s();
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    if (index >= 0) total_ms += times_ms.emplace_back(1e3 * (get_time_s() - start_s));
    measurement.error_count += value != (index + 0.5) * get_rank_count();
  }
  measurement.metrics = {{"mean_ms", total_ms / static_cast<double>(times_ms.size())},
                         {"p50_ms", compute_quantile(times_ms, 0.5)},
                         {"p99_ms", compute_quantile(times_ms, 0.99)}};
  return measurement;
}

Measurement measure_constructors() {
  Measurement measurement;
  const int rank = get_rank();
  std::array<int, 3> dimensions{};
  const std::array periods = {1, 1, 0};
  MPI_Dims_create(get_rank_count(), dimensions.size(), dimensions.data());
  const std::map<std::string, std::function<void(MPI_Comm*)>> constructors = {
      {"dup", [&](MPI_Comm* result) { MPI_Comm_dup(MPI_COMM_WORLD, result); }},
      {"split", [&](MPI_Comm* result) { MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, result); }},
      {"split_type",
       [&](MPI_Comm* result) { MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, result); }},
      {"cart_reorder", [&](MPI_Comm* result) {
         MPI_Cart_create(MPI_COMM_WORLD, dimensions.size(), dimensions.data(), periods.data(), 1, result);
       }}};
  for (const auto& [name, construct] : constructors) {
    for (const char* suffix : {"_1_s", "_2_s"}) {
      MPI_Comm result = MPI_COMM_NULL;
      measurement.metrics[name + suffix] = time_call([&] { construct(&result); });
      MPI_Comm_free(&result);
    }
  }
  return measurement;
}

Measurement measure_crash(double delay_s) {
  // Static, since a registered region stays in use until MPI_Finalize.
  static struct {
    double crash_time_s;
    std::int64_t rank;
  } state{};
  MPIX_Checkpoint_register("state", &state, sizeof state);
  std::int64_t step = 0;
  int is_restored = 0;
  MPIX_Checkpoint_restore(&step, &is_restored);
  MPI_Barrier(MPI_COMM_WORLD);
  if (is_restored != 0) return {{{"restart_s", get_unix_time_s() - state.crash_time_s}}, state.rank != get_rank()};
  state = {get_unix_time_s() + delay_s, get_rank()};
  MPI_Bcast(&state.crash_time_s, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  MPIX_Checkpoint_save(1);
  // No core files.
  ::prctl(PR_SET_DUMPABLE, 0);
  std::this_thread::sleep_for(std::chrono::duration<double>(state.crash_time_s - get_unix_time_s()));
  std::signal(SIGFPE, SIG_DFL);
  std::raise(SIGFPE);
  return {{}, 1};
}

}  // namespace benchmarks
