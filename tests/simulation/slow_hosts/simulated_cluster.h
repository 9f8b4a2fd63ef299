// A job whose nodes compute and then all wait for the last, under the real progress meters and SlowHostPolicy.
#pragma once

#include <algorithm>
#include <functional>
#include <numeric>
#include <random>

#include "progress/progress_meter.h"
#include "progress/slow_host_policy.h"

namespace libra {

struct ClusterModel {
  int node_count = 32;
  int spare_count = 4;
  // Hosts are numbered from 0, the spares last.
  std::function<double(int host, double time_s)> get_speed = [](int, double) { return 1; };
  std::function<double(int node_index, double time_s)> get_work_s = [](int, double) { return 1; };
  // What a node does to the speed of its own host.
  std::function<double(int node_index)> get_speed_factor = [](int) { return 1; };
  // Replaces get_speed in the measurements, if it is set.
  std::function<double(int host, double time_s)> get_measured_speed;
  double pause_s = 6;
  double measurement_error = 0.08;  // the standard deviation
  double slow_answer_delay_s = 0;   // of a host below the speed of 1
  bool do_hosts_share_hardware = false;
  bool are_moves_refused = false;
};

class SimulatedCluster {
 public:
  explicit SimulatedCluster(ClusterModel model)
      : hosts(model.node_count), model_(std::move(model)), spares_(model_.spare_count), work_s_(hosts.size()) {
    std::iota(hosts.begin(), hosts.end(), 0);
    std::iota(spares_.begin(), spares_.end(), hosts.size());
    start_attempt();
  }

  void run_until(double end_time_s) {
    while (time_s_ < end_time_s) {
      compute_for_interval();
      if (++sample_count_ % kSamplesPerSummary == 0) check_loads();
    }
  }

  double get_mean_step_s() const { return time_s_ / static_cast<double>(step_count_); }

  std::vector<HostId> hosts;  // by node index
  std::map<HostId, double> naming_times_s;
  std::vector<double> move_request_times_s;
  std::size_t max_round_size = 0;
  int spare_measurement_count = 0;
  int round_count = 0;

 private:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(103);
  static constexpr int kSamplesPerSummary = 10;

  TimePoint get_time() const { return TimePoint(std::chrono::milliseconds(static_cast<std::int64_t>(1000 * time_s_))); }
  double get_speed(HostId host, double time_s) const {
    const auto node = std::ranges::find(hosts, host);
    return model_.get_speed(static_cast<int>(host), time_s) *
           (node == hosts.end() ? 1 : model_.get_speed_factor(static_cast<int>(node - hosts.begin())));
  }
  double get_node_speed(int index) const {
    return model_.get_speed(static_cast<int>(hosts[index]), time_s_) * model_.get_speed_factor(index);
  }

  void start_attempt() {
    meters_.clear();
    for (int index = 0; index < std::ssize(hosts); ++index) meters_.emplace_back(index, index, 1);
    policy_.set_nodes(hosts);
  }

  void compute_for_interval() {
    for (double remaining_s = convert_to_seconds(kSampleInterval); remaining_s > 0;) {
      double step_rest_s = 0;
      for (int index = 0; index < std::ssize(hosts); ++index)
        step_rest_s = std::max(step_rest_s, work_s_[index] / get_node_speed(index));
      const double length_s = std::min(step_rest_s, remaining_s);
      for (int index = 0; index < std::ssize(hosts); ++index) {
        work_s_[index] = length_s < step_rest_s ? work_s_[index] - length_s * get_node_speed(index)
                                                : model_.get_work_s(index, time_s_);
      }
      step_count_ += length_s < step_rest_s ? 0 : 1;
      remaining_s -= length_s;
      time_s_ += length_s;
    }
    for (std::size_t index = 0; index < hosts.size(); ++index)
      meters_[index].record_samples({{{step_count_, sample_count_, work_s_[index] <= 0}}}, kSampleInterval);
  }

  void check_loads() {
    std::erase_if(answers_, [&](const auto& entry) {
      const auto& [time_s, speed] = entry.second;
      if (time_s <= time_s_) policy_.record_speed(entry.first, speed);
      return time_s <= time_s_;
    });
    ProgressSummary summary;
    for (const ProgressMeter& meter : meters_) summary.merge(meter.create_summary({}));
    const SlowHostActions actions = policy_.check_loads(summary.recent_loads, spares_, get_time());
    for (const SlowHost& host : actions.hosts_to_name) naming_times_s.emplace(hosts[host.node_index], time_s_);
    for (const HostId host : actions.hosts_to_measure) measure_host(host);
    max_round_size = std::max(max_round_size, actions.hosts_to_measure.size());
    round_count += actions.hosts_to_measure.empty() ? 0 : 1;
    if (actions.moves.empty()) return;
    move_request_times_s.push_back(time_s_);
    if (model_.are_moves_refused) return policy_.record_refusal(get_time());
    for (const PlannedMove& move : actions.moves)
      std::swap(hosts[move.source.node_index], *std::ranges::find(spares_, move.spare));
    time_s_ += model_.pause_s;
    policy_.record_pause(model_.pause_s);
    start_attempt();
  }

  void measure_host(HostId host) {
    constexpr int kPointCount = 6;
    double speed = 0;
    const bool is_spare = std::ranges::count(spares_, host) > 0;
    for (int index = 0; index < kPointCount; ++index) {
      const double time_s = time_s_ + convert_to_seconds(kSpeedMeasurementDuration) * index / kPointCount;
      speed += model_.get_measured_speed ? model_.get_measured_speed(static_cast<int>(host), time_s)
                                         : get_speed(host, time_s);
    }
    speed *= std::exp(model_.measurement_error * std::normal_distribution()(random_));
    const double delay_s = get_speed(host, time_s_) < 1 ? model_.slow_answer_delay_s : 0;
    answers_.try_emplace(host, time_s_ + convert_to_seconds(kSpeedMeasurementDuration) + delay_s,
                         HostSpeed{speed, model_.do_hosts_share_hardware ? 0 : host});
    spare_measurement_count += is_spare ? 1 : 0;
  }

  ClusterModel model_;
  std::vector<HostId> spares_;
  std::vector<double> work_s_;  // that remains of the step, by node index
  std::vector<ProgressMeter> meters_;
  std::map<HostId, std::pair<double, HostSpeed>> answers_;  // that are pending, with their times
  SlowHostPolicy policy_;
  std::mt19937 random_{1};
  double time_s_ = 0;
  std::uint64_t step_count_ = 0;
  std::uint64_t sample_count_ = 0;
};

}  // namespace libra
