// The last role of a member: it passes the outcome on before it exits, so that its exit is not taken for a failure.
//
// A neighbor's own JobEnd, or its exit, is the acknowledgement. Without faults this takes one round trip. A silent
// neighbor is awaited for the failure timeout, so a short cut at the end of a job does not change its outcome.
#pragma once

#include "membership/agent_runtime.h"
#include "membership/report.h"

namespace libra::membership {

class Shutdown {
 public:
  Shutdown(AgentRuntime& runtime, JobEnd end, bool is_reporter, std::vector<Member> neighbors)
      : runtime_(runtime), end_(std::move(end)), is_reporter_(is_reporter), neighbors_(std::move(neighbors)) {
    send_outcome();
  }

  void handle_tick() {
    if (runtime_.get_elapsed(start_time_) >= runtime_.get_silence_limit()) neighbors_.clear();
    send_outcome();
  }

  void handle_message(const Message& message) {
    const Payload& payload = message.payload;
    if (std::holds_alternative<JobEnd>(payload) || std::holds_alternative<PastJobEnd>(payload) ||
        std::holds_alternative<AddressReused>(payload)) {
      remove_neighbor(message.header.sender.address);
    } else if (message.header.job_id == runtime_.get_header().job_id && std::holds_alternative<Heartbeat>(payload) &&
               end_.scope != EndScope::kLocal) {
      runtime_.send(message.header.sender, end_);
    }
  }

  void remove_neighbor(const std::string& address) {
    std::erase_if(neighbors_, [&](const Member& neighbor) { return neighbor.address == address; });
  }

  bool is_complete() const { return neighbors_.empty(); }
  void end_job() {
    JobOutcome outcome = end_.outcome;
    if (outcome.needs_resume_hint) append_line(outcome.text, runtime_.host.format_resume_hint());
    runtime_.host.end_job(outcome, is_reporter_);
  }

 private:
  void send_outcome() {
    for (const Member& neighbor : neighbors_) runtime_.send(neighbor, end_);
  }

  AgentRuntime& runtime_;
  JobEnd end_;
  bool is_reporter_;
  std::vector<Member> neighbors_;
  TimePoint start_time_ = runtime_.get_time();
};

}  // namespace libra::membership
