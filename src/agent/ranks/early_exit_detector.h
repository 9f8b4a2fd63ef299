// Decides whether a rank that returned 0 before MPI_Init has failed. It has if any other rank calls MPI_Init, which
// would wait for it; otherwise the program, such as hostname, does not use MPI.
//
// A node tells the others of its first such exit, unless one of them has already done so. The delay grows with the
// node index, so a job in which every rank exits early floods few notices.
#pragma once

#include <functional>
#include <optional>

#include "agent/routing/host_segments.h"
#include "membership/job.h"
#include "network/event_loop.h"

namespace libra {

class EarlyExitDetector {
 public:
  using CauseHandler = std::function<void(const StopCause&)>;

  EarlyExitDetector(EventLoop& loop, const HostSegments& segments, CauseHandler broadcast_exit,
                    CauseHandler on_failure);

  void handle_local_exit(const StopCause& cause);
  void handle_remote_exit(const StopCause& cause);

 private:
  void check_for_initialized_rank();

  const HostSegments& segments_;
  CauseHandler on_failure_;
  std::optional<StopCause> first_exit_;
  Timer broadcast_timer_;
  Timer check_timer_;
};

}  // namespace libra
