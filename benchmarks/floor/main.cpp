// The network floor of a timestep: one process per host moves the host's off-node bytes over plain TCP, with no
// library, and joins one sum. Host 0 prints a line of JSON per schedule.
#include <CLI/CLI.hpp>
#include <iostream>
#include <numeric>

#include "base/error.h"
#include "common/timing.h"
#include "step.h"

namespace benchmarks {
namespace {

constexpr int kWarmupStepCount = 5;
constexpr std::uint64_t kSeed = 1;

struct Options {
  NetworkOptions network;
  std::vector<int> grid;
  std::vector<int> face_byte_counts;
  std::vector<std::string> schedules;
  int step_count = 200;
  int star_byte_count = 0;
  std::vector<int> star_sender_counts;
};

void add_options(CLI::App& application, Options& options) {
  NetworkOptions& network = options.network;
  const CLI::Range count_range(1, 1'000'000);
  application.option_defaults()->always_capture_default();
  application.add_option("--hosts", network.hosts, "HOST[:PORT],... in grid order")->required()->delimiter(',');
  application.add_option("--index", network.host_index, "Index of this host")
      ->required()
      ->check(CLI::NonNegativeNumber);
  application.add_option("--port", network.port, "Port of the hosts without one")->check(CLI::Range(1, 65535));
  application.add_option("--grid", options.grid, "Hosts per axis, such as 8x8")
      ->required()
      ->delimiter('x')
      ->check(count_range);
  application
      .add_option("--face-bytes", options.face_byte_counts, "Bytes to each neighbor: one value, or one per axis")
      ->required()
      ->delimiter(',')
      ->check(CLI::Range(0, 1 << 30));
  application.add_option("--schedule", options.schedules, "Stages of the sum, such as t8,x8; repeatable")->required();
  application
      .add_option("--star-bytes", options.star_byte_count, "Also time these bytes from and to each host at host 0")
      ->check(CLI::Range(0, 1 << 30));
  application
      .add_option("--star-senders", options.star_sender_counts, "Also time it inwards with so many hosts at a time")
      ->delimiter(',')
      ->check(count_range);
  application.add_option("--steps", options.step_count, "Timed steps per schedule")->check(count_range);
  application.add_option("--listen-address", network.listen_address, "Local IPv4 address");
  application.add_option("--congestion-control", network.congestion_control, "Such as cubic or bbr");
  application.add_option("--timeout", network.timeout_s, "Seconds to wait for a peer")->check(count_range);
}

void validate_options(const Options& options) {
  constexpr auto kClass = libra::ErrorClass::kArgument;
  const int host_count = std::ssize(options.network.hosts);
  const double grid_size = std::reduce(options.grid.begin(), options.grid.end(), 1.0, std::multiplies<double>());
  if (grid_size != host_count)
    libra::throw_error(kClass, "--grid has {} hosts, but --hosts has {}", grid_size, host_count);
  if (options.network.host_index >= host_count) {
    libra::throw_error(kClass, "--index {} is not below the host count {}", options.network.host_index, host_count);
  }
  if (const std::size_t count = options.face_byte_counts.size(); count != 1 && count != options.grid.size()) {
    libra::throw_error(kClass, "--face-bytes has {} values, but --grid has {} axes", count, options.grid.size());
  }
  for (const std::string& host : options.network.hosts) {
    if (options.network.port != 0 || host.find(':') != std::string::npos) continue;
    libra::throw_error(kClass, "host '{}' has no port, and --port is missing", host);
  }
}

// Returns the step times. A host adds its count of wrong words to its term, so every host sees any error.
std::vector<double> time_steps(const Options& options, const Connections& connections, Exchange& exchange,
                               const Schedule& schedule) {
  const std::uint64_t host_count = options.network.hosts.size();
  std::vector<double> step_times_us;
  for (int index = -kWarmupStepCount; index < options.step_count; ++index) {
    const double start_s = get_time_s();
    const std::int64_t mismatch_count = exchange.exchange_faces({index, kSeed, index < 0});
    const std::uint64_t stamp = compute_hash(kSeed, index);
    const std::uint64_t sum = compute_sum(connections, schedule, stamp + options.network.host_index + mismatch_count);
    if (sum != host_count * stamp + host_count * (host_count - 1) / 2) {
      libra::throw_error(libra::ErrorClass::kOther, "wrong data in step {}; all hosts need equal options", index);
    }
    if (index >= 0) step_times_us.push_back(1e6 * (get_time_s() - start_s));
  }
  return step_times_us;
}

void print_result(const std::string& schedule, std::vector<double> step_times_us) {
  const double mean_us = std::reduce(step_times_us.begin(), step_times_us.end()) / step_times_us.size();
  std::cout << R"({"schedule": ")" << schedule << R"(", "mean_us": )" << mean_us << R"(, "p50_us": )"
            << compute_quantile(step_times_us, 0.5) << R"(, "p99_us": )" << compute_quantile(step_times_us, 0.99) << '}'
            << std::endl;
}

std::set<int> list_star_peers(const Options& options) {
  if (options.star_byte_count == 0) return {};
  if (options.network.host_index != 0) return {0};
  std::set<int> peers;
  for (int peer = 1; peer < std::ssize(options.network.hosts); ++peer) peers.insert(peer);
  return peers;
}

// A word from host 0 starts a peer's transfer, and a word from every peer ends the round.
void time_star(const Options& options, const Connections& connections, bool is_inward, int concurrent_count) {
  constexpr int kRoundCount = 4;
  const bool is_center = options.network.host_index == 0;
  const std::size_t byte_count = options.star_byte_count;
  const std::set<int> peers = list_star_peers(options);
  std::map<int, PeerTraffic> traffic;
  for (const int peer : peers)
    traffic[peer] = is_center == is_inward ? PeerTraffic{0, byte_count} : PeerTraffic{byte_count, 0};
  Exchange exchange(connections, traffic, options.network.host_index);
  if (is_center)
    std::cout << R"({"star": ")" << (is_inward ? "inward" : "outward") << R"(", "hosts_at_a_time": )"
              << concurrent_count;
  for (int index = 0; index < kRoundCount; ++index) {
    const double start_s = get_time_s();
    auto next_peer = is_center ? peers.begin() : peers.end();
    const auto start_next_peer = [&] {
      if (next_peer != peers.end()) connections.send_word(*next_peer++, 0);
    };
    for (int count = 0; count < concurrent_count; ++count) start_next_peer();
    if (!is_center) connections.receive_word(0);
    std::uint64_t mismatch_count = exchange.exchange_faces({index, kSeed, false}, start_next_peer);
    for (const int peer : peers) {
      is_center ? void(mismatch_count += connections.receive_word(peer)) : connections.send_word(peer, mismatch_count);
    }
    if (mismatch_count != 0) libra::throw_error(libra::ErrorClass::kOther, "wrong data; all hosts need equal options");
    if (is_center) std::cout << R"(, "round_)" << index + 1 << R"(_s": )" << get_time_s() - start_s;
  }
  if (is_center) std::cout << '}' << std::endl;
}

void measure_floor(Options options) {
  validate_options(options);
  const int host_index = options.network.host_index;
  options.face_byte_counts.resize(options.grid.size(), options.face_byte_counts.front());
  const auto neighbors = list_neighbors(options.grid, options.face_byte_counts, host_index);
  std::set<int> peers = list_star_peers(options);
  std::vector<Schedule> schedules;
  for (const auto& neighbor : neighbors) peers.insert(neighbor.first);
  for (const std::string& text : options.schedules) {
    schedules.push_back(parse_schedule(text, host_index, std::ssize(options.network.hosts)));
    for (const Operation& operation : schedules.back()) peers.insert(operation.peer);
  }
  const Connections connections(options.network, peers);
  Exchange exchange(connections, neighbors, host_index);
  for (std::size_t index = 0; index < schedules.size(); ++index) {
    const std::vector<double> step_times_us = time_steps(options, connections, exchange, schedules[index]);
    if (host_index == 0) print_result(options.schedules[index], step_times_us);
  }
  if (options.star_byte_count == 0) return;
  const int peer_count = static_cast<int>(options.network.hosts.size()) - 1;
  time_star(options, connections, /*is_inward=*/true, peer_count);
  for (const int count : options.star_sender_counts) time_star(options, connections, /*is_inward=*/true, count);
  time_star(options, connections, /*is_inward=*/false, peer_count);
}

}  // namespace
}  // namespace benchmarks

int main(int argument_count, char** arguments) try {
  CLI::App application("Times a neighbor exchange and a sum over plain TCP. Run it on every host.");
  benchmarks::Options options;
  benchmarks::add_options(application, options);
  CLI11_PARSE(application, argument_count, arguments);
  benchmarks::measure_floor(options);
} catch (const std::exception& error) {
  std::cerr << "network_floor: " << error.what() << '\n';
  return EXIT_FAILURE;
}
