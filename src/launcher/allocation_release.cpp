#include "launcher/allocation_release.h"

#include <algorithm>

#include "agent/stops/stop_scheduler.h"
#include "launcher/lost_hosts.h"
#include "process/command_output.h"

namespace libra {
namespace {

// The first relay that acts ends the others, so the controller gets few requests.
constexpr Duration kDelayPerSlot = std::chrono::seconds(1);
constexpr Duration kQueryInterval = std::chrono::seconds(30);
// Three times the default of SlurmdTimeout.
constexpr int kMaxQueryCount = 30;

bool is_host_removed(const std::string& name) {
  const std::vector<Host> hosts = query_remaining_hosts();
  return !hosts.empty() && std::ranges::find(hosts, name, &Host::name) == hosts.end();
}

}  // namespace

// A stop is a verdict of the whole job, and the time limit leaves no time to wait for Slurm's. Any other status may be
// that of a node which is cut off from a job and a script that still run.
void release_allocation(int slot, int exit_status, const std::string& batch_host,
                        const std::function<bool(Duration)>& wait) {
  const std::string job_id = find_variable("SLURM_JOB_ID").value_or("");
  const std::vector<std::string> command = exit_status == 0 ? std::vector<std::string>{"scancel", job_id}
                                                            : std::vector<std::string>{"scontrol", "requeue", job_id};
  if (!wait(slot * kDelayPerSlot)) return;
  for (int count = 0; count < kMaxQueryCount; ++count) {
    if ((exit_status == kStoppedExitStatus || is_host_removed(batch_host)) && read_command_output(command)) return;
    if (!wait(kQueryInterval + slot * kDelayPerSlot)) return;
  }
}

}  // namespace libra
