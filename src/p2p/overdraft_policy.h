// Decides whether a send may be staged without credit, and whether held envelopes may exceed the receivers' limits.
//
// A safe program must never stall on a held envelope. Envelopes therefore stay held at a deadlock only if the deadlock
// that permitted the overdraft was certain, and every overdraft since was taken, in send order, by a wait that could
// not have returned without it. Otherwise the permission is revoked and they all travel.
#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace libra {

// The calls that may stage a send without credit. Each value includes the previous one.
enum class Overdraft {
  kForbidden,
  kInRequiredWaits,  // blocking calls of a single thread that need all their requests
  kInAnyCall,
};

class OverdraftPolicy {
 public:
  // The deadlock detector ignores a rank that computes or communicates between its tests, or in another thread.
  static constexpr Duration kCreditTimeout = std::chrono::seconds(15);

  bool is_forbidden() const { return permission_ == Overdraft::kForbidden; }
  bool permits(Overdraft required) const { return required != Overdraft::kForbidden && required <= permission_; }
  bool may_release_envelopes() const { return may_release_envelopes_; }

  // Records that a send has lacked credit for `duration`, in a call that needs the permission `required`.
  void record_credit_wait(Overdraft required, Duration duration) {
    required_ = std::max(required_, required);
    if (required == Overdraft::kInAnyCall && duration >= kCreditTimeout) set_permission(required);
  }
  void record_reordered_overdraft() { may_release_envelopes_ = true; }

  // Returns whether a send has needed a wider permission since the previous call.
  bool take_notice() {
    noticed_ = std::exchange(required_, Overdraft::kForbidden);
    return noticed_ > permission_;
  }
  // Grants the permission of the latest notice. Returns false if there is none to grant.
  bool try_grant(bool is_deadlock_certain) {
    if (noticed_ <= permission_) return false;
    set_permission(is_deadlock_certain ? noticed_ : Overdraft::kInAnyCall);
    return true;
  }
  void revoke() { permission_ = required_ = noticed_ = Overdraft::kForbidden; }

 private:
  void set_permission(Overdraft permission) {
    permission_ = permission;
    may_release_envelopes_ |= permission == Overdraft::kInAnyCall;
  }

  Overdraft permission_ = Overdraft::kForbidden;
  Overdraft required_ = Overdraft::kForbidden;  // since take_notice
  Overdraft noticed_ = Overdraft::kForbidden;
  bool may_release_envelopes_ = false;
};

}  // namespace libra
