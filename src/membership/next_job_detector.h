// Tells a former member, which stands by, that its job is gone and that the same hosts are starting the next one.
//
// The old job may only be cut off. So all other nodes must have applied as new processes, and be a majority of the
// nodes.
#pragma once

#include "membership/agent_runtime.h"
#include "membership/report.h"

namespace libra::membership {

class NextJobDetector {
 public:
  explicit NextJobDetector(const AgentRuntime& runtime) : runtime_(runtime) {}

  void handle_request(const Header& header) {
    if (header.job_id == 0 && header.sender.command_digest == runtime_.options.command_digest)
      request_times_[header.sender.slot] = runtime_.get_time();
  }

  void handle_reply(const Header& header, const JoinReply& reply) {
    if (header.job_id == runtime_.get_header().job_id) {
      if (reply.is_job_running) contact_time_ = runtime_.get_time();
    } else if (header.sender.command_digest == runtime_.options.command_digest) {
      const bool has_other_nodes =
          reply.missing_nodes.empty() || reply.missing_nodes == format_node_list({runtime_.options.slot});
      const bool is_awaited = header.job_id == 0 && header.sender.slot == 0 && has_node_majority() && has_other_nodes;
      if (is_awaited || reply.is_job_running) reply_time_ = runtime_.get_time();
    }
  }

  bool has_found_next_job() const {
    if (is_recent(contact_time_)) return false;
    if (reply_time_ && is_recent(*reply_time_)) return true;
    for (int slot = 0; slot < runtime_.options.placement.get_node_count(); ++slot) {
      const auto entry = request_times_.find(slot);
      if (slot != runtime_.options.slot && (entry == request_times_.end() || !is_recent(entry->second))) return false;
    }
    return has_node_majority();
  }

 private:
  bool has_node_majority() const { return runtime_.options.placement.get_node_count() > 2; }
  bool is_recent(TimePoint time) const { return runtime_.get_elapsed(time) < runtime_.get_silence_limit(); }

  const AgentRuntime& runtime_;
  TimePoint contact_time_ = runtime_.get_time();  // with the own job
  std::optional<TimePoint> reply_time_;           // from a job that runs, or lacks only this node
  std::map<int, TimePoint> request_times_;        // of the new processes, by slot
};

}  // namespace libra::membership
