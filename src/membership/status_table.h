// What a coordinator has heard from each member during its term.
#pragma once

#include "membership/agent_runtime.h"

namespace libra::membership {

class StatusTable {
 public:
  StatusTable(const AgentRuntime& runtime, int member_count)
      : runtime_(runtime), start_time_(runtime.get_time()), entries_(member_count, Entry{start_time_}) {}

  // Returns whether `status` is the member's first one, or the first with its result or with the attempt's success.
  bool record_status(int member_index, Status status) {
    Entry& entry = entries_[member_index];
    const bool had_result = entry.status && entry.status->result;
    const bool is_new_success = status.stop_state.has_succeeded && !has_accepted_success(member_index);
    const bool is_new = !entry.status || (status.result && !had_result) || is_new_success;
    // A reordered status must not withdraw either.
    if (had_result) status.result = std::move(entry.status->result);
    status.stop_state.has_succeeded |= has_accepted_success(member_index);
    if (is_new_success) ++success_count_;
    if (!entry.status && get_age() >= get_reply_window()) late_reply_time_ = runtime_.get_time();
    entry = {runtime_.get_time(), std::move(status)};
    return is_new;
  }

  // The firewall or the kernel at the member's address has refused a connection since its last status.
  void record_refusal(int member_index) { entries_[member_index].has_refused = true; }
  bool has_refused(int member_index) const { return entries_[member_index].has_refused; }

  // A member that has not answered for this long is not responsive.
  Duration get_reply_window() const { return 4 * runtime_.get_tick(); }
  Duration get_age() const { return runtime_.get_elapsed(start_time_); }
  Duration get_silence(int member_index) const { return runtime_.get_elapsed(entries_[member_index].reply_time); }
  bool is_responsive(int member_index) const {
    return entries_[member_index].status && get_silence(member_index) < get_reply_window();
  }

  // Whether a silent member has just answered for the first time. After a cut, links reconnect one by one.
  bool is_reconnecting() const {
    return late_reply_time_ && runtime_.get_elapsed(*late_reply_time_) < get_reply_window();
  }

  bool has_late_reply() const { return late_reply_time_.has_value(); }

  bool has_accepted_success(int member_index) const {
    return entries_[member_index].status && entries_[member_index].status->stop_state.has_succeeded;
  }
  int get_success_count() const { return success_count_; }

  // Requires is_responsive(member_index).
  const Status& get_status(int member_index) const { return *entries_[member_index].status; }
  const AttemptResult* find_result(int member_index) const {
    const std::optional<Status>& status = entries_[member_index].status;
    return status && status->result ? &*status->result : nullptr;
  }

 private:
  struct Entry {
    TimePoint reply_time;
    std::optional<Status> status;
    bool has_refused = false;
  };

  const AgentRuntime& runtime_;
  TimePoint start_time_;
  std::optional<TimePoint> late_reply_time_;
  std::vector<Entry> entries_;
  int success_count_ = 0;
};

}  // namespace libra::membership
