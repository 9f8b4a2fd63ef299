#pragma once

#include "transport/node_segment.h"

namespace libra {

// The right to change the home core of a rank, or its affinity mask for a move. Two concurrent moves could leave the
// rank bound. Nobody waits for it.
class CoreLock {
 public:
  explicit CoreLock(RankStatus& status) : flag_(status.is_core_locked), is_held_(!flag_.exchange(true)) {}
  CoreLock(const CoreLock&) = delete;
  CoreLock& operator=(const CoreLock&) = delete;
  ~CoreLock() {
    if (is_held_) flag_ = false;
  }

  bool is_held() const { return is_held_; }

 private:
  std::atomic<bool>& flag_;
  const bool is_held_;
};

}  // namespace libra
