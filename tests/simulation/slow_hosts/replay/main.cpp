// Replays measured computation times under the policy of --slow-hosts.
//
// Usage: slow_host_replay TRACE COLUMNS_PER_HOST STEP_S SPARE_COUNT PAUSE_S [KERNEL_TRACE]
// TRACE has one line per step, with milliseconds for each rank or host. STEP_S is the mean step of the traced run. A
// host's speed is the mean of its columns' speeds, as with balanced cores. KERNEL_TRACE has the times of the speed
// kernel, by step and host; without it a measurement is the speed with a random error.
//
// Each run passes the trace once from a different step, with random hosts as the spares. In a second set of runs, one
// host has half of its speed from kFaultTimeS on.
#include <fstream>
#include <iostream>
#include <iterator>
#include <sstream>

#include "simulation/slow_hosts/simulated_cluster.h"

namespace {

using Speeds = std::vector<std::vector<double>>;  // by step and host

constexpr int kRunCount = 64;
constexpr double kFaultTimeS = 60;
constexpr double kMaxNamingTimeS = 60;
constexpr double kMaxMoveTimeS = 120;

struct Replay {
  Speeds speeds;
  Speeds kernel_speeds;
  double step_s = 0;
  int spare_count = 0;
  double pause_s = 0;
};

Speeds read_speeds(const char* path, int column_count) {
  Speeds speeds;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    const std::vector<double> times_ms(std::istream_iterator<double>(words), {});
    std::vector<double>& step = speeds.emplace_back(times_ms.size() / column_count);
    for (std::size_t index = 0; index < step.size() * column_count; ++index)
      step[index / column_count] += 1000 / times_ms[index] / column_count;
  }
  return speeds;
}

// The host that is to be slowed is `slow_host` at the time of each call.
libra::SimulatedCluster create_cluster(const Replay& replay, int run, const int& slow_host) {
  std::vector<int> columns(replay.speeds.front().size());
  std::iota(columns.begin(), columns.end(), 0);
  std::ranges::shuffle(columns, std::mt19937(run));
  const auto get_speed = [&, run, columns](const Speeds& speeds, int host, double time_s) {
    const std::size_t step = run * speeds.size() / kRunCount + static_cast<std::size_t>(time_s / replay.step_s);
    return speeds[step % speeds.size()][columns[host]] * (host == slow_host ? 0.5 : 1);
  };
  libra::ClusterModel model{.node_count = static_cast<int>(columns.size()) - replay.spare_count,
                            .spare_count = replay.spare_count,
                            .get_speed = std::bind_front(get_speed, std::cref(replay.speeds)),
                            .pause_s = replay.pause_s};
  if (!replay.kernel_speeds.empty()) {
    model.get_measured_speed = std::bind_front(get_speed, std::cref(replay.kernel_speeds));
    model.measurement_error = 0;
  }
  return libra::SimulatedCluster(model);
}

void print_steps(const Replay& replay) {
  double step_s = 0;
  double pause_count = 0;
  double name_count = 0;
  const int slow_host = -1;
  for (int run = 0; run < kRunCount; ++run) {
    libra::SimulatedCluster cluster = create_cluster(replay, run, slow_host);
    cluster.run_until(replay.step_s * static_cast<double>(replay.speeds.size()));
    step_s += cluster.get_mean_step_s() / kRunCount;
    pause_count += static_cast<double>(cluster.move_request_times_s.size()) / kRunCount;
    name_count += static_cast<double>(cluster.naming_times_s.size()) / kRunCount;
  }
  std::cout << "mean_step_s=" << step_s << " pause_count=" << pause_count << " name_count=" << name_count;
}

void print_reactions(const Replay& replay) {
  int named_count = 0;
  int left_count = 0;
  for (int run = 0; run < kRunCount; ++run) {
    int slow_host = -1;
    libra::SimulatedCluster cluster = create_cluster(replay, run, slow_host);
    cluster.run_until(kFaultTimeS);
    slow_host = static_cast<int>(cluster.hosts.front());
    cluster.run_until(kFaultTimeS + kMaxNamingTimeS);
    named_count += cluster.naming_times_s.contains(slow_host) ? 1 : 0;
    cluster.run_until(kFaultTimeS + kMaxMoveTimeS);
    left_count += std::ranges::count(cluster.hosts, slow_host) == 0 ? 1 : 0;
  }
  std::cout << " half_speed_named=" << named_count << '/' << kRunCount << " left=" << left_count << '/' << kRunCount
            << '\n';
}

}  // namespace

int main(int argc, char** argv) {
  Speeds speeds = argc == 6 || argc == 7 ? read_speeds(argv[1], std::stoi(argv[2])) : Speeds();
  if (speeds.empty()) {
    std::cerr << "usage: slow_host_replay TRACE COLUMNS_PER_HOST STEP_S SPARE_COUNT PAUSE_S [KERNEL_TRACE]\n";
    return 2;
  }
  const Replay replay{std::move(speeds), argc == 7 ? read_speeds(argv[6], 1) : Speeds(), std::stod(argv[3]),
                      std::stoi(argv[4]), std::stod(argv[5])};
  print_steps(replay);
  print_reactions(replay);
}
