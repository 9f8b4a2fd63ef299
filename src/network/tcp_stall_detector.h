// Tells from TCP_INFO whether the output of one connection has stalled. The mesh and the links share it.
//
// TCP's back-off alone is not enough. A round trip that spanned an earlier cut can raise its retransmission timeout to
// many seconds, and it then neither backs off during the next cut nor retransmits after it. So it is also a stall if
// segments have been in flight for 2 s and no further byte is acknowledged. That does not apply to a slow peer: its
// kernel acknowledges what fits its receive window, and TCP sends no more than that.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace libra {

class TcpStallDetector {
 public:
  // Makes one system call. The 2 s start with the first call that finds segments in flight.
  bool detect_stall(const FileDescriptor& socket, TimePoint now);

 private:
  std::optional<TimePoint> wait_start_time_;
  std::uint64_t acknowledged_byte_count_ = 0;  // At the last call.
};

}  // namespace libra
