// The ranks that have received a deadlock error. They never communicate again, but what they have sent may still
// arrive.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/clock.h"
#include "deadlock/wait_report.h"

namespace libra {

class StoppedRanks {
 public:
  // `report` must answer a query whose candidates all stop.
  void add_rank(const WaitReport& report, const std::string& error_text);
  const std::set<int>& get_ranks() const { return ranks_; }
  const std::string& get_error(int rank) const { return error_texts_.at(rank); }

  // Whether packets or staged data of a stopped rank may still reach the rank of `report`. The packets in the direct
  // links of a stopped rank are lost, and a matched message need not be staged, so this ends once nothing has arrived
  // for kSuspicionDurationMs.
  bool may_reach(const WaitReport& report, TimePoint now);

 private:
  struct Arrival {
    std::uint32_t packet_count;
    TimePoint time;
  };

  bool expects_data(const WaitReport& report) const;

  std::set<int> ranks_;
  std::set<int> staging_ranks_;
  std::map<int, std::string> error_texts_;
  std::map<int, std::uint32_t> sent_packet_counts_;  // by destination
  std::map<int, Arrival> last_arrivals_;             // by destination; the first counts from when the data was expected
};

}  // namespace libra
