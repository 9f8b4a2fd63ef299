// One-sided communication. Rank 0 accesses the last rank, which waits in the library, unless a case says otherwise.
#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "cases.h"
#include "common/buffer.h"

namespace benchmarks {
namespace {

constexpr int kBurstLength = 64;
constexpr double kComputeTimeS = 0.02;
constexpr std::size_t kMinBusyCount = 10;
constexpr int kBarrierCount = 1000;

// A window of doubles, whose kind is the next parameter.
class Window {
 public:
  Window(Trial& trial, int word_count) : storage_(word_count), words_(storage_.get_words()) {
    const bool is_allocated = trial.parse_choice({"allocate", "create"}) == "allocate";
    trial.require_no_more_parameters();
    double* base = words_.data();
    const auto size = static_cast<MPI_Aint>(words_.size_bytes());
    is_allocated
        ? MPI_Win_allocate(size, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &handle_)
        : MPI_Win_create(base, size, sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &handle_);
    words_ = {base, words_.size()};
    std::ranges::fill(words_, 0);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  Window(const Window&) = delete;
  ~Window() { MPI_Win_free(&handle_); }

  operator MPI_Win() const { return handle_; }
  std::span<double> get_words() const { return words_; }

 private:
  Buffer storage_;
  std::span<double> words_;
  MPI_Win handle_ = MPI_WIN_NULL;
};

int get_last_rank(const Trial& trial) { return trial.get_rank_count() - 1; }

// `access` runs on rank 0 within MPI_Win_lock_all, and a flush follows it.
void measure_passive_access(Trial& trial, const Window& window, const std::function<void()>& access) {
  trial.require_rank_count(2);
  MPI_Win_lock_all(0, window);
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step&) {
    if (trial.get_rank() != 0) return;
    access();
    MPI_Win_flush(get_last_rank(trial), window);
  }));
  MPI_Win_unlock_all(window);
  MPI_Barrier(MPI_COMM_WORLD);
}

// `expected` is rank 0's.
void check_last_rank(Trial& trial, const Window& window, double expected, int stride = 1) {
  MPI_Bcast(&expected, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  if (trial.get_rank() != get_last_rank(trial)) return;
  MPI_Win_lock(MPI_LOCK_SHARED, trial.get_rank(), 0, window);
  const std::span<double> words = window.get_words();
  for (std::size_t index = 0; index < words.size(); ++index)
    trial.add_errors(words[index] != (index % stride == 0 ? expected : 0));
  MPI_Win_unlock(trial.get_rank(), window);
}

void run_put(Trial& trial) {
  const Buffer input(trial.parse_byte_count_as_words());
  const Window window(trial, input.size());
  measure_passive_access(trial, window, [&] {
    MPI_Put(input.data(), input.size(), MPI_DOUBLE, get_last_rank(trial), 0, input.size(), MPI_DOUBLE, window);
  });
  check_last_rank(trial, window, -1);
}

// Every second word of the target.
void run_strided_put(Trial& trial) {
  const Buffer input(trial.parse_byte_count_as_words());
  const Window window(trial, 2 * input.size());
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector(input.size(), 1, 2, MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  measure_passive_access(trial, window, [&] {
    MPI_Put(input.data(), input.size(), MPI_DOUBLE, get_last_rank(trial), 0, 1, type, window);
  });
  MPI_Type_free(&type);
  check_last_rank(trial, window, -1, 2);
}

void run_put_burst(Trial& trial) {
  const Buffer input(trial.parse_byte_count_as_words());
  const int count = input.size();
  const Window window(trial, kBurstLength * count);
  measure_passive_access(trial, window, [&] {
    for (MPI_Aint index = 0; index < kBurstLength; ++index)
      MPI_Put(input.data(), count, MPI_DOUBLE, get_last_rank(trial), index * count, count, MPI_DOUBLE, window);
  });
  check_last_rank(trial, window, -1);
}

void run_get(Trial& trial) {
  const Buffer output(trial.parse_byte_count_as_words());
  const Window window(trial, output.size());
  measure_passive_access(trial, window, [&] {
    MPI_Get(output.data(), output.size(), MPI_DOUBLE, get_last_rank(trial), 0, output.size(), MPI_DOUBLE, window);
  });
  if (trial.get_rank() == 0) trial.add_errors(output.size() - std::ranges::count(output.get_words(), 0));
}

void run_accumulate(Trial& trial) {
  const Buffer input(trial.parse_byte_count_as_words());
  const int count = input.size();
  const Window window(trial, count);
  double sum = 0;
  measure_passive_access(trial, window, [&] {
    MPI_Accumulate(input.data(), count, MPI_DOUBLE, get_last_rank(trial), 0, count, MPI_DOUBLE, MPI_SUM, window);
    --sum;
  });
  check_last_rank(trial, window, sum);
}

template <bool kIsSwap>
void run_counter(Trial& trial) {
  const Window window(trial, 1);
  const std::int64_t one = 1;
  std::int64_t count = 0, expected = -1, previous = -1;
  measure_passive_access(trial, window, [&] {
    trial.add_errors(previous != expected);
    expected = count++;
    kIsSwap ? MPI_Compare_and_swap(&count, &expected, &previous, MPI_INT64_T, get_last_rank(trial), 0, window)
            : MPI_Fetch_and_op(&one, &previous, MPI_INT64_T, get_last_rank(trial), 0, MPI_SUM, window);
  });
}

// All ranks but the last add to its word under an exclusive lock.
void run_lock(Trial& trial) {
  const Window window(trial, 1);
  const int target = get_last_rank(trial);
  const double one = 1;
  double sum = 0;
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step&) {
    if (trial.get_rank() == target) return;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window);
    MPI_Accumulate(&one, 1, MPI_DOUBLE, target, 0, 1, MPI_DOUBLE, MPI_SUM, window);
    MPI_Win_unlock(target, window);
    sum += target;
  }));
  MPI_Barrier(MPI_COMM_WORLD);
  check_last_rank(trial, window, sum);
}

