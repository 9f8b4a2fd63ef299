#pragma once

#include <optional>

#include "base/memory_mapping.h"
#include "checkpoint/checkpointer.h"
#include "deadlock/stall_timer.h"
#include "deadlock/wait_report.h"
#include "p2p/engine.h"
#include "runtime/idle_program_check.h"
#include "runtime/probe_loop.h"

namespace libra {

// Answers the agent's queries about what this rank waits for. Without an agent it detects the rank's deadlock itself.
// An answer needs no free descriptor, and never makes the program's call fail.
class WaitReporter final : public WaitObserver {
 public:
  // Returns whether this rank holds the lock of a window's part exclusively, or nothing if it does not hold it.
  using LockFinder = std::function<std::optional<bool>(ContextId context, int world_rank)>;

  explicit WaitReporter(Engine& engine);

  void set_checkpointer(const Checkpointer& checkpointer) { checkpointer_ = &checkpointer; }
  void set_lock_finder(LockFinder finder) { find_lock_ = std::move(finder); }
  void handle_idle_wait(const Wait& wait) override;

 private:
  void detect_own_deadlock(const Wait& wait);
  void answer_query(const Wait& wait);
  void add_probed_sources(const Wait& wait, WaitReport& report) const;
  void add_checkpoint_state(WaitReport& report) const;
  void add_held_locks(const WaitQuery& query, WaitReport& report) const;
  UsageSample sample_usage() const;
  void reserve_address_space();

  Engine& engine_;
  const Checkpointer* checkpointer_ = nullptr;
  LockFinder find_lock_;  // empty without windows
  IdleProgramCheck idle_check_;
  ProbeLoop probe_loop_;
  StallTimer stall_timer_;
  StallTimer inactivity_timer_;  // It gets no CPU times.
  Duration reporting_time_{};    // CPU time
  // Released for the duration of an answer, so that one can be allocated at the limit of ulimit -v.
  std::optional<MemoryMapping> reserved_range_;
};

}  // namespace libra
