// For a resource of the library that can be neither saved nor renewed: it does not exist while the process is frozen
// for an image.
#pragma once

#include <functional>
#include <mutex>

namespace libra {

// From now on `suspend` runs before each such freeze, and `resume` after the thaw, also in a restored process. Both run
// on the image thread while the other threads do, so they may allocate and take locks. The call waits for the end of a
// freeze that has begun, so the caller must not have a FreezeHold.
void add_suspension(std::function<void()> suspend, std::function<void()> resume);

// The resources are suspended while the object exists.
class SuspensionScope {
 public:
  SuspensionScope();
  ~SuspensionScope();

 private:
  std::lock_guard<std::mutex> lock_;
};

}  // namespace libra
