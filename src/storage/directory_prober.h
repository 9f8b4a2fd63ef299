#pragma once

#include <future>
#include <map>
#include <string>

#include "base/clock.h"

namespace libra::storage {

// Tests directories from threads that nothing waits for, since a stalled file system can block one for good.
class DirectoryProber {
 public:
  // Returns whether a write to `directory` ends within `timeout`, with or without an error. It does not wait again for
  // a directory whose last probe is still blocked.
  bool probe_directory(const std::string& directory, Duration timeout);

 private:
  std::map<std::string, std::future<void>> last_probes_;  // by directory
};

}  // namespace libra::storage