// The last rank computes for kComputeTimeS after a phase of communication, and rank 0 reads its word meanwhile.
void run_busy_target(Trial& trial) {
  trial.require_rank_count(2);
  const Window window(trial, 1);
  const auto compute = [](double duration_s) {
    for (const double end_s = get_time_s() + duration_s; get_time_s() < end_s;) continue;
  };
  std::vector<double> times_s;
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  while (times_s.size() < kMinBusyCount || 2 * kComputeTimeS * times_s.size() < trial.get_duration_s()) {
    for (int count = 0; count < kBarrierCount; ++count) MPI_Barrier(MPI_COMM_WORLD);
    compute(trial.get_rank() == 0 ? kComputeTimeS / 10 : kComputeTimeS);
    double value = -1;
    const double start_s = get_time_s();
    if (trial.get_rank() == 0) {
      MPI_Get(&value, 1, MPI_DOUBLE, get_last_rank(trial), 0, 1, MPI_DOUBLE, window);
      MPI_Win_flush(get_last_rank(trial), window);
      trial.add_errors(value != 0);
    }
    times_s.push_back(get_time_s() - start_s);
  }
  MPI_Win_unlock_all(window);
  trial.record_metric("mean_us", 1e6 * std::reduce(times_s.begin(), times_s.end()) / times_s.size());
}

// Every rank puts to the next one, between two fences or in an epoch of post, start, complete and wait.
template <bool kUsesGroups>
void run_ring(Trial& trial) {
  const Buffer input(std::max(1, trial.parse_byte_count_as_words()));
  const Window window(trial, input.size());
  const int next = (trial.get_rank() + 1) % trial.get_rank_count();
  const int previous = (trial.get_rank() + get_last_rank(trial)) % trial.get_rank_count();
  MPI_Group world = MPI_GROUP_NULL, origins = MPI_GROUP_NULL, targets = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &previous, &origins);
  MPI_Group_incl(world, 1, &next, &targets);
  double& last_input = input.get_words().back();
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step&) {
    ++last_input;
    kUsesGroups ? MPI_Win_post(origins, 0, window) + MPI_Win_start(targets, 0, window)
                : MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    MPI_Put(input.data(), input.size(), MPI_DOUBLE, next, 0, input.size(), MPI_DOUBLE, window);
    kUsesGroups ? MPI_Win_complete(window) + MPI_Win_wait(window) : MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    trial.add_errors(window.get_words().back() != last_input);
  }));
  for (MPI_Group* group : {&world, &origins, &targets}) MPI_Group_free(group);
}

void run_creation(Trial& trial) {
  const bool is_allocated = trial.parse_choice({"allocate", "create"}) == "allocate";
  trial.require_no_more_parameters();
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step&) {
    double word = 0;
    void* base = nullptr;
    MPI_Win window = MPI_WIN_NULL;
    is_allocated ? MPI_Win_allocate(sizeof word, 1, MPI_INFO_NULL, MPI_COMM_WORLD, static_cast<void*>(&base), &window)
                 : MPI_Win_create(&word, sizeof word, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_free(&window);
  }));
}

}  // namespace

CaseTable get_window_cases() {
  return {{"win_put", run_put},
          {"win_put_strided", run_strided_put},
          {"win_put_burst", run_put_burst},
          {"win_get", run_get},
          {"win_accumulate", run_accumulate},
          {"win_fetch_add", run_counter<false>},
          {"win_swap", run_counter<true>},
          {"win_lock", run_lock},
          {"win_busy_target", run_busy_target},
          {"win_fence", run_ring<false>},
          {"win_pscw", run_ring<true>},
          {"win_creation", run_creation}};
}

}  // namespace benchmarks
