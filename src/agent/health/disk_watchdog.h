// Decides whether a stalled disk is this node's failure or an outage of the job's file system.
//
// Half way to the timeout a stalled node asks a sample of the others to write to their disks. It has failed if at least
// half of the sample's live nodes, itself included, has done so, and its own disk is still stalled a quarter of the
// timeout later. Otherwise the job warns and waits. Without a stall it sends only one greeting.
//
// A series of slow operations counts like one stall, but only against nodes whose disks have had no such series.
#pragma once

#include "agent/checkpoints/checkpoint_service.h"
#include "agent/health/slow_disk_meter.h"
#include "process/observer_timer.h"

namespace libra {

class DiskWatchdog {
 public:
  struct Handlers {
    std::function<void(Duration stall)> on_failure;
    // Runs once when this disk is found to be slow, and again with `has_timed_out`.
    std::function<void(Duration slow_time, bool has_timed_out)> on_slow_disk;
    // Runs on the stalled node and on node 0.
    std::function<void(const std::string& text)> on_warning;
  };

  // A zero `timeout` disables it. The plane of `links` is set here.
  DiskWatchdog(EventLoop& loop, const LinkSetConfig& links, CheckpointService& storage, Duration timeout,
               Handlers handlers);

 private:
  enum class MessageKind : std::uint8_t {
    kProbeRequest,
    kProbeReply,
    kOutageNotice,
    kRequestAcknowledgement,
    kGreeting,
    kFastProbeReply
  };
  using Message = std::pair<MessageKind, std::uint64_t>;  // with the number of the requester's stall

  struct Stall {
    std::uint64_t number = 0;
    int live_node_count = 0;
    int reply_count = 0;
    std::optional<Duration> quorum_time;  // the stall's duration when enough nodes had replied
    bool has_warned = false;
    bool has_failed = false;
  };

  struct Slowdown {
    std::uint64_t stall_number = 0;
    int fast_reply_count = 0;
    bool has_warned = false;
    bool has_timed_out = false;
  };

  std::uint64_t request_probes();
  void check_for_stall();
  void check_for_slowdown();
  void handle_message(int source, const Message& message);
  void warn_of_outage();
  void send_message(int node_index, const Message& message);

  const int node_index_;
  const std::vector<int> sample_;
  CheckpointService& storage_;
  const Duration timeout_;
  Handlers handlers_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::optional<Stall> stall_;
  std::optional<Slowdown> slowdown_;
  SlowDiskMeter slow_disk_meter_;
  std::uint64_t stall_count_ = 0;
  TimePoint next_warning_time_;
  LinkSet links_;
  std::optional<ObserverTimer> timer_;
};

}  // namespace libra
