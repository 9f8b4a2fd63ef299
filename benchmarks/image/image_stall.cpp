// Usage: mpiexec --checkpoint-dir DIR --checkpoint-interval SECONDS image_stall MEGABYTES STALL_COUNT
//
// Compares the time for which images stop a rank with a memcpy of its state, made by all ranks at once. A stall is a
// gap between two readings of the clock in which another thread of the process has worked for half that copy's CPU
// time.
#include <mpi.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <vector>

#include "common/timing.h"

namespace {

constexpr int kCopyCount = 5;

double compute_maximum(double value) {
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return value;
}

double read_clock_s(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Returns the median duration and the least CPU time, in seconds.
std::pair<double, double> measure_copy(const std::vector<char>& state) {
  std::vector<char> copy(state.size(), 1);
  std::vector<double> durations_s(kCopyCount);
  double cpu_time_s = INFINITY;
  for (double& duration_s : durations_s) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_s = MPI_Wtime(), start_cpu_time_s = read_clock_s(CLOCK_THREAD_CPUTIME_ID);
    std::memcpy(copy.data(), state.data(), state.size());
    asm volatile("" : : "r"(copy.data()) : "memory");
    cpu_time_s = std::min(cpu_time_s, read_clock_s(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time_s);
    duration_s = compute_maximum(MPI_Wtime() - start_s);
  }
  return {benchmarks::compute_quantile(durations_s, 0.5), cpu_time_s};
}

double read_other_threads_cpu_time_s() {
  return read_clock_s(CLOCK_PROCESS_CPUTIME_ID) - read_clock_s(CLOCK_THREAD_CPUTIME_ID);
}

double wait_for_stall_s(double min_work_s) {
  for (;;) {
    const double start_s = MPI_Wtime(), start_work_s = read_other_threads_cpu_time_s();
    for (const double end_s = start_s + 1e-3; MPI_Wtime() < end_s;) {
    }
    if (read_other_threads_cpu_time_s() - start_work_s > min_work_s) return MPI_Wtime() - start_s;
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  if (argument_count != 3 || std::atoi(arguments[1]) < 1 || std::atoi(arguments[2]) < 2) {
    std::fputs("usage: image_stall MEGABYTES STALL_COUNT, with at least 1 and 2\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const std::vector<char> state(std::atol(arguments[1]) * 1'000'000, 1);
  const auto [copy_s, copy_cpu_time_s] = measure_copy(state);
  std::vector<double> stalls_s(std::atoi(arguments[2]));
  for (double& stall_s : stalls_s) stall_s = compute_maximum(wait_for_stall_s(copy_cpu_time_s / 2));
  if (rank == 0) {
    std::vector later_stalls_s(stalls_s.begin() + 1, stalls_s.end());
    const double median_s = benchmarks::compute_quantile(later_stalls_s, 0.5);
    std::printf("memcpy %.1f ms; first stall %.1f ms; later stalls: median %.1f ms (%.2f times), maximum %.1f ms\n",
                1e3 * copy_s, 1e3 * stalls_s[0], 1e3 * median_s, median_s / copy_s,
                1e3 * std::ranges::max(later_stalls_s));
  }
  MPI_Finalize();
}
