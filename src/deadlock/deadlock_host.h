#pragma once

#include "base/clock.h"
#include "deadlock/wait_report.h"

namespace libra {

// The clock, the network and the local ranks of one node's deadlock detector. No method calls the detector.
class DeadlockHost {
 public:
  virtual ~DeadlockHost() = default;

  virtual TimePoint get_time() = 0;
  // Reliable and ordered.
  virtual void send_message(int node_index, const Bytes& message) = 0;
  virtual std::uint64_t read_activity_count(int rank) = 0;
  // The rank answers once, when it next waits.
  virtual void query_rank(int rank, const WaitQuery& query) = 0;
  // Every rank of a deadlock has its error recorded before any raises it, so none reports the exit of another instead.
  virtual void record_deadlock(int rank, const std::string& text) = 0;
  virtual void raise_deadlock(int rank) = 0;
  // Lines for stderr, without a final newline.
  virtual void print_diagnostic(const std::string& text) = 0;
};

}  // namespace libra
