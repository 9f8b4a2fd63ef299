#pragma once

#include "agent/job_description.h"

namespace libra {

// Selects the time until the next image; journal/image-interval.md has the reasons.
class ImageSchedule {
 public:
  ImageSchedule(const JobDescription& job, int restart_count);

  // From the start of the ranks, or from the end of the last save.
  Duration get_interval() const { return interval_; }
  // The ranks stood still for `stall_time`, and the save then ran for `unpaced_time` without waiting for idle cores.
  // `job_time` is the time since the job's start.
  void record_save(Duration stall_time, Duration unpaced_time, Duration job_time);
  // The delay after a round that a rank has postponed. It doubles up to the interval.
  Duration take_retry_delay();
  // Since the last save.
  int get_retry_count() const { return retry_count_; }

 private:
  double estimate_mtbf_s(Duration job_time) const;

  bool is_interval_fixed_;
  int restart_count_;
  double job_mtbf_s_;  // by --node-mtbf
  Duration interval_;
  int retry_count_ = 0;
};

}  // namespace libra
