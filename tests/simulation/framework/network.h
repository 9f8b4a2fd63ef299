// A datagram network between numbered hosts, with delay, loss, duplication, reordering and directed cuts.
#pragma once

#include <map>

#include "simulation/framework/scheduler.h"

namespace libra::simulation {

struct NetworkConditions {
  Duration min_delay = std::chrono::microseconds(500);
  Duration max_delay = std::chrono::milliseconds(1);
  double loss_probability = 0;
  double duplicate_probability = 0;
  double long_delay_probability = 0;  // of up to 3 s
  // Two hosts that have exchanged nothing for 30 s first set up a route. That takes `route_delay`, and each host starts
  // one set-up per `route_interval`.
  Duration route_delay{};
  Duration route_interval{};
};

class Network {
 public:
  // Returns whether messages from `source` to `destination` are dropped.
  using Cut = std::function<bool(int source, int destination)>;

  Network(Scheduler& scheduler, NetworkConditions conditions) : scheduler_(scheduler), conditions_(conditions) {}

  void add_cut(Cut cut, Duration duration) {
    const int id = ++last_cut_id_;
    cuts_[id] = std::move(cut);
    scheduler_.schedule(duration, [this, id] { cuts_.erase(id); });
  }

  bool is_cut(int source, int destination) const {
    return source != destination &&
           std::ranges::any_of(cuts_, [&](const auto& entry) { return entry.second(source, destination); });
  }

  // Runs `deliver` at each arrival.
  void transmit(int source, int destination, Scheduler::Action deliver) {
    if (is_cut(source, destination) || scheduler_.draw_chance(conditions_.loss_probability)) return;
    const Duration route_wait = open_route(source, destination);
    if (scheduler_.draw_chance(conditions_.duplicate_probability))
      scheduler_.schedule(route_wait + draw_delay(), deliver);
    scheduler_.schedule(route_wait + draw_delay(), std::move(deliver));
  }

 private:
  struct Route {
    TimePoint ready_time;
    TimePoint expiry_time = TimePoint::min();
  };

  // Returns the time until the route is ready.
  Duration open_route(int source, int destination) {
    if (conditions_.route_delay == Duration::zero()) return {};
    const TimePoint now = scheduler_.get_time();
    Route& route = routes_[std::minmax(source, destination)];
    if (now > route.expiry_time) {
      TimePoint& setup_time = setup_times_[source];
      setup_time = std::max(setup_time + conditions_.route_interval, now);
      route.ready_time = setup_time + conditions_.route_delay;
    }
    route.expiry_time = std::max(now, route.ready_time) + std::chrono::seconds(30);
    return std::max(route.ready_time, now) - now;
  }

  Duration draw_delay() {
    const bool is_long = scheduler_.draw_chance(conditions_.long_delay_probability);
    return scheduler_.draw_duration(conditions_.min_delay, is_long ? std::chrono::seconds(3) : conditions_.max_delay);
  }

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  std::map<int, Cut> cuts_;
  int last_cut_id_ = 0;
  std::map<std::pair<int, int>, Route> routes_;
  std::map<int, TimePoint> setup_times_;  // of each host's last route
};

}  // namespace libra::simulation
