// Applies the lease from the membership protocol to the ranks of one attempt. Each rank gets the expiry time and stops
// itself then (runtime/lease_guard.h). The agent stops all other processes of the ranks, and continues them if the
// lease is renewed. The agent's parent stops them too (launcher/lease_watchdog.h).
#pragma once

#include <map>

#include "agent/ranks/rank_processes.h"
#include "network/event_loop.h"
#include "transport/lease_page.h"

namespace libra {

class NodeLease {
 public:
  // What passes to the attempt that adopts the ranks.
  struct RankLeases {
    std::map<int, LeaseMapping> mappings;  // by local index
    bool are_processes_stopped = false;
  };

  // `on_changed` runs whenever the lease starts or is renewed, also before its start.
  NodeLease(EventLoop& loop, RankProcesses& processes, std::function<void()> on_changed);
  ~NodeLease() { remove_all_ranks(); }

  void renew(const Lease& lease);
  // Whether ranks may run now.
  bool is_valid() const;
  Duration get_remaining_time() const;
  // While the user has suspended the job, a renewal continues no process.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  // Defers a SIGCONT that arrives without a valid lease.
  void continue_after_renewal() { should_continue_ = true; }

  // Returns the file for the rank to map, or none if the lease never expires. A rank with images always gets one, since
  // another job may resume it.
  FileDescriptor add_rank(int local_index, bool has_images);
  void remove_rank(int local_index);
  void remove_all_ranks();
  RankLeases release_ranks();
  // The lease is valid.
  void adopt_ranks(RankLeases leases);

 private:
  double get_rank_expiry_time_s() const;
  void apply_lease();
  void update_watchdog();
  bool has_blocked_rank() const;

  RankProcesses& processes_;
  std::function<void()> on_changed_;
  Lease lease_;
  std::map<int, LeaseMapping> mappings_;  // by local index
  bool should_continue_ = false;
  bool is_suspended_ = false;
  Timer timer_;  // for the start or the expiry
};

}  // namespace libra
