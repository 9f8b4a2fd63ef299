#include "balance/speed_probe.h"

#include <algorithm>
#include <fstream>
#include <future>
#include <sstream>
#include <thread>

#include "balance/thread_statistics.h"
#include "base/core_set.h"
#include "base/parse_number.h"
#include "base/usable_cores.h"

namespace libra {
namespace {

// A prime, so that the samples do not stay in phase with the steps or the exchanges of cores.
constexpr Duration kSampleInterval = std::chrono::milliseconds(17);
constexpr int kRunsPerSample = 4;
constexpr int kMinSampleCount = 5;

// About 30 us of a stencil in the first-level cache, which is limited by the core's throughput as a model's loops are.
void run_kernel() {
  constexpr std::size_t kCellCount = 512;
  constexpr int kSweepCount = 64;
  std::array<std::array<double, kCellCount>, 2> fields{};
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    asm volatile("" : : "r"(fields.data()) : "memory");
    const double* cells = fields[sweep % 2].data();
    double* next_cells = fields[1 - sweep % 2].data();
    for (std::size_t index = 1; index < kCellCount - 1; ++index)
      next_cells[index] = cells[index] + 0.1 * (cells[index - 1] - 2 * cells[index] + cells[index + 1]);
  }
}

double time_kernel_s() {
  run_kernel();
  const Duration start_time = read_processor_clock(CLOCK_THREAD_CPUTIME_ID).value_or(Duration());
  for (int run = 0; run < kRunsPerSample; ++run) run_kernel();
  const Duration end_time = read_processor_clock(CLOCK_THREAD_CPUTIME_ID).value_or(Duration());
  return convert_to_seconds(end_time - start_time) / kRunsPerSample;
}

struct CoreTicks {
  double busy_count = 0;
  double stolen_count = 0;
};

CoreTicks read_core_ticks(const cpu_set_t& cores) {
  CoreTicks ticks;
  std::ifstream file("/proc/stat");
  for (std::string name, rest; file >> name && name.starts_with("cpu") && std::getline(file, rest);) {
    const std::optional<int> core = parse_number<int>(name.substr(3));
    if (!core || *core >= CPU_SETSIZE || !CPU_ISSET(*core, &cores)) continue;
    std::array<double, 8> counts{};
    std::istringstream words(rest);
    for (double& count : counts) words >> count;
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] = counts;
    ticks.busy_count += user + nice + system + interrupt + soft_interrupt;
    ticks.stolen_count += stolen;
  }
  return ticks;
}

std::vector<pid_t> start_load_threads(int count, std::vector<std::jthread>& threads) {
  std::vector<pid_t> thread_ids;
  for (int index = 0; index < count; ++index) {
    std::promise<pid_t> promise;
    std::future<pid_t> thread_id = promise.get_future();
    threads.emplace_back([promise = std::move(promise)](const std::stop_token& stop) mutable {
      promise.set_value(::gettid());
      while (!stop.stop_requested()) run_kernel();
    });
    thread_ids.push_back(thread_id.get());
  }
  return thread_ids;
}

std::vector<ThreadTimes> read_all_times(const std::vector<pid_t>& thread_ids) {
  std::vector<ThreadTimes> times(thread_ids.size());
  std::ranges::transform(thread_ids, times.begin(),
                         [](pid_t id) { return read_thread_times(id).value_or(ThreadTimes()); });
  return times;
}

// Ranks that outnumber the cores wait for each other, which does not count.
double compute_running_share(const std::vector<ThreadTimes>& start, const std::vector<ThreadTimes>& end,
                             int core_count) {
  const double ranks_per_core = static_cast<double>(start.size()) / core_count;
  double running_s = 0;
  double runnable_s = 0;
  for (std::size_t index = 0; index < start.size(); ++index) {
    const double own_running_s = convert_to_seconds(end[index].running_time - start[index].running_time);
    const double own_runnable_s = own_running_s + convert_to_seconds(end[index].queued_time - start[index].queued_time);
    if (ranks_per_core > 1) {
      running_s += own_running_s * ranks_per_core;
      runnable_s += own_runnable_s;
    } else if (own_runnable_s > runnable_s) {
      running_s = own_running_s;
      runnable_s = own_runnable_s;
    }
  }
  return runnable_s > 0 ? std::min(running_s / runnable_s, 1.0) : 1;
}

}  // namespace

SpeedFactors measure_host_speed(const SpeedProbeOptions& options, const std::stop_token& stop) {
  const cpu_set_t cores = read_allowed_cores();
  const int core_count = count_usable_cores();
  if (CPU_COUNT(&cores) == 0) return {};
  const int busy_core_count = std::min(core_count, options.rank_count);
  std::vector<std::jthread> load_threads;
  const std::vector<pid_t> thread_ids =
      options.rank_pids.empty() ? start_load_threads(busy_core_count, load_threads) : options.rank_pids;
  const std::vector<ThreadTimes> start_times = read_all_times(thread_ids);
  const CoreTicks start_ticks = read_core_ticks(cores);
  double kernel_s = 0;
  int sample_count = 0;
  for (const TimePoint end_time = Clock::now() + options.duration; Clock::now() < end_time;) {
    if (stop.stop_requested()) return {};
    bind_to_core(0, select_core(cores, 0, sample_count % CPU_COUNT(&cores)));
    std::this_thread::sleep_for(kSampleInterval);
    if (load_threads.empty() && !options.is_loaded()) continue;
    kernel_s += time_kernel_s();
    ++sample_count;
  }
  if (sample_count < kMinSampleCount || kernel_s <= 0) return {};
  const CoreTicks end_ticks = read_core_ticks(cores);
  const double busy_count = std::max(end_ticks.busy_count - start_ticks.busy_count, 1.0);
  const double granted_share = busy_count / (busy_count + end_ticks.stolen_count - start_ticks.stolen_count);
  const double running_share = compute_running_share(start_times, read_all_times(thread_ids), core_count);
  return {sample_count / kernel_s * busy_core_count / options.rank_count, running_share, granted_share};
}

std::uint64_t read_hardware_id() {
  const cpu_set_t cores = read_allowed_cores();
  std::ostringstream text;
  text.write(reinterpret_cast<const char*>(&cores), sizeof cores);
  for (const char* path : {"/proc/sys/kernel/random/boot_id", "/proc/self/cgroup"}) text << std::ifstream(path).rdbuf();
  return std::hash<std::string>()(text.str());
}

}  // namespace libra
