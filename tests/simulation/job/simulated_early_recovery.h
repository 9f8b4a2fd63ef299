// The EarlyRecovery of one member in one epoch. Its links are in order, and wait while the hosts are cut off.
#pragma once

#include "simulation/membership/cluster.h"
#include "storage/early_recovery.h"

namespace libra::simulation {

class SimulatedEarlyRecovery final : storage::Network, storage::Scheduler {
 public:
  using Peers = std::map<int, SimulatedEarlyRecovery*>;  // by member index

  SimulatedEarlyRecovery(Cluster& cluster, SimulatedAgent& agent, storage::Disk& disk, storage::NodeOptions options,
                         storage::AgentCache& cache, storage::EarlyRecovery::Queries queries, const Peers& peers)
      : cluster_(cluster),
        agent_(agent),
        index_(options.node_index),
        peers_(peers),
        recovery_({disk, *this, *this, std::move(options)}, cache, std::move(queries)) {}

  void stop() { is_stopped_ = true; }

  void handle_prediction(const LossPrediction& prediction) {
    post_task([=, this] {
      recovery_.handle_suspicion({prediction.node_indices, prediction.first_rank, prediction.end_rank});
    });
    schedule_task(4s, [this, count = ++prediction_count_] {
      if (count == prediction_count_) recovery_.end_suspicion();
    });
  }

 private:
  void send_message(int member_index, ByteView header, ByteView payload) override {
    std::deque<Bytes>& messages = unsent_messages_[member_index];
    codec::write_bytes(messages.emplace_back(header.begin(), header.end()), payload);
    if (messages.size() == 1) post_task([=, this] { deliver_messages(member_index); });
  }

  // Slow enough for faults and verdicts to interrupt the work.
  void post_task(std::function<void()> task) override { schedule_task(100ms, std::move(task)); }
  TimePoint get_time() const override { return agent_.get_time(); }
  std::int64_t get_unix_time_s() const override { return 0; }
  std::int64_t get_unix_time_ns() const override { return 0; }

  void schedule_task(Duration delay, std::function<void()> task) {
    cluster_.scheduler.schedule(delay, [this, task = std::move(task)] { run_task(task); });
  }

  void run_task(std::function<void()> task) {
    agent_.post_event([this, task = std::move(task)](Membership&) { is_stopped_ ? void() : task(); });
  }

  void deliver_messages(int member_index) {
    SimulatedEarlyRecovery* peer = peers_.contains(member_index) ? peers_.at(member_index) : nullptr;
    if (peer == nullptr || cluster_.network.is_cut(agent_.host, peer->agent_.host))
      return schedule_task(1s, [=, this] { deliver_messages(member_index); });
    for (const Bytes& message : std::exchange(unsent_messages_[member_index], {}))
      peer->run_task([=, this] { peer->recovery_.handle_peer_message(index_, message); });
  }

  Cluster& cluster_;
  SimulatedAgent& agent_;
  int index_;
  const Peers& peers_;
  storage::EarlyRecovery recovery_;
  std::map<int, std::deque<Bytes>> unsent_messages_;  // by member index
  int prediction_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace libra::simulation
