// Replays measured computation times under the policy of --slow-hosts.
//
// Usage: slow_host_replay TRACE COLUMNS_PER_HOST STEP_S SPARE_COUNT PAUSE_S
// TRACE has one line per step, with milliseconds for each rank or host. STEP_S is the mean step of the traced run. A
// host's speed is the mean of its columns' speeds, as with balanced cores. Each spare repeats a random host, half of
// the trace later. The result is the mean of runs that start at different steps and pass the trace twice.
#include <fstream>
#include <iostream>
#include <iterator>
#include <sstream>

#include "simulation/slow_hosts/simulated_cluster.h"

namespace {

using Speeds = std::vector<std::vector<double>>;  // by step and host

constexpr int kRunCount = 16;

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

}  // namespace

int main(int argc, char** argv) {
  const Speeds speeds = argc == 6 ? read_speeds(argv[1], std::stoi(argv[2])) : Speeds();
  if (speeds.empty()) {
    std::cerr << "usage: slow_host_replay TRACE COLUMNS_PER_HOST STEP_S SPARE_COUNT PAUSE_S\n";
    return 2;
  }
  const double traced_step_s = std::stod(argv[3]);
  const auto node_count = static_cast<int>(speeds.front().size());
  double step_s = 0;
  double pause_count = 0;
  for (int run = 0; run < kRunCount; ++run) {
    std::vector<int> models(node_count);
    std::iota(models.begin(), models.end(), 0);
    std::ranges::shuffle(models, std::mt19937(run));
    const auto get_speed = [&](int host, double time_s) {
      const std::size_t first_step = run * speeds.size() / kRunCount + (host < node_count ? 0 : speeds.size() / 2);
      const std::size_t step = first_step + static_cast<std::size_t>(time_s / traced_step_s);
      return speeds[step % speeds.size()][models[host % node_count]];
    };
    libra::SimulatedCluster cluster({.node_count = node_count,
                                     .spare_count = std::stoi(argv[4]),
                                     .get_speed = get_speed,
                                     .pause_s = std::stod(argv[5])});
    cluster.run_until(2 * traced_step_s * static_cast<double>(speeds.size()));
    step_s += cluster.get_mean_step_s() / kRunCount;
    pause_count += static_cast<double>(cluster.move_request_times_s.size()) / kRunCount;
  }
  std::cout << "mean_step_s=" << step_s << " pause_count=" << pause_count << '\n';
}
