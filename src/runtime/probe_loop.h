// Learns the envelopes that a loop of nonblocking probes polls, as an I/O server's does. One probe shows only one.
#pragma once

#include <vector>

#include "base/clock.h"
#include "p2p/wait_observer.h"

namespace libra {

class ProbeLoop {
 public:
  // Call it in each idle wait while a query is pending. Returns false if the answer should wait for further probes.
  bool observe_wait(const Wait& wait, std::uint64_t operation_count, TimePoint now);
  // Empty unless the observed wait is a probe of a loop with several sources. Those of the own rank are left out.
  std::vector<Envelope> list_envelopes(int own_rank) const;

 private:
  std::vector<Envelope> envelopes_;  // one per source
  std::uint64_t operation_count_ = 0;
  TimePoint start_time_;
  int repeated_probe_count_ = 0;  // since the last new source
};

}  // namespace libra
