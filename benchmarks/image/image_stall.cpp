// Usage: mpiexec --checkpoint-dir DIR --checkpoint-interval SECONDS image_stall MEGABYTES STALL_COUNT
//
// Compares the time for which images stop a rank with a memcpy of its state, made by all ranks at once. A stall is a
// gap between two readings of the clock in which another thread of the process has worked for at least half that copy.
#include <mpi.h>

#include <algorithm>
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

double measure_copy_s(const std::vector<char>& state) {
  std::vector<char> copy(state.size(), 1);
  std::vector<double> durations_s(kCopyCount);
  for (double& duration_s : durations_s) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_s = MPI_Wtime();
    std::memcpy(copy.data(), state.data(), state.size());
    asm volatile("" : : "r"(copy.data()) : "memory");
    duration_s = compute_maximum(MPI_Wtime() - start_s);
  }
  return benchmarks::compute_quantile(durations_s, 0.5);
}

double read_other_threads_cpu_time_s() {
  timespec process_time{}, thread_time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &process_time);
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &thread_time);
  return static_cast<double>(process_time.tv_sec - thread_time.tv_sec) +
         1e-9 * static_cast<double>(process_time.tv_nsec - thread_time.tv_nsec);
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
  const double copy_s = measure_copy_s(state);
  std::vector<double> stalls_s(std::atoi(arguments[2]));
  for (double& stall_s : stalls_s) stall_s = compute_maximum(wait_for_stall_s(copy_s / 2));
  if (rank == 0) {
    std::vector later_stalls_s(stalls_s.begin() + 1, stalls_s.end());
    const double median_s = benchmarks::compute_quantile(later_stalls_s, 0.5);
    std::printf("memcpy %.1f ms; first stall %.1f ms; later stalls: median %.1f ms (%.2f times), maximum %.1f ms\n",
                1e3 * copy_s, 1e3 * stalls_s[0], 1e3 * median_s, median_s / copy_s,
                1e3 * std::ranges::max(later_stalls_s));
  }
  MPI_Finalize();
}
