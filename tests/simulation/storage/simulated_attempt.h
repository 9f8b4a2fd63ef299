#pragma once

#include <atomic>
#include <deque>

#include "simulation/storage/simulated_disk.h"
#include "storage/storage_node.h"

namespace libra::storage {

// Runs the StorageNode of every node. Each link and each node's task queue is in order; they interleave at random. The
// nodes change their paces at random too, and no pause lasts for ever.
class SimulatedAttempt {
 public:
  explicit SimulatedAttempt(Random& random) : random_(random), pace_random_(Random(random)()) {}

  // Nodes are added in the order of their indices, before any event runs.
  void add_node(Disk& disk, const NodeOptions& options, AgentCache& cache, ArchiveExecutor* archive_executor = nullptr);
  StorageNode& get_node(int node_index) { return *nodes_[node_index].node; }

  void post_task(int node_index, std::function<void()> task) {
    post_event({node_index, node_index, 0}, std::move(task));
  }
  // From now on no pace changes by itself.
  void fix_pace(int node_index, Pace pace);
  // Call it before the first event. Some nodes have up to two threads more.
  void set_min_thread_count(int thread_count) { min_thread_count_ = thread_count; }
  // By default each is drawn anew whenever the node is asked.
  void fix_busy_percent(int node_index, int busy_percent) { nodes_[node_index].busy_percent = busy_percent; }
  // Returns false if no event is left.
  bool run_next_event();

  std::size_t get_max_peer_count() const;
  std::size_t get_max_unwritten_byte_count() const { return max_unwritten_byte_count_; }

 private:
  using Link = std::tuple<int, int, int>;  // source, destination and lane; the protocols' thread is lane 0
  using EventQueue = std::deque<std::function<void()>>;

  struct Thread final : Network, Scheduler {
    Thread(SimulatedAttempt& owner, int index, int lane, LaneProvider::MessageHandler handler)
        : attempt(owner), node_index(index), lane_number(lane), on_message(std::move(handler)) {}
    void send_message(int destination, ByteView header, ByteView payload) override;
    void post_task(std::function<void()> task) override {
      attempt.post_event({node_index, node_index, lane_number}, std::move(task));
    }
    // In a random order, since the tasks must not depend on each other.
    void run_in_parallel(int task_count, int thread_count, const std::function<void(int)>& task) override;
    int get_thread_count() const override { return attempt.min_thread_count_ + node_index % 3; }
    TimePoint get_time() const override { return {}; }
    std::int64_t get_unix_time_s() const override { return 0; }
    // Only the order of these times matters, so one counter serves all seeds.
    std::int64_t get_unix_time_ns() const override {
      static std::atomic<std::int64_t> time_ns = 0;
      return ++time_ns;
    }

    SimulatedAttempt& attempt;
    int node_index;
    int lane_number;
    LaneProvider::MessageHandler on_message;
    std::map<int, std::size_t> unwritten_byte_counts;  // of fragments, by holder
  };

  struct Host final : LaneProvider {
    // It sometimes fails.
    std::optional<Transport> start_lane(MessageHandler handler) override;
    int get_thread_limit() const override { return pace == Pace::kFullSpeed ? 3 : 1; }

    std::deque<Thread> threads;  // by lane number
    Pace pace = Pace::kFullSpeed;
    std::optional<int> busy_percent;
    std::set<int> peers;
    std::optional<StorageNode> node;
  };

  void change_paces();
  void post_event(const Link& link, std::function<void()> event);

  Random& random_;
  Random pace_random_;
  int min_thread_count_ = 1;
  bool are_paces_fixed_ = false;
  std::deque<Host> nodes_;
  std::map<Link, EventQueue> queues_;
  std::vector<EventQueue*> nonempty_queues_;
  std::size_t max_unwritten_byte_count_ = 0;
};

}  // namespace libra::storage
