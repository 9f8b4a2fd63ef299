#include "balance/speed_probe.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <sstream>
#include <thread>
#include <utility>

#include "balance/thread_statistics.h"
#include "base/core_set.h"
#include "base/parse_number.h"

namespace libra {
namespace {

// A prime, so that the samples do not stay in phase with the steps or the exchanges of cores.
constexpr Duration kSampleInterval = std::chrono::milliseconds(17);
// Reading the state of a rank takes a tenth of this.
constexpr Duration kSampleIntervalPerRank = std::chrono::microseconds(100);
constexpr int kRunsPerSample = 4;
constexpr std::size_t kMinSampleCount = 5;
// Above what a shared core costs.
constexpr double kMaxTimePerMedian = 2.5;
// On virtual machines, the kernel and a tunnel take three times as much processor time for a transfer as the agent.
constexpr double kMaxTrafficCostFactor = 3;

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

// A thread's clock sometimes includes a time slice that the hypervisor has withheld, which is many times the sample.
double compute_clipped_mean(std::vector<double> times_s) {
  std::ranges::sort(times_s);
  const double max_time_s = kMaxTimePerMedian * times_s[times_s.size() / 2];
  double sum_s = 0;
  for (const double time_s : times_s) sum_s += std::min(time_s, max_time_s);
  return sum_s / static_cast<double>(times_s.size());
}

struct CoreTicks {
  double busy_count = 0;
  double kernel_count = 0;  // a part of busy_count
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
    ticks.kernel_count += system + interrupt + soft_interrupt;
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

// Counts the runnable ranks up to a limit, beginning with one that was runnable before.
class DemandSampler {
 public:
  DemandSampler(const SpeedProbeOptions& options, int max_count) : options_(options), max_count_(max_count) {}

  // The sample stands for the time since the last one. Returns the count.
  int sample_ranks() {
    const std::vector<pid_t>& pids = options_.rank_pids;
    const TimePoint previous_time = std::exchange(sample_time_, Clock::now());
    int count = pids.empty() ? max_count_ : 0;
    for (std::size_t offset = 0, start = first_index_; offset < pids.size() && count < max_count_; ++offset) {
      const std::size_t index = (start + offset) % pids.size();
      if (options_.is_runnable(pids[index]) && count++ == 0) first_index_ = index;
    }
    demand_s_ += count * convert_to_seconds(sample_time_ - previous_time);
    return count;
  }

  // The processor time that the ranks would have used on a host of their own.
  double get_demand_s() const { return demand_s_; }

 private:
  const SpeedProbeOptions& options_;
  int max_count_;
  std::size_t first_index_ = 0;
  TimePoint sample_time_ = Clock::now();
  double demand_s_ = 0;
};

struct ProcessorUse {
  double running_s = 0;
  double runnable_s = 0;
};

std::vector<ProcessorUse> subtract_times(const std::vector<ThreadTimes>& end, const std::vector<ThreadTimes>& start) {
  std::vector<ProcessorUse> uses(start.size());
  std::ranges::transform(end, start, uses.begin(), [](const ThreadTimes& last, const ThreadTimes& first) {
    const double running_s = convert_to_seconds(last.running_time - first.running_time);
    return ProcessorUse{running_s, running_s + convert_to_seconds(last.queued_time - first.queued_time)};
  });
  return uses;
}

struct AgentTimes {
  double process_s = convert_to_seconds(read_processor_clock(CLOCK_PROCESS_CPUTIME_ID).value_or(Duration()));
  double probe_s = convert_to_seconds(read_processor_clock(CLOCK_THREAD_CPUTIME_ID).value_or(Duration()));
};

// Returns the processor time of the agent since `start`, with the part of the host's time in the kernel that its
// traffic can explain.
double compute_agent_time_s(const AgentTimes& start, double kernel_tick_count) {
  const AgentTimes end;
  const double process_s = end.process_s - start.process_s;
  const double max_traffic_s = kMaxTrafficCostFactor * std::max(process_s - (end.probe_s - start.probe_s), 0.0);
  const double kernel_s = kernel_tick_count / static_cast<double>(::sysconf(_SC_CLK_TCK));
  return process_s + std::clamp(kernel_s - process_s, 0.0, max_traffic_s);
}

}  // namespace

SpeedFactors measure_host_speed(const SpeedProbeOptions& options, const std::stop_token& stop) {
  const cpu_set_t cores = read_allowed_cores();
  const int core_count = CPU_COUNT(&cores);
  if (core_count == 0) return {};
  const bool is_spare = options.rank_pids.empty();
  const int busy_core_count = std::min(core_count, options.rank_count);
  std::vector<std::jthread> load_threads;
  const std::vector<pid_t> thread_ids =
      is_spare ? start_load_threads(busy_core_count, load_threads) : options.rank_pids;
  const int max_runnable_count = std::min(core_count, static_cast<int>(thread_ids.size()));
  const std::vector<ThreadTimes> start_times = read_all_times(thread_ids);
  const CoreTicks start_ticks = read_core_ticks(cores);
  const AgentTimes start_agent_times;
  DemandSampler demand(options, max_runnable_count);
  std::vector<double> kernel_times_s;
  for (const TimePoint end_time = Clock::now() + options.duration; Clock::now() < end_time;) {
    if (stop.stop_requested()) return {};
    bind_to_core(0, select_core(cores, 0, static_cast<int>(kernel_times_s.size()) % core_count));
    std::this_thread::sleep_for(kSampleInterval + kSampleIntervalPerRank * options.rank_pids.size());
    if (2 * demand.sample_ranks() >= max_runnable_count) kernel_times_s.push_back(time_kernel_s());
  }
  const double kernel_s = kernel_times_s.size() < kMinSampleCount ? 0 : compute_clipped_mean(std::move(kernel_times_s));
  if (kernel_s <= 0) return {};
  const CoreTicks end_ticks = read_core_ticks(cores);
  const double agent_time_s =
      is_spare ? 0 : compute_agent_time_s(start_agent_times, end_ticks.kernel_count - start_ticks.kernel_count);
  const double busy_count = std::max(end_ticks.busy_count - start_ticks.busy_count, 1.0);
  const double granted_share = busy_count / (busy_count + end_ticks.stolen_count - start_ticks.stolen_count);
  const std::vector<ProcessorUse> uses = subtract_times(read_all_times(thread_ids), start_times);
  ProcessorUse use = std::ranges::max(uses, {}, &ProcessorUse::runnable_s);
  if (std::ssize(uses) > core_count) {
    // The time in the run queue includes the waits for each other, and the demand includes the stolen time.
    use = {0, demand.get_demand_s() * granted_share / core_count};
    for (const ProcessorUse& rank : uses) use.running_s += rank.running_s / core_count;
  }
  const double own_time_s = use.running_s + agent_time_s / core_count;
  return {busy_core_count / kernel_s / options.rank_count,
          own_time_s < use.runnable_s ? own_time_s / use.runnable_s : 1, granted_share};
}

std::uint64_t read_hardware_id() {
  const cpu_set_t cores = read_allowed_cores();
  std::ostringstream text;
  text.write(reinterpret_cast<const char*>(&cores), sizeof cores);
  for (const char* path : {"/proc/sys/kernel/random/boot_id", "/proc/self/cgroup"}) text << std::ifstream(path).rdbuf();
  return std::hash<std::string>()(text.str());
}

}  // namespace libra
