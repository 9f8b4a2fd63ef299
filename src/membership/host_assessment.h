// Attributes the faults of a RestartHistory to hosts, and ranks the hosts by them.
//
// A cut link does not show which end is at fault. The cuts go to a small set of hosts that covers them all, chosen
// greedily, so a new cut can clear a host that an earlier restart has replaced. Cost: O(cut links x hosts in that set).
#pragma once

#include "membership/view.h"

namespace libra::membership {

// A host with this many faults gives way to a better one. If all are recent, it gives way to the survivors too.
inline constexpr int kRepeatedFaultCount = 2;

struct HostHealth {
  int fault_count = 0;  // of those attributed to the host, like the next three fields
  int recent_fault_count = 0;
  bool has_recent_cut = false;
  bool is_isolated = false;                  // recently; as in HostFault
  std::optional<FaultKind> last_fault_kind;  // if one of them has ended the view's attempt
  int incident_count = 0;                    // the recent faults, whatever their cause
  int suspicion_count = 0;                   // fault_count, and the failures of ranks that have failed elsewhere too
  bool has_last_rank_failure = false;        // whatever its cause

  bool is_faulty() const { return recent_fault_count >= kRepeatedFaultCount || is_isolated; }
  // The other end of a cut link is probably still a node.
  bool is_usable_as_replacement() const { return !is_faulty() && !has_recent_cut; }
  // Lower is better.
  std::pair<int, int> get_score() const { return {fault_count, suspicion_count}; }
};

class HostAssessment {
 public:
  // `history` may include the failure of the attempt of `view`. The arguments outlive the assessment.
  HostAssessment(const JobOptions& options, const View& view, const RestartHistory& history);

  HostHealth assess_host(const Member& member) const;
  // The retries that count against --max-restarts. Those that have shown a host to be faulty count only for that host.
  int count_retries() const;

 private:
  void attribute_cut_links();
  bool is_attributed(int slot, const HostFault& fault) const;
  HostHealth assess_machine(int slot, std::uint64_t machine_id) const;

  const JobOptions& options_;
  const View& view_;
  const RestartHistory& history_;
  std::set<std::pair<int, int>> attributed_links_;  // the slot at fault, and that of the other end
};

}  // namespace libra::membership
