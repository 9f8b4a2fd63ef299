// One file that is replaced atomically. A write that has not been synchronized may be lost at a power loss.
#pragma once

#include "base/bytes.h"
#include "simulation/framework/scheduler.h"

namespace libra::simulation {

class Disk {
 public:
  Disk(Scheduler& scheduler, Duration max_sync_time) : scheduler_(scheduler), max_sync_time_(max_sync_time) {}

  const Bytes& read() const { return cached_content_; }

  void write_and_sync(Bytes content, Scheduler::Action on_durable) {
    cached_content_ = std::move(content);
    const Duration sync_time = scheduler_.draw_duration(Duration::zero(), max_sync_time_);
    scheduler_.schedule(sync_time, [this, version = ++version_, on_durable = std::move(on_durable)] {
      if (version != version_) return;
      durable_content_ = cached_content_;
      on_durable();
    });
  }

  void lose_power() { restore(scheduler_.draw_chance(0.5) ? durable_content_ : cached_content_); }

  // Replaces the disk with an empty one or with an earlier copy.
  void restore(Bytes content) {
    ++version_;
    cached_content_ = content;
    durable_content_ = std::move(content);
  }

 private:
  Scheduler& scheduler_;
  Duration max_sync_time_;
  Bytes cached_content_;
  Bytes durable_content_;
  int version_ = 0;
};

}  // namespace libra::simulation
