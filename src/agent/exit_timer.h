#pragma once

#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "agent/job_description.h"

namespace libra {

// Ends the process unless it is destroyed within --storage-timeout. It guards the control thread's own waits for
// --checkpoint-dir, which cannot be cancelled: before the agent joins its job, and after it has left.
class ExitTimer {
 public:
  // `message` goes to stderr as it is.
  ExitTimer(const JobDescription& job, int exit_status, const std::string& message) {
    if (job.checkpoint_directory.empty() || job.storage_timeout_s == 0) return;
    thread_ = std::jthread([=, timeout = convert_to_duration(job.storage_timeout_s)](const std::stop_token& stop) {
      std::mutex mutex;
      std::unique_lock lock(mutex);
      std::condition_variable_any condition;
      // In parts, so that a suspension of the whole job uses up only one.
      for (int part = 0; part < kPartCount; ++part) {
        if (condition.wait_for(lock, stop, timeout / kPartCount, [&] { return stop.stop_requested(); })) return;
      }
      std::fputs(message.c_str(), stderr);
      std::_Exit(exit_status);
    });
  }

 private:
  static constexpr int kPartCount = 8;

  std::jthread thread_;
};

}  // namespace libra
