// Allocates the memory for the first image of an attempt while a core is idle. The frozen ranks would otherwise wait
// for that, and on a virtual machine for up to 10 s per GB (journal/image-stall.md). Use it on the control thread.
#pragma once

#include "agent/checkpoints/idle_core_counter.h"
#include "agent/images/image_context.h"

namespace libra {

class CapturePreallocator {
 public:
  enum class Prospect : std::uint8_t { kImagePossible, kNotYet, kNoImage };

  // The ranks have been started. Destroy it when the first image has been stored.
  CapturePreallocator(const ImageContext& context, std::function<Prospect()> get_prospect);

 private:
  void handle_timer();
  void check_memory();
  void allocate_chunk();
  std::vector<CaptureSource> list_sources() const;

  const ImageContext& context_;
  std::function<Prospect()> get_prospect_;
  IdleCoreCounter idle_cores_{context_.segments};
  TimePoint last_sample_time_ = Clock::now();
  TimePoint last_busy_time_ = last_sample_time_;
  TimePoint next_check_time_;
  int check_count_ = 0;
  bool has_work_ = false;
  Timer timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace libra
