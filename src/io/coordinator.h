// The state that the ranks of an open file share: the shared file pointer, and the range locks of atomic mode. Rank 0
// keeps it in memory and serves requests also while it computes, so the file system needs neither locks nor a hidden
// file, and a process image contains all of it. Cost: one round trip per request.
#pragma once

#include <cstdint>

#include "communicator/communicator.h"
#include "datatype/datatype.h"

namespace libra::io {

// All methods but the first two block, and no rank has to be in a call for them to return.
class Coordinator {
 public:
  // Rank 0 must construct its object before another rank makes a request.
  explicit Coordinator(Communicator& communicator);
  // Requires that no rank has an unanswered request.
  void stop();

  // Every rank calls it with the same position, after all have finished their requests. It sends nothing.
  void reset_shared_position(std::int64_t position) {
    ++epoch_;
    initial_position_ = position;
  }
  // Returns the previous position.
  std::int64_t advance_shared_position(std::int64_t byte_count);

  // Locks are granted in the order of the requests that they conflict with. Returns the argument of `unlock_range`.
  std::int64_t lock_range(ByteRange range, bool is_exclusive);
  void unlock_range(std::int64_t lock_id);

 private:
  Communicator& communicator_;
  std::int64_t epoch_ = 0;
  std::int64_t initial_position_ = 0;
};

}  // namespace libra::io
