// Ranks freeze at different moments, so one can truncate a shared file after another has recorded its size. The restore
// would then reject the image. This header depends on no library.
#pragma once

#include <atomic>

namespace libra {

// While an object exists, another rank may truncate a file that is open here, and an image records no file sizes.
class SharedResizeScope {
 public:
  SharedResizeScope() { ++scope_count_; }
  SharedResizeScope(const SharedResizeScope&) = delete;
  SharedResizeScope& operator=(const SharedResizeScope&) = delete;
  ~SharedResizeScope() { --scope_count_; }

  static bool is_active() { return scope_count_ > 0; }

 private:
  static inline std::atomic<int> scope_count_{0};
};

}  // namespace libra
