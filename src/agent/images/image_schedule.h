#pragma once

#include "agent/job_description.h"

namespace libra {

// Selects the time until the next image; journal/image-interval.md has the reasons.
class ImageSchedule {
 public:
  explicit ImageSchedule(const JobDescription& job);

  // From the start of the ranks, or from the end of the last save.
  Duration get_interval() const { return interval_; }
  // The ranks stood still for `stall_time`, and then ran beside the storing of the image for `store_time`.
  void record_save(Duration stall_time, Duration store_time);
  // The delay after a round that a rank has postponed. It doubles up to the interval.
  Duration take_retry_delay();
  // Since the last save.
  int get_retry_count() const { return retry_count_; }

 private:
  bool is_interval_fixed_;
  double job_mtbf_s_;
  Duration interval_;
  int retry_count_ = 0;
};

}  // namespace libra
