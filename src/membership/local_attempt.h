// Tracks the ranks of this node, so that the host gets its commands in the documented order.
#pragma once

#include "membership/membership.h"

namespace libra::membership {

class LocalAttempt {
 public:
  explicit LocalAttempt(MembershipHost& host) : host_(host) {}

  void start(const Roster& roster, int node_index) {
    is_running_ = true;
    is_superseded_ = false;
    stop_kind_.reset();
    host_.start_attempt(roster, node_index);
  }

  void stop(const StopCause& cause) {
    if (!is_running_ || (stop_kind_ && *stop_kind_ <= cause.kind)) return;
    stop_kind_ = cause.kind;
    host_.stop_attempt(cause);
  }

  void renew_lease(const Lease& lease) {
    if (is_running_) host_.renew_lease(lease);
  }

  void end_lease() {
    if (is_running_) host_.end_lease();
  }

  void mark_ended() { is_running_ = false; }
  bool is_running() const { return is_running_; }
  void mark_superseded() { is_superseded_ = true; }
  bool is_superseded() const { return is_superseded_; }

 private:
  MembershipHost& host_;
  bool is_running_ = false;
  bool is_superseded_ = false;
  std::optional<StopKind> stop_kind_;
};

}  // namespace libra::membership
