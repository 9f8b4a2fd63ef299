// Decides whether a stalled disk is this node's failure or an outage of the job's file system.
//
// Half way to the timeout a stalled node asks a sample of the others to write to their disks. It has failed if at least
// half of the sample's live nodes, itself included, has done so, and its own disk is still stalled a quarter of the
// timeout later. Otherwise the job warns and waits. Without a stall it sends only one greeting.
#pragma once

#include "agent/checkpoint_service.h"

namespace libra {

class DiskWatchdog {
 public:
  struct Handlers {
    std::function<void(Duration stall)> on_failure;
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
    kGreeting
  };
  using Message = std::pair<MessageKind, std::uint64_t>;  // with the number of the requester's stall

  struct Stall {
    int live_node_count = 0;
    int reply_count = 0;
    std::optional<Duration> quorum_time;  // the stall's duration when enough nodes had replied
    bool has_warned = false;
    bool has_failed = false;
  };

  void check_disk();
  void handle_message(int source, const Message& message);
  void warn_of_outage();
  void send_message(int node_index, const Message& message);
  std::vector<int> list_sample() const;

  const int node_index_;
  const int node_count_;
  CheckpointService& storage_;
  const Duration timeout_;
  Handlers handlers_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::optional<Stall> stall_;
  std::uint64_t stall_number_ = 0;
  TimePoint next_warning_time_;
  LinkSet links_;
  Timer timer_;
};

}  // namespace libra
